#include "schedule/bulk_budget.h"

#include <algorithm>

#include "link/beat.h"

namespace framelock::schedule {
namespace {

/// Two or three times what a byte takes, so that most of the thread's time is left for ticks.
constexpr Duration kTimePerByte = 25ns;
/// After a quiet spell, short ledgers need not wait for each other.
constexpr Duration kMostSavedUp = 5ms;
constexpr Duration kTimePerPlace = 1ms;

}  // namespace

bool BulkBudget::admits(MonoTime now, Place& place) {
  while (!queue_.empty() && queue_.front().expired()) queue_.pop_front();
  if (is_free(now) && (queue_.empty() || queue_.front().lock() == place)) {
    place.reset();
    return true;
  }
  if (!place) queue_.push_back(place = std::make_shared<const std::uint64_t>(++places_given_));
  return false;
}

MonoTime BulkBudget::time_to_ask(MonoTime now, const Place& place) const {
  const auto ahead = static_cast<Duration::rep>(*place - (places_given_ + 1 - queue_.size()));
  return std::max(free_at_, now + kTimePerPlace) + ahead * kTimePerPlace;
}

void BulkBudget::charge(MonoTime now, std::size_t bytes) {
  free_at_ = std::max(free_at_, now - kMostSavedUp) + kTimePerByte * static_cast<Duration::rep>(bytes);
}

MonoTime next_chore(MonoTime now, Duration period, Id schedule) {
  const Duration phase = Duration(static_cast<std::uint32_t>(schedule)) % period;
  return beat_after(now - phase, period) + phase;
}

}  // namespace framelock::schedule
