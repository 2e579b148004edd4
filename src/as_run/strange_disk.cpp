#include "as_run/strange_disk.h"

#include "wire/codec.h"

namespace framelock {
namespace {

constexpr const char* kRecord = "as-run/held-back";

struct Record {
  std::set<VolumeId> volumes;
};

bool holds(const Production* production, Id router) {
  return production != nullptr && std::ranges::count(production->routers, router) > 0;
}

}  // namespace

RecordSave held_back_for_good() { return {kRecord, encode(Record{{VolumeId{1}}})}; }

StrangeDisk::StrangeDisk(Records& records, const VolumeList& volumes) : records_(records), volumes_(volumes) {
  if (const auto saved = records_.get(kRecord)) strange_ = decode<Record>(*saved).value_or(Record()).volumes;
}

void StrangeDisk::on_show(const Show& show, Id self) {
  if (!untried_) {
    untried_.emplace();
    for (const auto& [id, production] : show.productions) {
      const Volume* last = volumes_.last_taken_part(production.name);
      // One that is known to have ended is followed by a fresh schedule, as after a move and a move back.
      if (last != nullptr && !last->has_ended) (*untried_)[id] = last->head;
    }
  }
  std::erase_if(*untried_,
                [&](const auto& each) { return !holds(lookup(show.productions, each.first), self); });
}

void StrangeDisk::on_joined(const Production& production, const VolumeHead& volume) {
  const auto own = untried_->extract(production.id);
  if (own.empty()) return;
  if (own.mapped().root == volume.root) {
    untried_->clear();
    return;
  }
  for (const auto& [id, known] : volumes_.all()) {
    if (known.head.root == own.mapped().root) strange_.insert(id);
  }
  save();
}

void StrangeDisk::on_known_elsewhere(VolumeId volume) {
  if (!strange_.contains(volume)) return;
  strange_.clear();
  save();
}

bool StrangeDisk::must_wait(const NodeConfig& asker) const {
  return asker.role == Role::kRouter && !untried_->empty();
}

void StrangeDisk::save() {
  records_.put(kRecord, strange_.empty() ? std::nullopt : std::optional(encode(Record{strange_})), {});
}

void StrangeDisk::add_status(const std::string& router, Status& status) const {
  if (strange_.empty()) return;
  status.alarm(
      "as_run_failing", router,
      "This store came with another show's schedule, such as a rehearsal's, so its as-run log is held "
      "back. Stop the router, move the store away, and start it again. If its cuts did air in this "
      "show, move only schedule.db and schedule.db-wal, and the other routers will copy them.");
}

}  // namespace framelock
