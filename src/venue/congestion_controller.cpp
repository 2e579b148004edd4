#include "venue/congestion_controller.h"

#include <cmath>
#include <utility>

namespace framelock {
namespace {

constexpr Duration kRest = 3s;
constexpr Duration kQueueGrowth = 5ms;
/// Too near to overflowing to be left to drain.
constexpr Duration kDeepQueue = 3 * kFullQueue;
/// A queue that is still deep or growing this long after a cut is not going to drain.
constexpr Duration kTimeToDrain = 750ms;

/// Most troubles are over within this. One that has lasted longer is likely to stay.
constexpr Duration kBriefTrouble = 3s;
/// A trouble is over once nothing has been held back for this long, which is time for a relapse to show.
constexpr Duration kTroubleOver = 750ms;

/// The calm before the first step back. Loss is known half a second late, so most of its wait is over by
/// then.
constexpr Duration kCalmAfterQueue = 700ms;
constexpr Duration kCalmAfterLoss = 150ms;
/// A bottleneck that is tried more often than this costs pictures on air.
constexpr Duration kCalmAfterLongQueue = 2s;
/// The time that a step too far takes to show.
constexpr Duration kStepAfterQueue = 250ms;
constexpr Duration kStepAfterLoss = 500ms;
/// What a queue dropped is still being reported this long after it has gone.
constexpr Duration kLossLag = 700ms;

/// A brisk step adds this share to the load. If all of it is too much, spare protection covers the loss.
constexpr double kBriskGrowth = 0.5;
/// With nothing on air, half of the load would be no step at all.
constexpr double kLeastLoadCameras = 2;
constexpr double kHeadroomCameras = 8;

bool has_few_idle(CongestionController::Demand demand) { return 2 * demand.idle <= demand.on_air; }

}  // namespace

void CongestionController::update(MonoTime now, const Congestion& congestion, Demand demand,
                                  Duration round_trip) {
  if (state_ == State::kLean || idle_allowance_ < demand.idle) last_held_back_ = now;
  if (state_ == State::kOpen && !congestion.full.empty() && congestion.clear_paths >= 2) {
    state_ = State::kResting;
    rested_ = congestion.full.front();
    next_step_ = now + kRest;
    return;
  }
  // Spare protection covers any one path. It stays in use, since it may yet be the better of two.
  const bool is_covered = congestion.full.size() == 1 && congestion.paths > 1 && state_ != State::kLean;
  covered_ = is_covered ? congestion.full.front() : std::optional<Path>();
  const Duration queue = is_covered ? 0ms : congestion.queue;
  is_queueing_ = queue > 0ms;
  if (is_queueing_) last_queue_ = now;
  were_full_lately_ = congestion.were_full_lately;
  // Paths that have narrowed may be only half full.
  const bool is_load_doubled = 2 * static_cast<double>(demand.cold_takes) >= demand.on_air + demand.idle;
  cold_takes_would_overflow_ =
      demand.cold_takes > 1 && (were_full_lately_ || (congestion.have_narrowed && is_load_doubled));
  answered_queue_ = std::min(answered_queue_, queue);

  // A shaper's queue is no longer route, however slowly it drains.
  if (congestion.are_tight && parity_ == LeanParity::kBareWasNoHelp) parity_ = LeanParity::kBare;
  // Under such a limit a trouble never ends, and its copies must not be bare for good.
  if (congestion.are_tight && congestion.have_room_for_lean && now >= next_step_ && !is_queueing_)
    parity_ = LeanParity::kUsual;

  const bool is_a_path_clear = congestion.clear_paths > 0;
  if ((congestion.is_losing && !is_covered) || (is_queueing_ && has_outgrown_cut(demand)) ||
      queue > std::min(answered_queue_ + kQueueGrowth, kDeepQueue)) {
    on_overload(now, queue, demand, round_trip);
  } else if (now >= next_step_ && !is_queueing_ && (!is_covered || is_a_path_clear) &&
             !(state_ == State::kLean && congestion.are_tight)) {
    on_calm(now, demand, is_a_path_clear);
  }
}

void CongestionController::on_overload(MonoTime now, Duration queue, Demand demand, Duration round_trip) {
  if (now - last_held_back_ > kTroubleOver) {
    trouble_began_ = now;
    too_much_ = 0;
    parity_ = LeanParity::kUsual;
  } else if (state_ == State::kRecovering) {
    too_much_ = std::min(idle_allowance_, demand.idle);
  }
  last_held_back_ = last_overload_ = now;
  next_step_ = is_long_trouble() && has_queued()
                   ? now + kCalmAfterLongQueue
                   : std::max(last_queue_ + kCalmAfterQueue, now + kCalmAfterLoss);
  if (state_ == State::kLean && is_queueing_ && now - last_cut_ > kTimeToDrain) {
    parity_ = parity_ == LeanParity::kUsual ? LeanParity::kBare : LeanParity::kBareWasNoHelp;
    last_cut_ = now;
  }
  // With few idle cameras to shed, waiting to see whether that was enough would let the queue overflow.
  const bool cannot_wait = state_ != State::kLean && has_few_idle(demand) &&
                           queue > (were_full_lately_ || has_outgrown_cut(demand) ? 0ms : 2 * kFullQueue);
  if (now >= next_cut_ || cannot_wait) {
    cut(now, demand);
    if (cannot_wait) state_ = State::kLean;
    next_cut_ = now + 2 * round_trip + queue;
    queue_at_cut_ = queue;
  }
  // Until the cut can have shown, the queue's growth says nothing of whether it was enough.
  if (now >= next_cut_ - round_trip / 2) return;
  answered_queue_ = queue;
  // What it sent after the cut waits behind all that was sent before, which only now shows.
  if (queue > queue_at_cut_) next_cut_ += queue - std::exchange(queue_at_cut_, queue);
}

/// Loss without a queue is more likely a bad link than a full one, and then parity is what saves the picture.
/// So it never costs protection, and when it returns it only halves the idle cameras.
void CongestionController::cut(MonoTime now, Demand demand) {
  if (state_ == State::kLean) return;
  last_cut_ = now;
  on_air_at_cut_ = demand.on_air;
  const double idle_sent = std::min(idle_allowance_, demand.idle);
  state_ = is_queueing_ && idle_sent == 0 ? State::kLean : State::kShedding;
  idle_allowance_ = is_queueing_ || idle_allowance_ == kUnlimited ? 0 : std::floor(idle_sent / 2);
}

/// A take adds to a queue at once, a round trip before that shows.
bool CongestionController::has_outgrown_cut(Demand demand) const {
  return state_ == State::kShedding && demand.on_air > on_air_at_cut_ && has_few_idle(demand);
}

void CongestionController::on_calm(MonoTime now, Demand demand, bool is_a_path_clear) {
  // Every step takes as long as any other, so a twin that was lean falls behind by only one.
  next_step_ = now + (has_queued() ? kStepAfterQueue : kStepAfterLoss);
  if (state_ == State::kShedding || state_ == State::kRecovering) {
    const bool is_wary = is_long_trouble() && idle_allowance_ < too_much_;
    // An allowance beyond the demand has not been put to the test.
    const bool is_brisk = is_a_path_clear && !is_wary && idle_allowance_ <= demand.idle;
    const double load = std::max(demand.on_air, kLeastLoadCameras) + idle_allowance_;
    idle_allowance_ += is_brisk ? std::ceil(kBriskGrowth * load) : 1;
    if (idle_allowance_ > demand.idle + kHeadroomCameras) idle_allowance_ = kUnlimited;
  }
  state_ = idle_allowance_ == kUnlimited ? State::kOpen : State::kRecovering;
}

bool CongestionController::is_long_trouble() const { return last_overload_ - trouble_began_ > kBriefTrouble; }

bool CongestionController::has_queued() const { return last_overload_ - last_queue_ < kLossLag; }

}  // namespace framelock
