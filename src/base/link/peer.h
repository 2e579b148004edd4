// All that a node knows of one other.
#pragma once

#include <bitset>
#include <deque>
#include <system_error>

#include <boost/container/static_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include "link/path_watch.h"
#include "link/reassembly.h"
#include "link/replay_window.h"
#include "show/show.h"

namespace framelock {

/// A packet is fresh if it echoes a stamp that is younger than this.
inline constexpr Duration kFreshFor = 10s;

/// One run of the peer's program. There are two just after a restart, or when two machines claim one name.
struct PeerRun {
  struct Way {
    PathWatch watch;
    Address address;  ///< Where its packets come from. Not set until one has.
    Address left;     ///< Where they came from before.
    /// Until then the address moves only on proof, since one probe has come from two.
    MonoTime raced_until = MonoTime::min();
    MonoTime proved_at = MonoTime::min();
  };

  Stamp stamp;  ///< The newest of its own.
  SessionCipher cipher;
  MonoTime started;
  MonoTime heard_at;
  std::vector<Way> ways;  ///< Indexed by Path.
  ReplayWindow window;
  Reassembly reassembly;
  std::optional<VersionsTold> versions;
  MonoTime versions_sent;  ///< When it said so, by its own clock.
  bool has_time = false;

  bool hearing(MonoTime now) const;
};

/// Indexed by Path.
using PathSet = std::bitset<kMaxPaths + 1>;

/// A message that has yet to leave.
struct Outgoing {
  Topic topic{};
  std::uint64_t number = 0;
  Buffer body;
  Haste haste{};
};

/// One that is too long to send at once. It is kept for a while afterwards, in case parts are asked for
/// again.
struct LongMessage {
  Outgoing message;
  PathSet paths;                 ///< Its fragments all go the same way.
  std::deque<ByteRange> unsent;  ///< In the order of sending.
  /// How much more may be sent again. This keeps a path that is overloaded from being sent ever more.
  std::size_t spare_bytes = 0;
  MonoTime kept_until = kNever;  ///< Set once all of it has left.
};

/// How long a sign of trouble stands after it was last seen.
inline constexpr Duration kSignLasts = 5s;

/// The last packet that this machine refused to send to a peer on one path.
struct FailedSend {
  MonoTime at = MonoTime::min();
  std::errc error{};
};

/// A spell of packets in a peer's name, of a version of the wire that this node cannot read.
struct OtherVersion {
  std::uint8_t number = 0;
  MonoTime first_heard = MonoTime::min();
  MonoTime last_heard = MonoTime::min();
  MonoTime answered = MonoTime::min();
};

struct Peer {
  static constexpr std::size_t kMaxRuns = 4;

  const NodeConfig* config = nullptr;  ///< Null once it has left the show.
  KeyId key{};
  boost::container::static_vector<Path, kMaxPaths> paths;
  Duration usual_delay{};

  std::optional<SessionCipher> cipher;  ///< For packets to it.
  std::uint64_t counter = 0;            ///< Never reset, since the key lasts as long as the process.
  std::vector<PeerRun> runs;            ///< Oldest first.
  /// A run that was pushed out may have used any earlier stamp, and its replay window is gone.
  MonoTime fresh_from = MonoTime::min();

  bool met = false;  ///< Whether it has ever had a run.
  bool kept_idle = false;
  MonoTime active_until = MonoTime::min();
  MonoTime steady_until = MonoTime::min();
  Pace clock_pace;
  MonoTime wanted_since;
  MonoTime forgotten_heard_at;  ///< When the last of the runs that have been forgotten was heard.

  std::size_t timer = 0;  ///< Its place among the mesh's.
  /// Counted apart, so that each topic takes every path.
  boost::unordered_flat_map<Topic, std::size_t> routine_messages;
  MonoTime hello_at = MonoTime::min();
  std::array<Stamp, kMaxPaths + 1> challenged{};  ///< Which run was last challenged on each path, and when.
  std::vector<Outgoing> outbox;                   ///< The short messages of this turn.
  std::deque<LongMessage> backlog;                ///< Oldest first.
  MonoTime backlog_at;

  MonoTime other_show_at = MonoTime::min();  ///< When it last called, or answered, as a node of another show.
  MonoTime differs_since = kNever;           ///< When its version last became another than this node's.
  std::optional<Session> run_at_other_rate;  ///< Of two such ends, at least one is told as they meet.
  // Signs of a node that is set up wrongly. Anyone could fake them, so they only raise alarms.
  MonoTime forged_at = MonoTime::min();
  OtherVersion other_version;

  std::array<FailedSend, kMaxPaths + 1> failed_sends{};  ///< Indexed by Path.
  LinkHealth health;
  MonoTime health_until = MonoTime::min();  ///< From then on, that must be measured again.

  /// An idle link has two probes a second, whatever its number of paths.
  Duration idle_pace() const { return 500ms * static_cast<int>(paths.size()); }
  Pace wanted(MonoTime now) const;
  /// As the show file says. Not set for a node that dials out.
  Address listed_address(Path path) const;
  Address address(const PeerRun& run, Path path) const;
  /// Whether one of its threads has this address.
  bool is_at(MonoTime now, Path path, const Address& thread) const;

  PeerRun* find_run(Session session);
  PeerRun& add_run(MonoTime now, Stamp stamp, const SessionCipher& decryptor);
  void forget_silent_runs(MonoTime now);
  /// The run that stands for the peer: one that is heard, then one at the listed address, then the newest.
  const PeerRun* main_run(MonoTime now) const;
  /// Whether to send to this run.
  bool live(MonoTime now, const PeerRun& run) const { return run.hearing(now) || &run == main_run(now); }
  /// Nodes restart for a new rate one by one. Until both ends have, a frame's number is another instant to
  /// each.
  bool would_misread(const PeerRun& run, Topic topic) const {
    return run.stamp.session == run_at_other_rate && (topic == Topic::kCommand || topic == Topic::kView);
  }

  /// It has one run, which hears and is heard on every path, with no probe overdue.
  bool is_sound(MonoTime now) const;
  /// The paths for messages that travel together, which are those of the most pressing.
  PathSet choose_paths(MonoTime now, std::span<const Outgoing> messages);
  LinkHealth measure(MonoTime now) const;
  /// When a measure that is made now could first be wrong, if nothing comes.
  MonoTime measure_lasts(MonoTime now) const;
  void forget_health() { health_until = MonoTime::min(); }
};

}  // namespace framelock
