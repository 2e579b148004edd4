#include "as_run/witness.h"

#include "as_run/message.h"
#include "schedule/cold_start.h"

namespace framelock {
namespace {

constexpr Duration kAskEvery = 2s;
constexpr Duration kNoteEvery = 1h;
/// A volume that has been numbered as far as this before the air is in use.
constexpr Duration kInUseWithin = kMaxDelay + 2s;
constexpr const char* kRecord = "as-run/seen";

struct Record {
  Volumes volumes;
};

}  // namespace

void LogWitness::keep_in(Records& records) {
  records_ = &records;
  seen_ = decode<Record>(records.get(kRecord).value_or(Buffer())).value_or(Record()).volumes;
  if (!is_well_formed(seen_)) seen_.clear();
}

void LogWitness::note(MonoTime now, const Volumes& volumes) {
  if (!node_.timebase().locked) return;
  const ShowTime time = node_.timebase().show(now);
  bool has_news = false;
  for (const auto& [id, volume] : volumes) {
    if (volume.has_ended || volume.head.until < time - kInUseWithin ||
        !noted_.try_emplace(volume.production, now).second)
      continue;
    std::erase_if(seen_, [&, &fresh = volume](const auto& each) {
      const Volume& old = each.second;
      return (old.production == fresh.production && old.routers == fresh.routers &&
              old.head.started <= fresh.head.started && volumes.contains(old.head.id)) ||
             old.last_heard_of() < kept_from(node_.show(), old, time);
    });
    seen_[id] = volume;
    has_news = true;
  }
  if (has_news) save();
}

void LogWitness::note_answer(MonoTime now, Id production, const schedule::Generation& generation) {
  const Production* its = lookup(node_.show().productions, production);
  const VolumeId id = schedule::volume_of(generation);
  if (its == nullptr || generation == schedule::Generation{} || !node_.timebase().locked ||
      seen_.contains(id))
    return;
  const ShowTime time = node_.timebase().show(now);
  seen_[id] = {{.id = id, .started = time, .until = time, .era = generation.era}, its->name, its->routers};
  save();
  noted_.erase(its->name);
}

void LogWitness::on_show(MonoTime now) {
  noted_.clear();
  const ShowPtr before = std::exchange(show_, node_.shared_show());
  if (!before || !node_.timebase().locked) return;
  const Volumes was = seen_;
  for (auto& [id, volume] : seen_) volume.note_removal(*before, *show_, node_.timebase().show(now));
  if (seen_ != was) save();
}

void LogWitness::save() {
  if (records_ != nullptr) records_->put(kRecord, encode(Record{seen_}), {});
}

void LogWitness::poll(MonoTime now) {
  if (now < next_asking_) return;
  next_asking_ = now + kAskEvery;
  std::erase_if(noted_, [&](const auto& noted) { return now >= noted.second + kNoteEvery; });
  // A router's index has its peers' productions too, so one is asked at a time.
  std::vector<Id> routers;
  for (const auto& [id, production] : node_.show().productions) {
    if (noted_.contains(production.name)) continue;
    std::ranges::copy_if(production.routers, std::back_inserter(routers),
                         [&](Id router) { return node_.link(now, router).up; });
  }
  if (routers.empty()) return;
  node_.send(now, routers[++askings_ % routers.size()], Topic::kAsRun, AsRunMessage{}, Haste::kRoutine);
}

}  // namespace framelock
