// One router's part in bringing a production's schedule to each new version of the show.
#pragma once

#include "catalogue/messages.h"
#include "node/node.h"
#include "router/cut_list.h"
#include "schedule/member.h"

namespace framelock {

class Adopter {
 public:
  /// A version is adopted once two routers run it. They wait this long for others that need it by its frame,
  /// counted from when it was last on its way to one of those.
  static constexpr Duration kWaitForThird = 3s;

  Adopter(Node& node, const schedule::Member& member, Id production)
      : node_(node), member_(member), id_(production) {}

  void on_show(MonoTime now);
  /// Call it after each poll of the member.
  void follow(std::optional<ScheduleState> before_adoption);

  /// Adds the entry that the state lacks, if any. `leaving` is the first frame that has yet to leave.
  void offer(MonoTime now, Duration lead, FrameNumber leaving, FrameNumber tick, CommandBatch& batch);
  /// Holds the batch's commands to one version, and names that.
  void judge(CommandBatch& batch) const;
  /// Empty until two disks have the review of the state's version.
  std::optional<Adopted> adopted() const;
  /// Whether it waits for a version that is on its way, to this router or to a node that must have it.
  bool is_held_up(MonoTime now) const;

  /// An output's cuts for the frames from `first` up to `end`, each with the settings by which it is made.
  std::vector<Cut> cuts_of(Id id, const OutputState& output, FrameNumber first, FrameNumber end) const;

 private:
  const Adoption& adoption() const { return member_.state().adoption; }
  std::vector<Id> awaited_peers(MonoTime now) const;
  bool is_ready(MonoTime now, Id peer) const;
  bool are_peers_ready(MonoTime now);
  const Show* show_numbered(std::uint64_t version) const;
  const Show* show_with(std::uint64_t file) const;
  FrameNumber frame_of_version() const;
  void chill_new_sources(FrameNumber frame, JudgedCommand& judged) const;
  void choose_settings(Id output, FrameNumber frame, Cut& cut) const;

  Node& node_;
  const schedule::Member& member_;
  Id id_;
  std::vector<ShowPtr> shows_;  ///< The node's, and before it those that the state may still name.
  /// The last state under the node's version, if the other two routers have adopted a later one.
  std::optional<ScheduleState> overtaken_;
  MonoTime behind_since_;                    ///< When it got the first of the versions that the state lacks.
  MonoTime held_up_at_ = MonoTime::min();    ///< When one was last on its way to a peer that it awaits.
  FrameNumber offered_ = schedule::kNoTick;  ///< The last tick in which it put an entry.
  std::uint64_t offered_version_ = 0;        ///< Of its last Adopt.
  FrameNumber offered_frame_ = 0;            ///< Likewise.
  bool has_objected_ = false;                ///< In that.
};

}  // namespace framelock
