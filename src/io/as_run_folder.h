#pragma once

#include "as_run/disk.h"
#include "io/as_run_day.h"

namespace framelock {

/// A router's as-run log: a file for each day, so that an old day is simply deleted, and damage costs one
/// day. Every failure is an exception. A corrupt file is first set aside, with ".corrupt" added to its name.
/// One that cannot be read for long gets ".unreadable", and its rows are taken back if that passes.
class AsRunFolder {
 public:
  explicit AsRunFolder(std::filesystem::path path);

  const std::filesystem::path& path() const { return path_; }
  /// Opens each day that it has not opened yet, and so learns what it has.
  void survey();
  /// Finds the days whose files are lost (io/kept_file.h), and learns what is left of them.
  void look_for_losses();
  /// Of the days that it has opened.
  DiskHoldings holdings() const;
  /// It changes whenever they may have.
  std::uint64_t changes() const { return changes_; }

  // As in AsRunDisk.
  void add(std::vector<AsRun> entries);
  AsRunPage read(const AsRunQuery& query);
  std::vector<AsRun> read_range(const RowRange& range);
  void refile(VolumeId volume, const WindBack& wind_back, VolumeId previous = {});
  void mark_inherited(ShowTime day);
  Holdings expire_a_day(ShowTime before, Inherited inherited, const std::set<ShowTime>& spared = {});

  /// Checks one hour at each call, from the newest back and then round again. Damage that nobody reads would
  /// otherwise last until the other routers' copies were gone too.
  void scrub();

 private:
  std::filesystem::path file_of(ShowTime day) const;
  /// An empty file that marks the day as inherited. It outlasts damage to the day's own.
  std::filesystem::path mark_of(ShowTime day) const { return file_of(day).replace_extension("inherited"); }
  void note(ShowTime day, Holdings held);
  void drop(ShowTime day);
  void close(ShowTime day);
  bool is_lost(ShowTime day);
  void mend_names();
  void note_failure(ShowTime day);
  void take_back(const std::filesystem::path& file);
  void use(ShowTime day, const std::function<void(AsRunDay&)>& work);
  /// For work that a request shapes. Its failure may be the request's fault, so it does not count as damage
  /// unless a check of the whole day fails too.
  void consult(ShowTime day, const std::function<void(AsRunDay&)>& work);

  std::filesystem::path path_;
  std::map<ShowTime, std::optional<Holdings>> days_;  ///< Empty until it has been opened.
  /// The newest day stays open, since closing a file that has been written costs syncs. So does one other.
  std::map<ShowTime, AsRunDay> open_;
  std::map<ShowTime, KeptFile> closed_;
  bool are_names_mended_ = false;
  std::map<ShowTime, std::chrono::steady_clock::time_point> unreadable_since_;  ///< By day.
  ShowTime scrubbed_ = kEndOfTime;
  std::uint64_t losses_ = 0;
  std::uint64_t changes_ = 0;
};

}  // namespace framelock
