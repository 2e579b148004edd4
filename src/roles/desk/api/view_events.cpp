#include "desk/api/view_events.h"

namespace framelock {

bool ViewEvents::has_news(const Snapshot& snapshot, const Production& production) {
  if (std::exchange(show_, snapshot.show) != snapshot.show) seen_.clear();
  const Watched* watched = lookup(*snapshot.views, production.id);
  if (watched == nullptr || !snapshot.time) {
    seen_.erase(production.id);
    return true;
  }
  Seen& seen = seen_[production.id];
  const bool live = snapshot.is_live(production.id);
  if (seen.view == watched->view && seen.live == live && snapshot.frame() < seen.next_cut) return false;

  seen = {watched->view, live, kForever};
  const FrameNumber aired = snapshot.aired(production);
  for (const auto& [id, output] : seen.view->outputs) {
    const auto cut = output.cuts.upper_bound(aired);
    if (cut != output.cuts.end()) seen.next_cut = std::min(seen.next_cut, cut->first);
  }
  return true;
}

}  // namespace framelock
