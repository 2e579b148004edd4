#include "io/home_core.h"

#include <sched.h>

#include "io/cores.h"

namespace framelock {
namespace {

double knob(const char* name, double usual) { return getenv(name) ? atof(getenv(name)) : usual; }
const Duration kLookEvery = static_cast<int>(knob("FL_LOOK", 40)) * 1ms;
/// Shares of the time.
const double kLeastBusy = 0.04;
const double kMostWaiting = knob("FL_FLEE", 0.15);

}  // namespace

bool HomeCore::is_to_stay(Duration span, RunQueueClock::Times spent, bool is_at_home) {
  return spent.ran >= scaled(span, kLeastBusy) && (!is_at_home || spent.waited <= scaled(span, kMostWaiting));
}

void HomeCore::look(MonoTime now) {
  next_look_ = now + kLookEvery;
  const bool stays = is_to_stay(now - std::exchange(last_look_, now), clock_.take(), home_.has_value());
  if (stays == home_.has_value()) return;
  if (stays) {
    allowed_ = own_cores();
    home_ = sched_getcpu();
    keep_to_cores({*home_}, pthread_self());
  } else if (own_cores() == std::vector{*std::exchange(home_, std::nullopt)}) {
    // Otherwise somebody has given it other cores meanwhile.
    keep_to_cores(allowed_, pthread_self());
    next_look_ = now + static_cast<int>(knob("FL_ROAM", 40)) * 1ms;
  }
}

}  // namespace framelock
