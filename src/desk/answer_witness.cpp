#include "desk/answer_witness.h"

#include <fmt/format.h>

#include "node/seatings.h"
#include "schedule/ledger.h"

namespace framelock {
namespace {

constexpr const char* kRecord = "show/answered";
constexpr const char* kEndedRecord = "show/answered-before";
constexpr std::size_t kMostEnded = 1000;
constexpr std::size_t kMostNamed = 32;
constexpr Duration kAlarmLasts = 10min;
/// Routers say nothing of a note that they do not lack.
constexpr Duration kJudgedWithin = 30s;

struct ActionWords {
  const Show& show;

  std::string outputs(const Changes& changes) const {
    if (changes.size() != 1) return fmt::format("{} outputs", changes.size());
    return show.name_of(changes.begin()->first);
  }
  std::string operator()(const Take& take) const {
    return (take.exact ? "booking on " : "take on ") + outputs(take.changes);
  }
  std::string operator()(const Preview& preview) const { return "preview on " + outputs(preview.changes); }
  std::string operator()(const Lock& lock) const {
    return (lock.locked ? "lock of " : "unlock of ") + show.name_of(lock.output);
  }
  std::string operator()(const Cancel& /*cancel*/) const { return "cancel"; }
  std::string operator()(const CancelAt& cancel) const {
    return fmt::format("cancel of frame {}", cancel.frame);
  }
};

}  // namespace

AnswerWitness::AnswerWitness(Node& node, Records& records)
    : node_(node),
      records_(records),
      note_(decode<Note>(records.get(kRecord).value_or(Buffer())).value_or(Note())),
      saved_(note_),
      ended_(decode<decltype(ended_)>(records.get(kEndedRecord).value_or(Buffer()))
                 .value_or(decltype(ended_)())) {}

std::vector<schedule::Milestone> AnswerWitness::milestones() const {
  std::vector<schedule::Milestone> all = ended_;
  for (const auto& [production, milestone] : note_) all.push_back(milestone);
  return all;
}

void AnswerWitness::keep_as_ended(const schedule::Milestone& last) {
  if (last.commands == 0) return;
  if (ended_.size() >= kMostEnded) ended_.erase(ended_.begin());
  ended_.push_back(last);
  records_.put(kEndedRecord, encode(ended_), {});
}

void AnswerWitness::note(MonoTime now, Id production, const schedule::Milestone& answered) {
  schedule::Milestone& noted = note_[production];
  if (answered <= noted) return;
  if (answered.generation.era != noted.generation.era && noted.commands > 0) {
    keep_as_ended(noted);
    replaced_[production] = {noted, std::exchange(acknowledged_[production], {}), now + kJudgedWithin};
  }
  noted = answered;
  is_unsaved_ = true;
}

bool AnswerWitness::has_saved(Id production, const schedule::Milestone& answered) const {
  const schedule::Milestone* saved = lookup(saved_, production);
  return answered <= (saved != nullptr ? *saved : schedule::Milestone{});
}

std::string AnswerWitness::describe(const std::string& operator_name, const Action& action) const {
  return operator_name + "'s " + std::visit(ActionWords{node_.show()}, action);
}

void AnswerWitness::note_acknowledged(Id production, std::string command, FrameNumber frame) {
  std::deque<AcknowledgedCommand>& last = acknowledged_[production];
  last.push_back({note_[production], std::move(command), frame});
  if (last.size() > kMostNamed) last.pop_front();
}

void AnswerWitness::give_up(MonoTime now, Id production, const std::deque<AcknowledgedCommand>& commands,
                            std::span<const schedule::Milestone> lineage) {
  const bool began_afresh = lineage.size() == 1;
  std::vector<std::string> lost;
  for (const AcknowledgedCommand& each : commands) {
    if (schedule::lacks(lineage, each.answered) ||
        (began_afresh && each.answered.generation != lineage.front().generation))
      lost.push_back(fmt::format("{} at frame {}", each.words, each.frame));
  }
  if (!lost.empty()) given_up_[production] = {fmt::to_string(fmt::join(lost, "; ")), now + kAlarmLasts};
}

void AnswerWitness::add_status(MonoTime now, Status& status) const {
  for (const auto& [production, commands] : given_up_) {
    if (now >= commands.alarm_until || !node_.show().productions.contains(production)) continue;
    status.alarm(
        "schedule_forked", node_.show().name_of(production),
        fmt::format(
            "The running schedule lacks these of the last {} commands that this desk acknowledged: {}.",
            kMostNamed, commands.list));
  }
}

void AnswerWitness::on_inquiry(MonoTime now, Id router, const schedule::Inquiry& inquiry,
                               schedule::Sighting sighting) {
  schedule::Milestone& noted = note_[inquiry.production];
  if (inquiry.correction && inquiry.correction->given_up == noted) {
    give_up(now, inquiry.production, std::exchange(acknowledged_[inquiry.production], {}),
            inquiry.correction->lineage);
    keep_as_ended(noted);
    noted = inquiry.correction->answered;
    is_unsaved_ = true;
  }
  Replaced& replaced = replaced_[inquiry.production];
  if (inquiry.correction && inquiry.correction->given_up == replaced.note)
    give_up(now, inquiry.production, std::exchange(replaced, {}).commands, inquiry.correction->lineage);
  if (now >= replaced.until) replaced = {};
  if (noted.generation == schedule::Generation{}) note(now, inquiry.production, inquiry.running);
  node_.send(now, router, Topic::kTestimony,
             schedule::Testimony{inquiry.production, inquiry.process, inquiry.sent,
                                 node_.seatings().of(inquiry.production), noted, sighting, replaced.note},
             Haste::kPrompt);
}

bool AnswerWitness::poll() {
  const bool has_ended = saving_ && has_save_ended_->exchange(false);
  if (has_ended) {
    saved_ = *std::move(saving_);
    saving_.reset();
  }
  if (!saving_ && std::exchange(is_unsaved_, false)) {
    saving_ = note_;
    records_.put(kRecord, encode(note_),
                 [ended = has_save_ended_, &thread = node_.host().port(kControlThread)] {
                   *ended = true;
                   thread.wake();
                 });
  }
  return has_ended;
}

}  // namespace framelock
