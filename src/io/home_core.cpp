#include "io/home_core.h"

#include <sched.h>

#include <fstream>
#include "io/cores.h"
#include "io/priority.h"

namespace framelock {
namespace {

/// Two periods, so that each look takes in the same bursts.
constexpr Duration kLookEvery = 40ms;
// Shares of the time.
constexpr double kLeastBusy = 0.04;
constexpr double kMostWaiting = 0.15;

}  // namespace

bool HomeCore::is_to_stay(Duration span, RunQueueClock::Times spent, bool is_at_home) {
  return spent.ran >= scaled(span, kLeastBusy) && (!is_at_home || spent.waited <= scaled(span, kMostWaiting));
}

void HomeCore::look(MonoTime now) {
  next_look_ = now + kLookEvery;
  static const std::string role = [] { std::string r; std::ifstream w("/proc/self/cmdline"); std::getline(std::getline(w, r, '\0'), r, '\0'); return r; }();
  static const std::string mode = getenv("FL_G") ? getenv("FL_G") : "";
  const bool yields = (role == "venue" && !mode.empty()) || (role == "router" && mode == "3");
  const auto spent = clock_.take();
  const Duration span = now - std::exchange(last_look_, now);
  if (role == "venue" && mode == "2") { set_urgency(Urgency::kOrdinary); return; }
  const bool stays = is_to_stay(span, spent, home_.has_value());
  if (yields && stays != home_.has_value())
    set_urgency(!stays && spent.waited > scaled(span, kMostWaiting) ? Urgency::kOrdinary : Urgency::kRouting);
  if (stays == home_.has_value()) return;
  if (stays) {
    allowed_ = own_cores();
    home_ = sched_getcpu();
    return keep_to_cores({*home_}, pthread_self());
  }
  // Somebody may have given it other cores meanwhile.
  if (own_cores() == std::vector{*home_}) keep_to_cores(allowed_, pthread_self());
  home_.reset();
}

}  // namespace framelock
