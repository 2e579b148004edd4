// What each flow truly brings, which need not be what the show file says.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>

#include "media/packet.h"

namespace framelock {

class FlowRates {
 public:
  /// Call it for each frame, in order. `bytes` is 0 if its size is not known.
  void add(Rate rate, const Flow& flow, FrameNumber frame, std::size_t bytes) {
    constexpr double kMemoryFrames = 64;
    /// A flow that only just fits must not come and go with every frame's size.
    constexpr double kLeastChange = 0.1;
    const double stated = bytes_in(flow.mbps, rate.period());
    Seen& seen = seen_.try_emplace(flow.id, Seen{frame - 1, stated, stated}).first->second;
    const FrameNumber periods = frame - std::exchange(seen.newest, std::max(seen.newest, frame));
    if (bytes == 0 || periods < 1 || periods > rate.frames_in(kSilence)) return;
    seen.mean += (static_cast<double>(bytes) - static_cast<double>(periods) * seen.mean) / kMemoryFrames;
    if (std::abs(seen.mean - seen.told) > kLeastChange * seen.told) seen.told = seen.mean;
  }

  /// It is 0 while no frames come.
  double bytes_a_period(Rate rate, Id flow, FrameNumber present, Duration delay) const {
    const Seen* seen = lookup(seen_, flow);
    return seen != nullptr && present - seen->newest <= rate.frames_in(delay + kSilence) ? seen->told : 0;
  }

 private:
  static constexpr Duration kSilence = 300ms;

  struct Seen {
    FrameNumber newest = 0;
    double mean = 0;
    double told = 0;
  };
  boost::unordered_flat_map<Id, Seen> seen_;
};

}  // namespace framelock
