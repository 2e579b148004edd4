#include "desk/api/pictures/wall.h"

#include <algorithm>

namespace framelock {
namespace {

constexpr Duration kSlack = 30ms;
/// A camera that has sent nothing for this long is not waited for at all.
constexpr Duration kSilence = 200ms;
/// A camera's usual age follows its quickest tiles down at once, and its slow ones up by this share of the
/// time that they last. So a burst of jitter hardly moves it, and a longer route soon does.
constexpr int kCreepDivisor = 100;
/// A viewer who is further behind than this skips to the present.
constexpr Duration kMaxBacklog = 60ms;

}  // namespace

void Wall::add(ShowTime now, Tile tile, Duration path_delay) {
  Feed& feed = feeds_[tile.camera];
  feed.heard = now;
  feed.usual_age = std::min(now - rate_.capture(tile.frame), feed.usual_age + rate_.period() / kCreepDivisor);
  // The slowest path counts too, since the quicker ones may fail at any moment.
  feed.patience = std::min(std::max(feed.usual_age, path_delay) + kSlack, kOldest);
  feed.tiles[tile.frame] = std::move(tile.jpeg);
}

void Wall::forget_old(ShowTime now) {
  const FrameNumber oldest = rate_.frame_at(now - kOldest) - rate_.frames_in(kMaxBacklog);
  for (auto& [camera, feed] : feeds_) feed.tiles.erase(feed.tiles.begin(), feed.tiles.lower_bound(oldest));
  // The second case is a clock that has locked again, to an earlier time.
  std::erase_if(feeds_,
                [&](const auto& feed) { return feed.second.tiles.empty() || feed.second.heard > now + 1s; });
}

std::optional<FrameNumber> Wall::next(ShowTime now, const std::vector<Id>& cameras, FrameNumber shown) const {
  const FrameNumber present = rate_.frame_at(now);
  const FrameNumber first = std::max(shown > present ? 0 : shown + 1, rate_.frame_at(now - kOldest));
  FrameNumber end = first;
  while (end <= present && is_ready(now, cameras, end)) ++end;
  if (end == first) return std::nullopt;
  return end - first > rate_.frames_in(kMaxBacklog) ? end - 1 : first;
}

bool Wall::is_ready(ShowTime now, const std::vector<Id>& cameras, FrameNumber frame) const {
  const Duration age = now - rate_.capture(frame);
  bool is_any_heard = false;
  for (const Id camera : cameras) {
    const Feed* feed = lookup(feeds_, camera);
    if (feed == nullptr || now - feed->heard > kSilence) continue;
    if (age < feed->patience && !feed->tiles.contains(frame)) return false;
    is_any_heard = true;
  }
  return is_any_heard || age >= kOldest;
}

const Buffer* Wall::jpeg(Id camera, FrameNumber frame) const {
  const Feed* feed = lookup(feeds_, camera);
  return feed == nullptr ? nullptr : lookup(feed->tiles, frame);
}

}  // namespace framelock
