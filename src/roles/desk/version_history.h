// What a desk keeps of the versions that it has run, so that they can be fetched.
#pragma once

#include "node/records.h"
#include "show/changes/version.h"

namespace framelock {

inline constexpr std::size_t kMostEarlierFiles = 100;
inline constexpr std::size_t kMostEarlierRevisions = 1000;

std::uint64_t first_version_with_plant(const ShowFile& file);

/// Keeps whatever `next` replaces: the plant's file without its stills, or teams' productions.
void keep_history(Records& records, const Version& before, const Version& next);

/// The one that had the plant's file of that version. Empty if this desk never ran it, or has dropped it.
std::optional<Version> earlier_version(const Records& records, std::uint64_t number);
std::optional<ListedProduction> earlier_revision(const Records& records, const std::string& production,
                                                 std::uint64_t revision);

}  // namespace framelock
