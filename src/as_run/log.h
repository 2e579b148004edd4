#pragma once

#include "as_run/copier.h"
#include "as_run/doubts.h"
#include "as_run/follower.h"
#include "as_run/leftovers.h"
#include "as_run/volume_list.h"
#include "as_run/waiting_rows.h"
#include "as_run/wording.h"
#include "show/seats.h"

namespace framelock {

/// A router's as-run log, of all its productions. It is too long to be part of a schedule's state, which is
/// sent whole to a router that rejoins. It lives on disk: memory has only what is on its way there.
class AsRunLog {
 public:
  AsRunLog(Node& node, Records& records, AsRunDisk& disk);

  void on_show();
  /// Adds what has happened up to `confirmed`, which is negative unless the router is in a generation. Call
  /// it before the schedule's save of that turn is begun.
  void follow(MonoTime now, const Production& production, const schedule::Ledger& ledger,
              FrameNumber confirmed);
  /// What the schedule must be told, of the newest file and of earlier rows.
  std::map<Id, SoundRules> sounds_of(const Production& production, const ScheduleState& state) const {
    return wording_.sounds_of(production, state.log);
  }
  bool follows_another_log(Id production) const { return followed_.at(production).follows_another_log; }
  /// Whether the rows of what is acknowledged now are sure to be kept.
  bool has_room(MonoTime now) const { return waiting_.has_room(now); }
  /// `ended` is as in LogIndex::unleased, or empty while the router holds the lease.
  void note_lease(const std::string& production, std::optional<ShowTime> ended);
  /// Takes Topic::kAsRun. False if it makes no sense.
  bool on_message(MonoTime now, const Message& message);
  /// Call it in each turn, after `follow`.
  MonoTime poll(MonoTime now);
  /// The router stops in good order.
  void close();
  /// Whether it follows that production, and has every row that its peers, or any router that answers, have.
  bool has_whole_log(Id production) const;
  /// Likewise for the productions that have left the show, at one of the catalogue's routers.
  bool has_past_logs() const;
  void add_status(Status& status) const;

 private:
  struct Followed {
    LogFollower follower;
    bool is_joined = false;
    bool follows_another_log = false;
    schedule::Point stopped_at;  ///< Of the last ledger that it has seen outside a generation.
    /// While there is no room: the commands that had cuts to come when the room ran out.
    std::optional<std::set<CommandId>> owed;
  };

  /// On disk, or on their way there.
  Holdings holdings() const;
  bool has(const AsRun& row) const;
  /// Of the volumes that are meant, whether it has all that is to be had.
  bool has_all_from(const Routers& keepers, const std::function<bool(const Volume&)>& is_meant) const;
  const Followed* followed(const std::string& production) const;
  std::uint64_t edition() const;
  void join(const Production& production, const schedule::Ledger& ledger);
  void note_stopped(const Production& production, const schedule::Ledger& ledger);

  // log_upkeep.cpp
  void look_at_disk();
  void learn_from(const LogIndex& index);
  void review();
  void review_eras(const Production& production, const VolumeHead& own);
  void review_wind_backs(VolumeId own);
  void log_leftovers();
  std::map<VolumeId, bool> left_volumes() const;
  void end_left_volumes();
  std::vector<Wanted> wanted(const Holdings& own) const;
  bool is_whole(const std::string& production, const Holdings& own, std::span<const Wanted> wanted) const;
  void expire(MonoTime now);

  // log_answers.cpp
  void answer(MonoTime now, Id asker, std::uint64_t number, const AsRunQuestion& question);
  bool awaits_upgrade() const;
  LogIndex index_for(Id asker, const AsRunSearch& search) const;

  Node& node_;
  AsRunDisk& disk_;
  Wording wording_;
  WaitingRows waiting_;
  VolumeList volumes_;
  Leftovers leftovers_;
  RowDoubts doubts_;
  LogPeers peers_{node_};
  Copier copier_{node_, disk_, peers_};
  std::map<Id, Followed> followed_;  ///< By production.
  ShowPtr show_;
  std::set<std::string> unstarted_;              ///< As in LogIndex.
  std::map<std::string, ShowTime> unleased_;     ///< Likewise.
  std::shared_ptr<const DiskHoldings> on_disk_;  ///< As last looked at.
  std::uint64_t first_edition_;
  bool may_lack_rows_ = true;  ///< Something has changed since it last found none to copy.
  std::optional<ShowTime> time_;
  MonoTime next_review_ = MonoTime::min();
  std::optional<MonoTime> next_expiry_;
};

}  // namespace framelock
