// The catalogue's state machine: which version of the show is the newest, and which file it has.
// It is a part of a schedule's state, which only the catalogue's schedule uses. docs/internals/catalogue.md
// explains it.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "catalogue/era.h"
#include "catalogue/file_key.h"
#include "time/rate.h"
#include "wire/id.h"

namespace framelock::catalogue {

/// Stands where a production's id would. No name has it.
inline constexpr Id kId = kReservedId;
inline constexpr std::string_view kName = "catalogue";
/// Nothing on air waits for its ticks, and a new rate for the show leaves them alone.
inline constexpr Rate kRate{20, 1};

/// For those who ask again, as when an answer was lost.
inline constexpr std::size_t kMostOutcomes = 4;
inline constexpr std::size_t kMostObjections = 100;
/// Of files that wait for a second disk.
inline constexpr std::size_t kMostCandidates = 8;

/// A file that takes something away, and the productions that must say that they can do without it.
struct Proposal {
  FileKey file{};
  std::set<Id> asked;
};

/// What became of a file that followed a version.
struct Outcome {
  std::uint64_t follows = 0;
  FileKey file{};
  std::uint64_t version = 0;            ///< The one that settled it.
  std::vector<std::string> objections;  ///< None if it was applied.
};

struct State {
  std::uint64_t version = 0;  ///< Zero until the catalogue has been told of one.
  FileKey file{};
  std::optional<Proposal> proposal;
  FrameNumber made = 0;     ///< The tick of this version.
  FrameNumber changed = 0;  ///< That, or a later era's.
  /// Files that are to follow this version, each with the one router that has it on disk.
  std::map<FileKey, Id> candidates;
  std::vector<Outcome> outcomes;  ///< The latest, oldest first.
  std::map<Id, Era> eras;         ///< The latest of each production that it has started.
  /// Pins::additions of the last version that it was told of, and did not make.
  std::uint64_t resumed_additions = 0;
};

/// A router has the file on disk, and has checked its approval. The second to say so makes the version.
struct Vouch {
  std::uint64_t follows = 0;
  Id router{};
  Proposal proposal;  ///< With nobody to ask, the file comes into force at once.
};

/// Settles the proposal of that version.
struct Decide {
  std::uint64_t version = 0;
  std::vector<std::string> objections;
};

/// A router holds a version that the catalogue has not reached, as when the show has just been founded.
struct Resume {
  std::uint64_t version = 0;
  FileKey file{};
  std::optional<Proposal> proposal;
  std::uint64_t additions = 0;
};

/// Counts only if the production's latest era is still `follows`, so each is recorded once.
struct RecordEra {
  Id production{};
  std::uint64_t follows = 0;
  std::optional<Era> era;  ///< None for a production that has left the show.
};

using Entry = std::variant<Vouch, Decide, Resume, RecordEra>;

void apply(State& state, FrameNumber tick, const Entry& entry);

/// Leaves no more than kMostObjections, of which the last then says how many there were.
void shorten(std::vector<std::string>& objections);

}  // namespace framelock::catalogue
