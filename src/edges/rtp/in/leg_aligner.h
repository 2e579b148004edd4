// Keeps the merged packets of two legs in order, when one leg is behind the other (SMPTE ST 2022-7).
#pragma once

#include <functional>
#include <map>

#include "rtp/in/leg_lag.h"

namespace framelock::rtp {

/// The early leg may lack packets that the late one has yet to bring. What follows them is held back, or a
/// feed would give their frame up. While the early leg has no hole, nothing waits.
class LegAligner {
 public:
  /// A hole is waited for until nothing has come to fill it for this long: ST 2022-7's class B.
  static constexpr Duration kPatience = 50ms;
  static constexpr std::size_t kMaxHeld = 1 << 14;

  /// `arrival` is when the early leg brought the packet, or would have.
  using Sink = std::function<void(MonoTime arrival, const Packet&)>;

  LegAligner(Duration period, std::int64_t clock_rate, Sink sink)
      : period_(period), clock_rate_(clock_rate), sink_(std::move(sink)) {}

  /// For each of one sender's packets, on either leg. It gives no hole up, since the other leg's socket may
  /// hold what fills it.
  void add(MonoTime now, std::size_t leg, const Packet& packet, bool is_first_copy);
  /// When the first hole is to be given up.
  MonoTime due() const;
  /// Gives up the holes that are due. Both legs must have been read up to `now`.
  void poll(MonoTime now);

 private:
  struct Held {
    MonoTime arrival;
    std::size_t leg = 0;
    StoredPacket packet;
  };

  void hand_on_first();
  bool may_be_filled(const Held& after) const;
  void hand_on(MonoTime arrival, std::size_t leg, const Packet& packet);
  int ahead(std::uint16_t sequence) const {
    return static_cast<std::int16_t>(sequence - next_.value_or(sequence));
  }

  Duration period_;
  std::int64_t clock_rate_;
  Sink sink_;
  LegLag lag_{kPatience};
  std::optional<std::int64_t> next_;  ///< The sequence number that is awaited, unwrapped.
  std::map<std::int64_t, Held> held_;
  std::array<std::optional<Header>, 2> latest_;  ///< By leg.
  std::array<MonoTime, 2> heard_at_{};           ///< When those came.
  std::size_t running_on_ = 0;                   ///< The leg of the last packet that was handed on.
  MonoTime filled_at_;
};

}  // namespace framelock::rtp
