#include "media/queue_meter.h"

#include "node/node.h"

namespace framelock {
namespace {

/// The quickest of a few packets may be slow by chance, so a thin flow is judged over a longer time.
constexpr std::uint32_t kLeastSample = 8;
/// Under 80 ms of jitter, three packets in four look queued. This many do so once in a million times.
constexpr std::uint32_t kLeastJitterySample = 48;
/// A queue cannot spread the delays of two beats by this much.
constexpr Duration kWidestSpread = 2 * kBeat + kFullQueue;

}  // namespace

void QueueMeter::Delays::add(const Delays& more) {
  *this = {packets + more.packets, std::min(least_us, more.least_us), std::max(most_us, more.most_us)};
}

void QueueMeter::add(const TrafficCount& count) {
  const Delays delays{count.packets, count.least_us, count.most_us};
  recent_[0].add(delays);
  usual_[0].add(delays);
}

void QueueMeter::end_beat() {
  if (recent_[1].packets > 0) earlier_.push_front(recent_[1]);
  if (earlier_.size() > kLeastJitterySample) earlier_.pop_back();
  recent_ = {Delays{}, recent_[0]};
}

bool QueueMeter::has_fallen() const {
  const Delays& before = recent_[1].packets > 0 || earlier_.empty() ? recent_[1] : earlier_.front();
  return before.most_us * 1us - recent_[0].least_us * 1us > kFullQueue;
}

std::optional<Duration> QueueMeter::usual_delay() const {
  Delays usual = usual_[0];
  usual.add(usual_[1]);
  return usual.is_believed() ? std::optional<Duration>(usual.least_us * 1us) : std::nullopt;
}

std::optional<Duration> QueueMeter::queue(bool is_jittery) const {
  Delays sample = recent_[0];
  sample.add(recent_[1]);
  if (!sample.is_believed()) return std::nullopt;
  // Jitter can be so wide that no packet is quick, and shedding would not help.
  if (sample.spread() > kWidestSpread) return 0ms;
  const std::uint32_t enough = is_jittery ? kLeastJitterySample : kLeastSample;
  // Each beat that it looks back is a beat later that a growing queue shows.
  if (recent_[0].is_believed() && recent_[0].packets >= enough) sample = recent_[0];
  for (const Delays& beat : earlier_) {
    if (sample.packets >= enough) break;
    sample.add(beat);
  }
  if (is_jittery && sample.spread() > kWidestSpread) return 0ms;
  return sample.least_us * 1us - std::min(usual_[0].least_us, usual_[1].least_us) * 1us;
}

}  // namespace framelock
