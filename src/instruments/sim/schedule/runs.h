// Seeded runs of a production's three members: the production code, with its state machine and its codec.
// Each throws a Violation if an invariant fails.
#pragma once

#include "sim/schedule/cluster.h"

namespace framelock::schedule::sim {

/// What runs reached, and the worst timings of the matches among them.
struct RunCounts {
  std::uint64_t answers = 0;
  std::uint64_t joins = 0;
  std::uint64_t freezes = 0;
  std::uint64_t ledgers_loaded = 0;
  std::uint64_t starts_on_two = 0;
  std::uint64_t moves = 0;  ///< Of a seat to another router.
  std::uint64_t forks = 0;  ///< Runs in which two routers started on a rollback that they could not see.
  std::uint64_t leased_frames = 0;  ///< Played before their tick was committed.
  std::uint64_t quick_cuts = 0;
  Duration least_slack =
      Duration::max();        ///< From committing a tick to its frame being due, at a healthy router.
  Duration longest_return{};  ///< From the end of a fault until its router votes again.
  Duration latest_answer{};   ///< After the answer's tick was due.

  static RunCounts of(const Cluster& cluster);
  void add(const RunCounts& other);
};

/// Anything may happen in any order: any message may arrive at any later time, or again, at any process of
/// the member that it is for. Checks safety throughout, and progress once the faults stop.
RunCounts run_storm(std::uint64_t seed);

/// A storm on five routers, whose seats move and are taken by spares. It starts by an era.
RunCounts run_moves(std::uint64_t seed);

/// Seats move there and back between power cuts, after which some of five routers start on old snapshots. The
/// desk remembers its answers, so none may be lost.
RunCounts run_snapshots(std::uint64_t seed);

/// Orders of events that are too rare to draw.
RunCounts run_story(std::uint64_t seed);

/// Real delays, bursts of switches and one fault, which must cost no frame and delay no answer.
RunCounts run_match(std::uint64_t seed);

/// A match in which one router closes its slots at other times, as by another clock, delay or slack. That
/// must also put off no command.
RunCounts run_odd_match(std::uint64_t seed);
/// A match in which the lead rises, and each router learns of that at another time.
RunCounts run_rising_lead(std::uint64_t seed);

/// Messages about leases are lost, late or copied, receivers restart, and no one has a clock. No frame that
/// is played may differ from what is decided in the end.
RunCounts run_lease_storm(std::uint64_t seed);

}  // namespace framelock::schedule::sim
