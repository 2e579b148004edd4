// Measures how far one of a sender's legs is behind the other.
#pragma once

#include <boost/circular_buffer.hpp>

#include "rtp/formats/packet.h"
#include "time/time.h"

namespace framelock::rtp {

/// A source that is timed by its arrivals must not seem to move when its early leg fails.
class LegLag {
 public:
  /// No more than `most` is allowed for, since the delay may have no room for more.
  explicit LegLag(Duration most) : most_(most) {}

  void add(MonoTime now, std::size_t leg, const Header& packet, bool is_first_copy);
  /// The least by which that leg was behind, when both last brought the same packets.
  Duration of(std::size_t leg) const { return lags_.at(leg); }

 private:
  static constexpr std::size_t kMeasures = 16;

  /// A packet whose second copy is awaited.
  struct Probe {
    MonoTime arrival;
    std::size_t leg = 0;
    std::uint16_t sequence = 0;
  };

  Duration most_;
  std::optional<Probe> probe_;
  boost::circular_buffer<Duration> measures_{kMeasures};  ///< From the first leg to the second.
  std::array<Duration, 2> lags_{};
};

}  // namespace framelock::rtp
