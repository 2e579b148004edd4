#include "router/backlog_gatherer.h"

namespace framelock {
namespace {

constexpr Duration kLookEvery = 2ms;
/// Frames that are on their way together, by paths of different lengths.
constexpr int kMostOpen = 6;

}  // namespace

void BacklogGatherer::follow(std::vector<Subscription> backlogs) {
  if (backlogs == backlogs_) return;
  backlogs_ = std::move(backlogs);
  std::erase_if(told_, [&](const auto& told) {
    return std::ranges::count(backlogs_, told.first, &Subscription::flow) == 0;
  });
  next_look_ = {};
}

BacklogGatherer::Effects BacklogGatherer::poll(ShowTime now) {
  Effects effects;
  if (now < wake()) return effects;
  next_look_ = now + kLookEvery;
  for (const Subscription& backlog : backlogs_) gather(now, backlog, effects);
  if (now >= next_blind_fetch_) next_blind_fetch_ = now + rate_.period();
  return effects;
}

void BacklogGatherer::gather(ShowTime now, const Subscription& backlog, Effects& effects) {
  int open = 0;
  for (FrameNumber frame = std::max(backlog.first, rate_.frame_from(now - backlog.delay));
       frame <= rate_.frame_at(now) && open * workers_ < kMostOpen; ++frame) {
    if (worker_for_frame(backlog.flow, frame, workers_) != worker_ || told_.contains({backlog.flow, frame}))
      continue;
    FrameSlot* slot = merger_.find(backlog.flow, frame);
    const bool has_share = slot != nullptr && !slot->closed;
    if (has_share && !slot->grain() && merger_.rebuild(*slot))
      effects.rebuilt.emplace_back(backlog.flow, slot);
    if (has_share && slot->grain()) {
      told_.emplace(backlog.flow, frame);
      effects.whole.push_back({backlog.flow, frame, slot->reached_hub, slot->transit});
      continue;
    }
    ++open;
    // Its own share is the sign that the hub has more, unless the paths to this router are down.
    if (has_share || now >= next_blind_fetch_) effects.fetches.push_back(merger_.nack(backlog.flow, frame));
  }
}

}  // namespace framelock
