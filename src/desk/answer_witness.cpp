#include "desk/answer_witness.h"

#include "node/seatings.h"

namespace framelock {
namespace {

constexpr const char* kRecord = "show/answered";
/// In a burst, many answers share a sync.
constexpr Duration kBetweenSaves = 200ms;

}  // namespace

AnswerWitness::AnswerWitness(Node& node, Records& records)
    : node_(node),
      records_(records),
      note_(decode<Note>(records.get(kRecord).value_or(Buffer())).value_or(Note())) {}

void AnswerWitness::note(Id production, const schedule::Milestone& answered) {
  schedule::Milestone& noted = note_[production];
  if (answered <= noted) return;
  noted = answered;
  is_unsaved_ = true;
}

void AnswerWitness::on_inquiry(MonoTime now, Id router, const schedule::Inquiry& inquiry) {
  schedule::Milestone& noted = note_[inquiry.production];
  if (inquiry.correction && inquiry.correction->given_up == noted) {
    noted = inquiry.correction->answered;
    is_unsaved_ = true;
  }
  node_.send(now, router, Topic::kTestimony,
             schedule::Testimony{inquiry.production, inquiry.process, inquiry.sent,
                                 node_.seatings().of(inquiry.production), noted},
             Haste::kPrompt);
}

MonoTime AnswerWitness::poll(MonoTime now) {
  if (!is_unsaved_) return kNever;
  if (now < save_at_) return save_at_;
  save_at_ = now + kBetweenSaves;
  if (is_saving_->exchange(true)) return save_at_;
  is_unsaved_ = false;
  records_.put(kRecord, encode(note_), [is_saving = is_saving_] { *is_saving = false; });
  return kNever;
}

}  // namespace framelock
