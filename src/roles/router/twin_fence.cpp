#include "router/twin_fence.h"

#include <algorithm>
#include <utility>

namespace framelock {

std::optional<std::size_t> TwinFence::choose(MonoTime now, ShowTime time, std::array<bool, 2> is_linked) {
  if (std::exchange(was_linked_, is_linked) != is_linked) links_changed_ = now;
  if (out_of_reach_ && is_linked.at(*out_of_reach_)) out_of_reach_.reset();
  if (now >= links_changed_ + kPatience)
    out_of_reach_ =
        is_linked[0] != is_linked[1] ? std::optional<std::size_t>(is_linked[0] ? 1 : 0) : std::nullopt;
  if (out_of_reach_) return out_of_reach_;
  // Each waits for a word that the other cannot get through in time.
  if (now < std::ranges::min(silent_until_)) return time.time_since_epoch() / kTurn % 2;
  return std::nullopt;
}

}  // namespace framelock
