// When each packet of a frame may leave, and when it is too late.
#pragma once

#include <cstddef>

#include "time/time.h"

namespace framelock::rtp {

/// A wide sender of ST 2110-21. The standard's measure, Cinst, is the level of a bucket that each packet
/// enters, and that drains 1.1 times as fast as the stream's mean rate. It must not pass 16.
///
/// So a sender that is behind catches up only as fast as that bucket drains. One that is too far behind for
/// that hurries, since a burst does less harm than a lost frame.
class Pacer {
 public:
  static constexpr std::size_t kBurstPackets = 8;
  /// The share of the period over which a frame is spread.
  static constexpr double kSpread = 0.96;
  /// The share of a period by which the bucket may hold a packet back.
  static constexpr double kLongestHold = 0.125;

  explicit Pacer(Duration period) : period_(period) {}

  void start_frame(MonoTime start, std::size_t packets);
  /// When the burst that begins with this packet should leave.
  MonoTime due(std::size_t packet) const;
  /// How many packets from this one may leave now. Before a burst is due, half of it or more may go, if they
  /// are no further ahead of their turns than a burst's last. So all of a thread's streams fall in with its
  /// quickest.
  std::size_t burst(MonoTime now, std::size_t packet) const;
  /// After this the packet must not leave: half a period after its turn, or a quarter after its frame's end.
  MonoTime deadline(std::size_t packet) const;
  /// False if the packets overfilled the bucket.
  bool note_sent(MonoTime now, std::size_t packets);

 private:
  MonoTime turn(std::size_t packet) const;
  double level(MonoTime now) const;
  /// The time in which the bucket loses that many.
  Duration drain_time(double packets) const;

  Duration period_;
  MonoTime start_;
  std::size_t packets_ = 1;
  double level_ = 0;
  MonoTime level_at_;
};

}  // namespace framelock::rtp
