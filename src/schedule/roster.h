#pragma once

#include <array>
#include <compare>
#include <cstdint>

namespace framelock::schedule {

/// A production is held by three routers, its members. Each has a place, numbered from 0.
inline constexpr int kMembers = 3;

template <class T>
using PerMember = std::array<T, kMembers>;

constexpr std::array<int, 2> peers_of(int member) {
  return {(member + 1) % kMembers, (member + 2) % kMembers};
}
constexpr int third_of(int one, int other) { return kMembers - one - other; }

/// Names the lock on a store, which one process holds at a time. So of two lives with the same, one has
/// ended.
using LockId = std::uint32_t;
/// Every report carries six.
inline constexpr LockId kLockIds = 1 << 24;

/// One life of one router. A later life compares higher.
struct Incarnation {
  std::uint64_t number = 0;  ///< At least its host's time in seconds, so that it outranks a backup's future.
  /// Its store's LockId, and then 32 random bits, since a router on an old disk may pick a used number.
  std::uint64_t tag = 0;
  std::uint64_t freezes = 0;

  LockId lock() const { return static_cast<LockId>(tag >> 32); }
  auto operator<=>(const Incarnation&) const = default;
};

/// The newest incarnation known for each member.
using Roster = PerMember<Incarnation>;

/// The roster of the cold start that began it. The default value means that there has been none.
using Generation = Roster;

/// Drawn at a production's first start, and inherited by every later generation. It tells one show's disks
/// from those of another, such as a rehearsal's, whose rosters and generations count from elsewhere.
using Origin = std::uint32_t;
inline constexpr Origin kNoOrigin = 0;
/// Three routers migrate their stores apart, and must come to the same one.
inline constexpr Origin kOriginOfOlderFormats = 1;

/// What has become of a production's schedule on one disk, since its router last joined and saved.
/// The numbers are on disk.
enum class Custody : std::uint8_t {
  kKept = 0,         ///< Nothing. A new disk has this too.
  kLost = 1,         ///< There may have been one that this disk cannot give.
  kElsewhere = 2,    ///< The router has run a show file that gave the production to other routers or stores.
  kRemoved = 3,      ///< The router has run a show file without the production.
  kSuccessor = 4,    ///< The production came in the same file that removed another, which had work on it.
  kLevelsMoved = 5,  ///< It is kept, but the show file has removed or reordered levels under a breakaway.
  kPutBack = 6,      ///< It was removed, and has come back in place of a successor that never started.
};

}  // namespace framelock::schedule
