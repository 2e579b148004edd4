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
  node_.keep(now, venue, Attention::kActive);
  node_.send(now, venue, Topic::kWants, Wants{++sequence_, asked.wants, out_of_reach_});
  // A change is said again soon, in case the venue has only one path.
  asked.next = now + (now - asked.changed < kWantsRepeat / 4 ? kWantsRepeat / 8 : kWantsRepeat);
}

MonoTime Asker::poll(MonoTime now) {
  std::erase_if(heard_, [&](const auto& entry) { return entry.second.lapses <= now; });
  std::erase_if(asked_, [&](const auto& entry) {
    const auto& [venue, asked] = entry;
    return (asked.wants.empty() && now - asked.changed > kWantsRepeat) || !node_.show().nodes.contains(venue);
  });
  MonoTime wake = kNever;
  for (auto& [venue, asked] : asked_) {
    if (asked.next <= now) tell(now, venue, asked);
    wake = std::min(wake, asked.next);
  }
  return wake;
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
