// Decides what goes when paths are short: which flows are sent, on which paths, and with how much parity.
// docs/internals/congestion.md has the rules, and an example.
#pragma once

#include <limits>
#include <span>

#include "media/route.h"
#include "media/subscription.h"

namespace framelock {

inline constexpr double kUnlimited = std::numeric_limits<double>::infinity();

/// One number for each Path.
using ByPath = std::array<double, kMaxPaths + 1>;

/// What one path takes, in Mbit/s.
struct Room {
  double most = kUnlimited;  ///< Only bare copies of what is on air may fill it so far.
  double easy = kUnlimited;  ///< This leaves some for resends, and lets a queue drain.
  double tried = 0;          ///< To see whether it has widened, it is filled so far with more parity.
};
using PathRooms = std::array<Room, kMaxPaths + 1>;

struct Rooms {
  PathRooms own;                 ///< The sender's own lines, which all hubs share.
  std::map<Id, PathRooms> hubs;  ///< A hub that is left out has no limits of its own.
};

/// What one flow needs on its way to one hub. It is counted in the rows of a frame, as in Shape.
struct PathClaim {
  Id hub{};
  Rank rank;
  Paths paths;          ///< Those that bring it in time.
  double row_mbps = 0;  ///< Of one row in every frame.
  int bare_rows = 0;    ///< The data, and hardly any parity.
  int lean_rows = 0;    ///< Enough for the usual loss.
  ByPath whole_rows{};  ///< At index n: what each of n paths carries, with all the spare protection.
  int most_rows = 0;    ///< That the code has.
};

struct PathGrant {
  ByPath rows{};
  bool is_whole = false;  ///< They are the claim's `whole_rows`, for the paths that have any.

  bool is_shed() const { return rows == ByPath{}; }
  bool operator==(const PathGrant&) const = default;
};

/// Gives one grant for each of the `claims`, which are in order of rank. It goes down the ranks of what is on
/// air three times: for bare copies, for parity (a row to each in turn), and for spare protection. Then it
/// does the same for each lower priority. Once a hub has had a claim shed, all its later ones are shed too.
/// Its very first rank is never shed, if that is on air. Last, it fills the paths that are being tried.
std::vector<PathGrant> walk_ladder(std::span<const PathClaim> claims, const Rooms& rooms);

}  // namespace framelock
