#include "io/home_core.h"

#include <sched.h>

#include <algorithm>

#include "io/cores.h"

namespace framelock {
namespace {

/// Two periods, so that each look takes in the same bursts.
constexpr Duration kLookEvery = 40ms;
// Shares of the time.
constexpr double kLeastBusy = 0.04;
constexpr double kMostWaiting = 0.15;
/// A turn may be this late before the guard looks, give or take a half.
constexpr Duration kPatience = 3ms;

}  // namespace

bool HomeCore::is_to_stay(Duration span, RunQueueClock::Times spent, bool is_at_home) {
  return spent.ran >= scaled(span, kLeastBusy) && (!is_at_home || spent.waited <= scaled(span, kMostWaiting));
}

void HomeCore::tend(MonoTime now, MonoTime due) {
  if (guard_.take_eviction()) {
    leave();
    next_look_ = now + kLookEvery;
  }
  if (now >= next_look_) look(now);
  if (!home_) return;
  // A packet may call for a turn long before it is due.
  const MonoTime expected = std::clamp(due, now, now + HomeGuard::kRound) + kPatience;
  if (std::chrono::abs(expected - expected_) < kPatience / 2) return;
  expected_ = expected;
  guard_.expect_turn(*home_, expected - now);
}

void HomeCore::look(MonoTime now) {
  next_look_ = now + kLookEvery;
  const bool stays = is_to_stay(now - std::exchange(last_look_, now), clock_.take(), home_.has_value());
  if (stays && !home_) {
    allowed_ = own_cores();
    if (allowed_.size() == 1) return;
    home_ = sched_getcpu();
    expected_ = now + kPatience;
    guard_.expect_turn(*home_, kPatience);
    keep_to_cores({*home_}, pthread_self());
  } else if (home_ && own_cores() != std::vector{*home_}) {
    // Somebody has given it other cores.
    guard_.stand_down();
    home_.reset();
  } else if (home_ && !stays) {
    leave();
  }
}

void HomeCore::leave() {
  guard_.stand_down();
  home_.reset();
  // The guard's cores show what has been done to the whole process meanwhile.
  const std::vector<int> guards = guard_.cores();
  std::erase_if(allowed_, [&](int core) { return std::ranges::count(guards, core) == 0; });
  keep_to_cores(allowed_.empty() ? guards : allowed_, pthread_self());
}

}  // namespace framelock
