// The probes on one path to one run of a peer: when to send them, and what they show.
#pragma once

#include "link/health.h"
#include "link/packet.h"
#include "link/way_in_meter.h"

namespace framelock {

/// How often an active link is probed on each path.
inline constexpr Duration kActivePace = 40ms;
inline constexpr Duration kSteadyPace = 500ms;
inline constexpr Duration kSlowestPace = 4s;

/// How often a node wants a link probed. Empty if it does not keep the link.
using Pace = std::optional<Duration>;

class PathWatch {
 public:
  explicit PathWatch(MonoTime now) : started_(now), doubt_at_(now), deadline_(now) {}

  /// Returns whether this is the newest probe yet. `exchange` is set if the probe answers one of ours.
  bool hear(MonoTime now, MonoTime sent, const Probe& probe, const std::optional<Exchange>& exchange);
  void hear_filler() { fillers_missed_in_ = 0; }

  /// `wanted` is this node's own wish, and the peer's is added to it. Empty if no probe will be due.
  std::optional<MonoTime> due(MonoTime now, Pace wanted) const;
  /// Whether the next probe may call for more of the peer than to take note of it.
  bool has_news(MonoTime now, Pace wanted) const;
  /// Call only when one is due. `dice` is from 0 to 1. A filler must go first if the probe says so.
  Probe next_probe(MonoTime now, Pace wanted, double dice);
  /// The link has just become active, so the peer must be heard again soon.
  void hurry(MonoTime now);

  /// The next probe has news, and is due at once.
  void owe_probe() { owed_ = true; }
  bool is_owed() const { return owed_; }

  MonoTime deadline() const { return deadline_; }
  bool hearing(MonoTime now) const { return now < deadline_; }
  /// Small packets pass both ways.
  bool reachable(MonoTime now) const { return hearing(now) && heard_by_peer_; }
  bool is_sound(MonoTime now) const { return reachable(now) && now < doubt_at_; }
  bool narrow() const;
  /// When it was last known to be reachable, or else when the watch began.
  MonoTime reached_at() const { return reached_at_.value_or(started_); }
  Pace pace(MonoTime now, Pace wanted) const;
  bool measured() const { return round_trips_seen_ > 0; }
  /// All but the address.
  PathHealth health(MonoTime now) const;

  std::uint64_t probes_received() const { return received_; }
  std::uint64_t probes_lost() const { return std::max(numbered_before_ + highest_, received_) - received_; }

 private:
  static constexpr std::size_t kRoundTrips = 32;
  static constexpr std::size_t kNewest = 3;

  void count(std::uint64_t sequence);
  void measure(Duration round_trip);
  Duration jitter_now() const;
  bool in_doubt(MonoTime now) const;

  MonoTime started_;

  // From the peer.
  std::optional<ProbeEcho> last_heard_;
  MonoTime doubt_at_;
  MonoTime deadline_;
  MonoTime hurried_to_ = MonoTime::min();
  Duration peers_pace_ = kSlowestPace;
  Pace asked_;
  MonoTime asked_until_;
  std::uint64_t highest_ = 0;
  std::uint64_t numbered_before_ = 0;  ///< Probes from before it last numbered them afresh.
  std::uint64_t received_ = 0;
  double loss_in_ = 0;
  std::uint8_t fillers_missed_in_ = 0;
  WayInMeter way_in_;

  // To the peer.
  std::uint64_t sequence_ = 0;
  MonoTime sent_at_;
  double dice_ = 0;
  Duration promised_ = kSlowestPace;  ///< The pace that the peer may be expecting.
  int notices_ = 0;                   ///< Probes that have told it of a slower one.
  bool owed_ = true;                  ///< The peer is waiting to learn that it is heard.
  MonoTime filler_at_ = MonoTime::min();
  bool heard_by_peer_ = false;
  double loss_out_ = 0;
  std::uint8_t fillers_missed_out_ = 0;

  // Both ways.
  std::optional<MonoTime> reached_at_;
  std::array<Duration, kRoundTrips> round_trips_{};
  std::size_t round_trips_seen_ = 0;
  std::array<Duration, kNewest> newest_round_trips_{};  ///< Of probes that no later one had overtaken.
  std::size_t newest_seen_ = 0;
  Duration delay_{};
  Duration jitter_{};
};

}  // namespace framelock
