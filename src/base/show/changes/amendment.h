// A team's change to its own productions, made into a file. docs/internals/catalogue.md explains it.
#pragma once

#include "show/changes/version.h"
#include "show/input_error.h"
#include "show/roster.h"

namespace framelock {

inline constexpr std::size_t kMaxSettingsBytes = 16 << 10;
inline constexpr std::size_t kMaxCrewTokens = 64;
inline constexpr std::size_t kMaxCrewNameBytes = 32;
/// For each team: those that have not ended, and those that are still listed after they have.
inline constexpr int kMaxOpenProductions = 100;
inline constexpr std::size_t kMaxEndedProductions = 100;

class OverQuota : public InputError {
 public:
  using InputError::InputError;
};

struct Amendment {
  ShowFile file;  ///< Each team that its approval names has yet to sign it.
  ShowPtr to;
  std::set<Id> losers;  ///< The productions that it takes something from, and that go on running.
};

/// `from` is the show of `in_force`, and each of `changed` has the next version as its revision. Throws an
/// InputError, which names no production of another team, if a team may not do that.
Amendment amend(const Version& in_force, const Show& from, const ListedProductions& changed);

/// Why the file may not follow that version, in what it does to teams' productions. A file that teams have
/// signed must be just what `amend` makes. The plant's may only drop the productions of a team that it drops.
std::optional<std::string> why_not_teams_will(const Version& in_force, const ShowFile& file);

}  // namespace framelock
