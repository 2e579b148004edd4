#include "desk/view_copy.h"

namespace framelock {

bool ViewCopy::hear(Heartbeat heartbeat, bool is_live) {
  if (!is_frame(heartbeat.changed)) return false;
  if (heartbeat.changed <= view().changed) {
    if (is_live || !take(heartbeat)) return false;
    early_.clear();
    last_ahead_ = 0;
    return true;
  }
  last_ahead_ = heartbeat.changed;
  if (!take(heartbeat)) {
    if (heartbeat.change) early_.emplace(heartbeat.changed, std::move(heartbeat));
    if (early_.size() > kMostEarly) early_.erase(early_.begin());
    return false;
  }
  for (const auto& [changed, early] : early_) {
    if (changed > view().changed) take(early);
  }
  early_.erase(early_.begin(), early_.upper_bound(view().changed));
  return true;
}

bool ViewCopy::take(const Heartbeat& heartbeat) {
  // A tick may have changed nothing that shows.
  ViewChange change = kept_.restored(heartbeat.change.value_or(ViewChange{.put = {.lead = view().lead}}));
  change.put.changed = heartbeat.changed;
  if ((heartbeat.is_whole ? KeptView().digest_after(change) : kept_.digest_after(change)) != heartbeat.digest)
    return false;
  if (heartbeat.is_whole) kept_ = {};
  kept_.apply(change);
  return true;
}

}  // namespace framelock
