#include "rtp/out/pacer.h"

#include <algorithm>

namespace framelock::rtp {
namespace {

constexpr double kDrainFactor = 1.1;
constexpr double kBucketPackets = 16;
/// Room for a burst that the kernel sends later than the clock said.
constexpr double kMarginPackets = 3;

}  // namespace

void Pacer::start_frame(MonoTime start, std::size_t packets) {
  start_ = start;
  packets_ = packets;
}

MonoTime Pacer::turn(std::size_t packet) const {
  return start_ + scaled(period_, kSpread * static_cast<double>(packet) / static_cast<double>(packets_));
}

Duration Pacer::drain_time(double packets) const {
  return scaled(period_, packets / static_cast<double>(packets_) / kDrainFactor);
}

MonoTime Pacer::due(std::size_t packet) const {
  const auto burst = static_cast<double>(std::min(kBurstPackets, packets_ - packet));
  const double excess = level_ + burst + kMarginPackets - kBucketPackets;
  return std::clamp(level_at_ + drain_time(excess), turn(packet),
                    turn(packet) + scaled(period_, kLongestHold));
}

std::size_t Pacer::burst(MonoTime now, std::size_t packet) const {
  const std::size_t whole = std::min(kBurstPackets, packets_ - packet);
  if (due(packet) <= now) return whole;
  if (now < start_) return 0;
  const double turns =
      to_seconds(now - start_) / to_seconds(period_) / kSpread * static_cast<double>(packets_);
  const double allowed = std::min(turns + kBurstPackets - static_cast<double>(packet),
                                  kBucketPackets - kMarginPackets - level(now));
  return 2 * allowed >= kBurstPackets ? std::min(whole, static_cast<std::size_t>(allowed)) : 0;
}

double Pacer::level(MonoTime now) const {
  return std::max(0.0, level_ - to_seconds(now - level_at_) / to_seconds(drain_time(1)));
}

MonoTime Pacer::deadline(std::size_t packet) const {
  return std::min(turn(packet) + period_ / 2, start_ + period_ + period_ / 4);
}

bool Pacer::note_sent(MonoTime now, std::size_t packets) {
  const double reached = level(now) + static_cast<double>(packets);
  level_ = std::min(reached, kBucketPackets);
  level_at_ = now;
  return reached <= kBucketPackets;
}

}  // namespace framelock::rtp
