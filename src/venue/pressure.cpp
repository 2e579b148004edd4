#include "venue/pressure.h"

#include <cmath>

namespace framelock {
namespace {

constexpr double kHeavyLoss = 0.15;
constexpr Duration kGrowth = 5ms;
constexpr Duration kRest = 3s;
constexpr Duration kCalm = 2s;
/// Slow enough that a step too far is found before a queue overflows. Each step doubles the cameras until one
/// has gone too far, and then adds one.
constexpr Duration kEasingStep = 250ms;
/// The limit is lifted once it is this far above the demand.
constexpr double kHeadroomCameras = 8;

}  // namespace

/// A queue builds up, while a longer route comes in one step and grows no further.
bool Pressure::ExtraDelay::is_queue(Duration extra) {
  const bool was_clear = std::exchange(last, extra) < kFullQueue / 2;
  step = was_clear ? extra : std::min(step, extra);
  return extra > std::max(kFullQueue, step + kFullQueue / 2);
}

void Pressure::update(MonoTime now, const Loads& loads, double idle_cameras, Duration round_trip) {
  if (now >= rest_ends_) rested_path_.reset();
  std::vector<Path> full;
  int clear_paths = 0;
  Duration queue{};
  bool is_losing = false;
  for (Path path = 1; path <= kMaxPaths; ++path) {
    const PathLoad& load = loads[path];
    if (!load.in_use || path == rested_path_) continue;
    const bool is_queueing = delays_[path].is_queue(load.queue);
    if (is_queueing || load.recent_loss > kHeavyLoss) {
      full.push_back(path);
      queue = std::max(queue, is_queueing ? load.queue : 0ms);
      is_losing = is_losing || load.recent_loss > kHeavyLoss;
    } else if (load.queue < kFullQueue / 4) {
      ++clear_paths;
    }
  }

  is_queueing_ = queue > 0ms;
  acted_on_queue_ = std::min(acted_on_queue_, queue);
  if (!is_losing && queue <= acted_on_queue_ + kGrowth) {
    if (!is_queueing_) take_back(now, idle_cameras);
  } else if (full.size() == 1 && clear_paths >= 2 && !rested_path_ && idle_allowance_ == kUnlimited) {
    rested_path_ = full.front();
    rest_ends_ = now + kRest;
  } else {
    next_easing_ = now + kCalm;
    if (now < next_action_) {
      if (now < next_action_ - round_trip / 2) acted_on_queue_ = queue;
      return;
    }
    rested_path_.reset();
    give_up_more(queue > kFullQueue, idle_cameras);
    acted_on_queue_ = queue;
    next_action_ = now + 2 * round_trip + queue;
  }
}

void Pressure::give_up_more(bool has_queue, double idle_cameras) {
  const double sent = std::min(idle_allowance_, idle_cameras);
  // Loss without a queue is more likely a bad link than a full one, and then parity is what saves the
  // picture.
  lean_ = lean_ || (sent == 0 && has_queue);
  // Loss takes half a second to show, so after it the steps are small and slow.
  easing_step_ = has_queue ? kEasingStep : 2 * kEasingStep;
  is_wary_ = !has_queue || (idle_allowance_ != kUnlimited && (is_wary_ || sent > 0));
  idle_allowance_ = idle_allowance_ == kUnlimited ? 0 : std::floor(sent / 2);
}

void Pressure::take_back(MonoTime now, double idle_cameras) {
  if (now < next_easing_) return;
  next_easing_ = now + (lean_ ? kCalm : easing_step_);
  if (std::exchange(lean_, false)) return;
  idle_allowance_ += is_wary_ ? 1 : std::max(idle_allowance_, 1.0);
  if (idle_allowance_ > idle_cameras + kHeadroomCameras) idle_allowance_ = kUnlimited;
}

}  // namespace framelock
