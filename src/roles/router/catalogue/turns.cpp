#include "router/catalogue/turns.h"

#include <algorithm>

namespace framelock {
namespace {

/// Every node reads each version, and replicas keep only so many. Desks put all that waits into the next.
constexpr Duration kLeastGap = 200ms;
constexpr Duration kTimeToMakeAFile = 300ms;
constexpr int kCrossingsToBringAFile = 12;
/// Nobody can hold a change up for longer, counted from the last version.
constexpr Duration kLongestTurn = 1500ms;

}  // namespace

void Turns::hear(MonoTime now, Id node, Duration delay, FileKey file, bool is_overtaken) {
  Asker& asker = askers_[node];
  asker = {file, std::min(kTimeToMakeAFile + kCrossingsToBringAFile * delay, kLongestTurn), now,
           asker.is_owed || is_overtaken};
}

void Turns::hear_plant(MonoTime now, FileKey file) { plant_ = {file, kLongestTurn, now}; }

void Turns::follow(MonoTime now, std::uint64_t version, FileKey winner) {
  if (version == version_) return;
  version_ = version;
  version_at_ = now;
  const auto is_done = [&](const Asker& asker) {
    return asker.file == winner || now > asker.asked_at + asker.needs;
  };
  if (plant_ && is_done(*plant_)) plant_.reset();
  std::erase_if(askers_, [&](const auto& each) { return is_done(each.second); });
  for (auto& [node, asker] : askers_) asker.is_owed = true;
}

bool Turns::must_wait(MonoTime now, Id node) const {
  if (now < version_at_ + (plant_ ? kLongestTurn : kLeastGap)) return true;
  const auto has_turn = [&](const auto& each) {
    return each.second.is_owed && now < version_at_ + each.second.needs;
  };
  const auto own = askers_.find(node);
  return (own == askers_.end() || !own->second.is_owed) && std::ranges::any_of(askers_, has_turn);
}

}  // namespace framelock
