#pragma once

#include "schedule/as_run.h"
#include "schedule/ledger.h"
#include "show/show.h"

namespace framelock {

/// Turns one production's schedule, as one router sees it, into rows of the as-run log.
class AsRunFollower {
 public:
  struct Scene {
    Id self{};
    const ShowPtr& show;
    const Show* former_show;  ///< It names a camera or output that has just been removed. It may be null.
    const Production& production;
    const schedule::Ledger& ledger;
    bool is_joined = false;
    /// It follows no further, since a row that is wrong would be copied to the other routers.
    FrameNumber confirmed = schedule::kNoTick;
    std::optional<FrameNumber> leaving;  ///< The next frame to go to air, if the router has show time.
    bool do_files_differ = false;        ///< Another of the three routers runs another show file.
  };
  struct Rows {
    std::vector<AsRun> certain;
    /// A notice for each output that this process sees for the first time. It belongs in the log only if the
    /// output's last row there says otherwise.
    std::vector<AsRun> first_sights;
    std::optional<AsRunProgress> progress;  ///< If it has changed.
    bool has_gap = false;                   ///< The schedule may have forgotten cuts that it never saw.
    bool is_first_start = false;  ///< The production has begun from nothing, on a disk that never had it.
  };

  /// What has happened since the last call.
  Rows follow(const Scene& scene);
  /// If that row is from before a wind-back, the notice that says what its output carries as its frame comes
  /// round again.
  static std::optional<AsRun> correction_of(const Scene& scene, const AsRun& row);

 private:
  void add_restart(const Scene& scene, Rows& rows) const;
  void add_reload(const Scene& scene, FrameNumber airing, Rows& rows) const;
  void add_first_sights(const Scene& scene, FrameNumber airing, Rows& rows);
  void add_cuts(const Scene& scene, Rows& rows) const;
  bool has_aired(const Scene& scene, Id id, const Cuts::value_type& cut) const;
  AsRunProgress progress_in(const Scene& scene) const;

  // Of the ledger at the last call, which at first is the one from the router's own disk.
  schedule::Generation generation_{};
  FrameNumber next_ = 0;

  /// The outputs that had left the show file when this router started, and the first tick that its disk
  /// lacked.
  std::set<Id> gone_;
  FrameNumber unsaved_ = 0;

  FrameNumber logged_ = 0;
  ShowPtr show_;  ///< The rows up to `logged_` were made with it.
  std::map<Id, FrameNumber>
      seen_;  ///< Each output's `first_frame`, which is new if it has left and come back.
};

}  // namespace framelock
