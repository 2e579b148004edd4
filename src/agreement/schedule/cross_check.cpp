#include "schedule/cross_check.h"

#include <utility>

#include "schedule/checksum.h"

namespace framelock::schedule {
namespace {

/// A second of ticks that all change the state, at the highest rate.
constexpr std::size_t kMostHeld = 240;

}  // namespace

void CrossCheck::follow(const Ledger& ledger) {
  const TickRange ticks{ledger.state.changed, ledger.next - 1};
  if (history_.empty()) began_ = ticks.last;
  if (std::exchange(changed_, ticks.first) != ticks.first || history_.empty())
    history_.push_back({ticks, checksum_of(ledger.state)});
  if (history_.size() > kMostHeld) history_.pop_front();
  history_.back().ticks.last = ticks.last;
  for (Comparison& peer : peers_) {
    if (!peer.waiting || peer.waiting->first > ticks.last) continue;
    compare(peer, peer.waiting->first, peer.waiting->second);
    peer.waiting.reset();
  }
}

bool CrossCheck::is_intact(const ScheduleState& state) const {
  return history_.empty() || checksum_of(state) == checksum();
}

void CrossCheck::hear(int peer, FrameNumber tick, std::uint32_t checksum) {
  if (!history_.empty() && tick <= history_.back().ticks.last) {
    compare(peers_[peer], tick, checksum);
  } else if (!peers_[peer].waiting) {  // Keeping the newest would never catch up with a peer that is ahead.
    peers_[peer].waiting = {tick, checksum};
  }
}

void CrossCheck::compare(Comparison& peer, FrameNumber tick, std::uint32_t checksum) {
  const auto held =
      std::ranges::lower_bound(history_, tick, {}, [](const Held& each) { return each.ticks.last; });
  if (tick <= peer.compared || held == history_.end() || !held->ticks.contains(tick)) return;
  peer.compared = tick;
  if (held->checksum == checksum) {
    peer.differs_since.reset();
    agreed_ = std::max(agreed_, tick);
  } else if (!peer.differs_since) {
    peer.differs_since = tick;
  }
}

FrameNumber CrossCheck::confirmed() const {
  const FrameNumber shared = std::max(agreed_, began_);
  const auto held =
      std::ranges::lower_bound(history_, shared, {}, [](const Held& each) { return each.ticks.last; });
  return held != history_.end() && held->ticks.contains(shared) ? held->ticks.last : shared;
}

bool CrossCheck::is_outvoted() const {
  return std::ranges::all_of(peers_of(self_),
                             [&](int peer) { return peers_[peer].differs_since.has_value(); });
}

bool CrossCheck::is_in_dispute_with(int peer) const {
  const std::optional<FrameNumber>& since = peers_[peer].differs_since;
  const Comparison& third = peers_[third_of(self_, peer)];
  return since && (third.differs_since || third.compared < *since);
}

}  // namespace framelock::schedule
