#pragma once

#include "router/usher.h"
#include "schedule/testimony.h"

namespace framelock {

/// Asks the show's desks how far a production's answers go: all the while that its schedule is stopped, and
/// once when a desk comes into reach.
class Witnesses {
 public:
  Witnesses(Node& node, const schedule::Member& member, const Usher& usher, Id production)
      : node_(node), member_(member), usher_(usher), id_(production) {}

  void on_show(MonoTime now);
  void hear(MonoTime now, Id from, const schedule::Testimony& testimony);
  /// Returns the desks that have just been found to have answers which the running schedule lacks, unless an
  /// order knowingly gave those up.
  std::vector<Id> poll(MonoTime now);

  /// It lasts until the next call of `hear` or `on_show`.
  schedule::DesksWord word(MonoTime now) const;
  /// Those that have not spoken since the schedule last ran.
  std::vector<Id> silent(MonoTime now) const;
  /// Those that have, and can vouch for nothing.
  std::vector<Id> without_note(MonoTime now) const;
  /// Of those that have spoken: kRunning if any says so, or else kUnknown if any has yet to find out.
  schedule::Sighting sighting(MonoTime now) const;

 private:
  struct Note {
    schedule::Milestone milestone;
    MonoTime known_since;  ///< When the desk first named it.
    std::uint64_t known_in_era = 0;
  };
  struct Desk {
    MonoTime listed_since;
    Seating seating;
    Note answered;
    Note replaced;  ///< As in Testimony.
    bool has_note = false;
    schedule::Sighting sighting = schedule::Sighting::kUnknown;
    MonoTime asked_at = MonoTime::min();  ///< Of the last inquiry that it has answered.
    MonoTime in_reach_since = kNever;
  };

  bool is_stopped(MonoTime now) const;
  /// The schedule is stopped, and the show has a later version, which may name more desks.
  bool lacks_a_version(MonoTime now) const;
  bool has_spoken(MonoTime now, const Desk& desk) const;
  bool is_given_up(MonoTime now, const Desk& desk, const Note& note) const;
  void list_answered();

  Node& node_;
  const schedule::Member& member_;
  const Usher& usher_;
  Id id_;
  MonoTime lacks_version_since_ = kNever;
  MonoTime stopped_since_ = kNever;
  MonoTime ask_at_ = MonoTime::min();
  std::map<Id, Desk> desks_;
  std::vector<schedule::Milestone> answered_;
};

}  // namespace framelock
