// Whether a log is whole, which it is if no number is missing and the last is known.
#pragma once

#include "as_run/volume.h"

namespace framelock {

/// From the first time, up to the second.
struct TimeSpan {
  ShowTime from;
  ShowTime until;

  bool meets(const TimeSpan& other) const {
    return std::max(from, other.from) < std::min(until, other.until);
  }
};

/// The times of which rows may be missing from `held`, as far as this one of `volumes` shows. Each of
/// `accounts` is one router's own, and may show that a row which is missing is a late one.
std::vector<TimeSpan> unsure_times(const Volumes& volumes, const Volume& volume, const RowRuns& held,
                                   std::span<const VolumeHead> accounts, ShowTime now);

/// When a volume that has not been seen to end must have ended.
ShowTime latest_end(const Volumes& volumes, const Volume& volume);

using IndexByRouter = std::map<Id, LogIndex>;

Volumes merge_volumes(const IndexByRouter& answers);

/// Whether a search could find rows of that production.
bool is_sought(const AsRunSearch& search, const std::string& production);

/// What a desk knows without asking the routers.
struct DeskKnowledge {
  Volumes seen;                                ///< In use.
  std::map<VolumeId, std::uint64_t> answered;  ///< As Volume::commands, at its last answer.
  std::map<std::string, std::uint64_t> eras;   ///< As in LogIndex.
};

/// The productions of which rows that match may be missing, in an answer that was asked for at that time.
std::vector<std::string> doubted_productions(const Show& show, const AsRunQuery& query, ShowTime asked,
                                             const IndexByRouter& answers, const DeskKnowledge& desk);

}  // namespace framelock
