#include "router/backlog_gatherer.h"

#include "link/beat.h"

namespace framelock {
namespace {

constexpr Duration kLookEvery = 2ms;
/// A look wakes all the hub's routers, which costs more than a small frame does.
constexpr Duration kLookForSmallEvery = kQuickBeat;
/// Frames that are on their way together, by paths of different lengths.
constexpr int kMostOpen = 6;

/// A frame that is still coming after a period has been scattered by jitter. To go on asking at every look
/// would take the hub's workers just when each packet costs them most.
Duration pause_after(Duration waited, Duration period) {
  return std::clamp((waited - period) / 2, 0ns, period);
}

}  // namespace

void BacklogGatherer::follow(const Show& show, std::vector<Subscription> backlogs) {
  // Several takes may wait for one camera, and the earliest backlog covers the rest.
  std::ranges::sort(backlogs, {},
                    [](const Subscription& each) { return std::tuple(each.flow, each.delay, each.first); });
  const auto are_alike = [](const Subscription& one, const Subscription& other) {
    return one.flow == other.flow && one.delay == other.delay;
  };
  backlogs.erase(std::unique(backlogs.begin(), backlogs.end(), are_alike), backlogs.end());
  if (backlogs == backlogs_) return;
  backlogs_ = std::move(backlogs);
  placed_as_.clear();
  for (const Subscription& backlog : backlogs_) placed_as_[backlog.flow] = placed_as(show, backlog.flow);
  const bool are_small = std::ranges::all_of(backlogs_, [&](const Subscription& backlog) {
    const Flow* flow = lookup(show.flows, backlog.flow);
    return flow == nullptr || usual_shape(show, *flow).symbols <= kFewPackets;
  });
  look_every_ = are_small ? kLookForSmallEvery : kLookEvery;
  const auto is_over = [&](Id flow) { return !placed_as_.contains(flow); };
  std::erase_if(told_, [&](const auto& told) { return is_over(told.first); });
  std::erase_if(first_seen_, [&](const auto& seen) { return is_over(seen.first.first); });
  std::erase_if(next_fetches_, [&](const auto& next) { return is_over(next.first); });
  if (!are_small) next_look_ = {};  // In a burst, they change more often than small ones are worth a look.
}

BacklogGatherer::Effects BacklogGatherer::poll(ShowTime now) {
  Effects effects;
  if (now < wake()) return effects;
  next_look_ = now + look_every_;
  for (const Subscription& backlog : backlogs_) gather(now, backlog, effects);
  if (now >= next_blind_fetch_) next_blind_fetch_ = now + rate_.period();
  return effects;
}

void BacklogGatherer::gather(ShowTime now, const Subscription& backlog, Effects& effects) {
  const auto has_begun = [&] {
    const auto told = told_.lower_bound({backlog.flow, 0});
    return told != told_.end() && told->first == backlog.flow;
  };
  ShowTime& next_fetch = next_fetches_[backlog.flow];
  const bool may_fetch = now >= next_fetch;
  int open = 0;
  for (FrameNumber frame = std::max(backlog.first, rate_.frame_from(now - backlog.delay));
       frame <= rate_.frame_at(now) && open * workers_ < kMostOpen; ++frame) {
    if (worker_for_frame(placed_as_.at(backlog.flow), frame, workers_) != worker_ ||
        told_.contains({backlog.flow, frame}))
      continue;
    FrameSlot* slot = merger_.find(backlog.flow, frame);
    const bool has_share = slot != nullptr && !slot->closed;
    if (has_share && !slot->grain() && merger_.rebuild(*slot))
      effects.rebuilt.emplace_back(backlog.flow, slot);
    if (has_share && slot->grain()) {
      told_.emplace(backlog.flow, frame);
      first_seen_.erase({backlog.flow, frame});
      effects.whole.push_back({backlog.flow, frame, slot->reached_hub, slot->transit});
      continue;
    }
    ++open;
    // Its own share is the sign that the hub has more, unless the paths to this router are down. Then one
    // frame is enough to find out whether the backlog has begun to come.
    if (has_share ? !may_fetch : now < next_blind_fetch_ || (open > 1 && !has_begun())) continue;
    effects.fetches.push_back(merger_.nack(backlog.flow, frame));
    if (!has_share) continue;
    const ShowTime seen = first_seen_.try_emplace({backlog.flow, frame}, now).first->second;
    next_fetch = std::max(next_fetch, now + pause_after(now - seen, rate_.period()));
  }
}

}  // namespace framelock
