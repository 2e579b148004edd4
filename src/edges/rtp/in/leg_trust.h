// Decides whether one sender's two legs may be merged. Their addresses and SSRC do not show that, since the
// channels of an encoder may share them all. Only the packets do.
#pragma once

#include <deque>
#include <functional>

#include "rtp/in/leg_merger.h"

namespace framelock::rtp {

/// Until both legs have brought the same bytes, and after they have differed, only its own leg is used.
/// That is the one that was last heard alone. The other takes its place if it stops, unless they differ.
class LegTrust {
 public:
  /// Legs that are heard side by side for this long, with no packet in common, are two streams.
  static constexpr Duration kTimeToMatch = 1s;

  using Sink = std::function<void(MonoTime arrival, std::size_t leg, const Packet&)>;

  /// `period` is the longest that the sender rests between two packets.
  LegTrust(std::size_t own_leg, Duration period, bool is_picture, Sink sink)
      : own_leg_(own_leg), period_(period), is_picture_(is_picture), sink_(std::move(sink)) {}

  /// For each packet. False unless it has gone to the sink.
  bool add(MonoTime now, std::size_t leg, const Address& from, const Packet& packet, Likeness likeness);
  /// The same telling packet has come on both legs, while they were taken for two senders.
  void prove() { is_proved_ = !differs_; }
  /// When the other leg is to take over.
  MonoTime due() const;
  /// Both legs must have been read up to `now`.
  void poll(MonoTime now);

  std::size_t own_leg() const { return own_leg_; }
  /// Where the sender is on each leg that has been used, and has not differed since.
  const LegAddresses& addresses() const { return addresses_; }
  void know(const LegAddresses& addresses) { addresses_ = addresses; }
  /// Whether the other leg has brought another stream since then.
  bool has_stray(MonoTime since) const { return differs_ && heard_at_.at(1 - own_leg_) > since; }

 private:
  void weigh(MonoTime now, std::size_t leg, const Packet& packet, Likeness likeness);
  void part();
  void release(std::size_t leg);

  std::size_t own_leg_;
  Duration period_;
  bool is_picture_;
  Sink sink_;
  LegAddresses addresses_;
  std::array<MonoTime, 2> heard_at_{MonoTime::min(), MonoTime::min()};
  std::array<Header, 2> latest_;
  bool is_proved_ = false;
  bool differs_ = false;
  MonoTime differed_at_ = MonoTime::min();
  std::optional<std::uint32_t> alike_from_;  ///< The timestamp at which the legs began to be the same.
  std::optional<MonoTime> unmatched_since_;  ///< Both have been heard since then, with nothing in common.
  std::optional<MonoTime> alone_since_;      ///< Only the other leg has been heard since then.
  std::deque<std::pair<MonoTime, StoredPacket>> held_;  ///< The other leg's newest, while it is in doubt.
};

}  // namespace framelock::rtp
