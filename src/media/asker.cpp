#include "media/asker.h"

#include <tuple>

namespace framelock {

void tidy(std::vector<Want>& wants) {
  const auto kind = [](const Want& want) {
    return std::tuple(want.stream, want.priority, want.delay, want.production);
  };
  std::ranges::sort(wants, {}, [&](const Want& want) { return std::pair(kind(want), want.first); });
  std::vector<Want> joined;
  for (const Want& want : wants) {
    if (!joined.empty() && kind(joined.back()) == kind(want) && want.first <= joined.back().last + 1) {
      joined.back().last = std::max(joined.back().last, want.last);
    } else {
      joined.push_back(want);
    }
  }
  wants = std::move(joined);
}

void Asker::ask(MonoTime now, std::map<Id, std::vector<Want>> by_venue, const std::vector<Id>& out_of_reach) {
  const bool same_reach = std::exchange(out_of_reach_, out_of_reach) == out_of_reach;
  for (const auto& entry : asked_) by_venue.try_emplace(entry.first);
  for (auto& [venue, wants] : by_venue) {
    tidy(wants);
    Asked& asked = asked_[venue];
    if (same_reach && wants == asked.wants) continue;
    asked = {std::move(wants), now};
    tell(now, venue, asked);
  }
}

void Asker::tell(MonoTime now, Id venue, Asked& asked) {
  // The venue decides how closely a link that works is watched, since it is the one that acts on a failure.
  const LinkHealth& link = node_.link(now, venue);
  const bool has_spare_paths = std::ranges::count(link.paths, true, &PathHealth::up) > 2;
  node_.keep(now, venue, link.up ? Attention::kSteady : Attention::kActive);
  const Duration age = now - asked.changed;
  node_.send(now, venue, Topic::kWants, Wants{++sequence_, asked.wants, out_of_reach_},
             age < kWantsRepeat / 2 ? Haste::kUrgent : Haste::kRoutine);
  // With few paths, all the copies of a change may be lost, so it is said again soon.
  asked.next =
      age < kWantsRepeat / 4 && !has_spare_paths ? now + kWantsRepeat / 8 : beat_in(now, kWantsRepeat);
  next_ = std::min(next_, asked.next);
}

MonoTime Asker::poll(MonoTime now) {
  if (now < next_) return next_;
  next_ = beat_in(now, kWantsRepeat);
  std::erase_if(heard_, [&](const auto& entry) { return entry.second.lapses <= now; });
  std::erase_if(asked_, [&](const auto& entry) {
    const auto& [venue, asked] = entry;
    return (asked.wants.empty() && now - asked.changed > kWantsRepeat) || !node_.show().nodes.contains(venue);
  });
  for (auto& [venue, asked] : asked_) {
    if (asked.next <= now) tell(now, venue, asked);
    next_ = std::min(next_, asked.next);
  }
  return next_;
}

void Asker::on_supply(MonoTime now, const Message& message) {
  if (auto supply = decode<Supply>(message.body))
    heard_[message.from] = {std::move(*supply), now + kSupplyLapse};
}

const Supply& Asker::supply(Id venue) const {
  static const Supply kAllWell;
  const Heard* heard = lookup(heard_, venue);
  return heard != nullptr ? heard->supply : kAllWell;
}

}  // namespace framelock
