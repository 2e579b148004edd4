#include "venue/path_room.h"

#include <utility>

namespace framelock {
namespace {

/// Of what was delivered. The measure is no more exact.
constexpr double kMargin = 0.96;
/// A queue that drops this share is overflowing.
constexpr double kOverflow = 0.03;
/// The first step is small, since the limit is likely to be still there.
constexpr double kFirstGrowth = 1.2;
constexpr double kGrowth = 1.5;
/// Beyond two round trips, a step too far takes this long to show.
constexpr Duration kStep = 150ms;
/// A try that fails makes a queue of up to this. Where frames cannot spare it, tries are rare.
constexpr Duration kQueueOfATry = 80ms;
constexpr Duration kDrainTime = 300ms;
constexpr Duration kUsualPatience = 1s;
constexpr Duration kLongestPatience = 8s;

}  // namespace

bool PathRoom::shows_proof(const Scene& scene) const {
  const PathLoad& load = scene.load;
  // The queue of a tight path is the node's own, at a rate that the LimitFinder is still seeking.
  if (!has_queue(scene) || !load.is_short || load.is_tight) return false;
  // A load that has since fallen away may not have filled the path for all that time.
  if (mbps_ < kUnlimited) return 2 * scene.used_mbps > load.delivered_mbps;
  return load.recent_loss > kOverflow || load.queue > scene.in_hand;
}

/// A queue of its own making may come so suddenly that it passes for a longer route.
bool PathRoom::has_queue(const Scene& scene) const {
  return scene.is_queueing || (mbps_ < kUnlimited && scene.load.queue > kFullQueue);
}

void PathRoom::update(MonoTime now, const Scene& scene, bool heeds_proof) {
  if (heeds_proof && shows_proof(scene)) proved_mbps_ = kMargin * scene.load.delivered_mbps;
  if (proved_mbps_ == kUnlimited) return;
  queue_ = has_queue(scene) && !scene.is_covered ? scene.load.queue : 0ns;
  has_queue(scene) ? on_queue(now, scene) : on_calm(now, scene);
}

double PathRoom::draining_share() const { return std::min(to_seconds(queue_) / to_seconds(kDrainTime), 0.5); }

void PathRoom::on_queue(MonoTime now, const Scene& scene) {
  const bool is_harmless = scene.is_covered || scene.in_hand > kQueueOfATry;
  if (std::exchange(tried_mbps_, 0) > 0) patience_ *= 2;
  patience_ = std::min(patience_, is_harmless ? kUsualPatience : kLongestPatience);
  mbps_ = proved_mbps_;
  next_step_ = now + patience_;
}

void PathRoom::on_calm(MonoTime now, const Scene& scene) {
  proved_mbps_ = std::clamp(kMargin * scene.load.delivered_mbps, proved_mbps_, mbps_);
  if (now < next_step_ || scene.load.queue > kFullQueue / 4) return;
  // The first output is sent whether it fits or not.
  const bool is_disproved = tried_mbps_ > 0 && is_overfilled_;
  is_overfilled_ = tried_mbps_ == 0 && scene.used_mbps > kFirstGrowth * mbps_;
  mbps_ = std::max(mbps_, kMargin * tried_mbps_);
  tried_mbps_ = (tried_mbps_ > 0 ? kGrowth : kFirstGrowth) * mbps_;
  next_step_ = now + kStep + 2 * scene.round_trip;
  if (is_disproved || mbps_ > kFirstGrowth * scene.wished_mbps) *this = {};
}

}  // namespace framelock
