// What routers know of the log's volumes, and tell each other and the desks. All of it only ever grows, so
// two accounts of a volume merge into one that is true, in whatever order they come.
#pragma once

#include "as_run/holdings.h"
#include "show/show.h"

namespace framelock {

struct Volume {
  VolumeHead head;
  std::string production;
  std::array<Id, 3> routers{};  ///< As of `head.until`.
  /// Its last row is known, since another generation has followed it with no order, or two routers have left
  /// it with their own disks.
  bool has_ended = false;
  /// Of a root. Too few routers have yet to be asked for the production to have an earlier log on those
  /// alone.
  bool is_past_known = false;
  bool is_inherited = false;  ///< As in HeldRows.
  RowNumber expired = 0;      ///< Rows up to this one were deleted for their age long ago.
  /// All its routers were out of it by then, though they may not know how far it had come.
  std::optional<ShowTime> over_by;
  /// The later deletions: from when the rows were too old, and the last of them. One that a wrong clock made
  /// too soon is a loss until then.
  std::map<ShowTime, RowNumber> expiries;
  std::uint64_t commands = 0;  ///< The most that any router's schedule has had in it, as in ScheduleState.
  /// `least_era` of the last catalogue under which it ran, if that is not the one that recorded its era.
  std::uint64_t outlasted = 0;
  /// Its production left the show then, and its routers did not, so its log is still owed.
  std::optional<ShowTime> removed_at;

  /// No schedule has told of it, and only its rows have been seen. Those of older releases are all like that.
  bool is_only_found() const { return head.root == VolumeId{}; }
  ShowTime last_heard_of() const { return std::max(head.until, head.last_row); }
  /// The rows that should be in the log, and are not among `held`.
  RowRuns gaps(const RowRuns& held, ShowTime now) const;
  /// Rows up to this one have been deleted, and are too old by now.
  RowNumber expired_by(ShowTime now) const;
  void note_expiry(ShowTime due, RowNumber last);
  /// One show has just followed the other.
  void note_removal(const Show& before, const Show& after, ShowTime now);
  /// Whether no other volume can have come between the two.
  bool may_follow(const Volume& earlier) const;
  void merge(const Volume& other);
  bool operator==(const Volume&) const = default;
};

using Volumes = std::map<VolumeId, Volume>;

/// All that a router says of its log.
struct LogIndex {
  Volumes volumes;
  Holdings holdings;
  /// The volumes of its own that it is out of, and that are not known to have ended. With each, whether this
  /// disk took part in it.
  std::map<VolumeId, bool> left;
  /// The productions that it has seen come into the show, and that have yet to start.
  std::set<std::string> unstarted;
  std::map<std::string, std::uint64_t> eras;  ///< By production, the latest order that it has heard of.
  /// The productions for which it has a seat and no right to answer, with when it last had that. Since then,
  /// other routers may have been logging them.
  std::map<std::string, ShowTime> unleased;
};

/// The volume's rows before this time are too old to be kept.
ShowTime kept_from(const Show& show, const Volume& volume, ShowTime now);

/// By production, the one that was last heard of.
std::map<std::string, const Volume*> newest_volumes(const Volumes& volumes);

/// Whether its production has left the show, though one of that name may have been added since.
bool is_past(const Show& show, const Volume& volume);

/// The productions whose logs that router keeps: those that it holds or is to hold. The log of one that has
/// left the show is kept by its last routers, and by the catalogue's, with which it moves.
std::set<std::string> kept_by(const Show& show, const Volumes& volumes, Id router);
/// Whether it keeps this volume of such a log. The catalogue's routers keep only those that are past.
bool keeps(const Show& show, const Volume& volume, Id router);

/// Whether the routers that are not among `heard` could have a log of that production that these know nothing
/// of.
bool could_hide_a_log(const Show& show, const Production& production, const std::set<Id>& heard);

}  // namespace framelock
