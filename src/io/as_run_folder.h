#pragma once

#include <atomic>

#include "io/as_run_day.h"

namespace framelock {

/// A router's as-run log: a file for each day, so that an old day is simply deleted, and damage costs one
/// day. Every failure is an exception. A corrupt file is first set aside, with ".corrupt" added to its name.
class AsRunFolder {
 public:
  explicit AsRunFolder(std::filesystem::path path);

  const std::filesystem::path& path() const { return path_; }
  // As in AsRunDisk.
  void add(std::vector<AsRun> entries);
  AsRunPage read(const AsRunQuery& query);
  HourSummaries summarize(ShowTime until);
  void mark_inherited(ShowTime day);
  void expire_a_day(ShowTime before, Inherited inherited);
  /// Any thread may call it.
  std::uint64_t days_lost() const { return days_lost_; }

  /// Checks one hour at each call, from the newest back and then round again. Damage that nobody reads would
  /// otherwise last until the other routers' copies were gone too.
  void scrub();

 private:
  std::filesystem::path file_of(ShowTime day) const;
  /// An empty file that marks the day as inherited. It outlasts damage to the day's own.
  std::filesystem::path mark_of(ShowTime day) const { return file_of(day).replace_extension("inherited"); }
  void use(ShowTime day, const std::function<void(AsRunDay&)>& work);
  /// For work that a request shapes. Its failure may be the request's fault, so it does not count as damage
  /// unless a check of the whole day fails too.
  void consult(ShowTime day, const std::function<void(AsRunDay&)>& work);

  std::filesystem::path path_;
  std::set<ShowTime> days_;
  /// The newest day stays open, since closing a file that has been written costs syncs. So does one other.
  std::map<ShowTime, AsRunDay> open_;
  ShowTime scrubbed_ = kEndOfTime;
  std::atomic<std::uint64_t> days_lost_ = 0;
};

}  // namespace framelock
