#pragma once

#include "node/node.h"
#include "tally/mixer_tally.h"
#include "tally/venue_share.h"

namespace framelock {

/// The gateways that follow one production's tally at this router.
class TallyWatchers {
 public:
  TallyWatchers(Node& node, Id production) : node_(node), production_(production) {}

  void on_show();
  void on_request(MonoTime now, Id gateway, const TallyRequest& request);
  void on_mixer_tally(MonoTime now, Id desk, const MixerTally& tally);
  /// Call it only while ticks are being committed on time, since silence is what puts the lamps out.
  void tell(MonoTime now, const ScheduleState& state, FrameNumber committed);

 private:
  struct Watcher {
    Id venue{};
    std::set<Id> showing;  ///< The productions that can show its venue.
    TallyRequest request;
    MonoTime until;
    bool awaits_answer = false;
    std::optional<FrameNumber> changed;  ///< Of the state that `share` was made from.
    MonoTime made;
    Routing share;
  };

  /// A desk that listens to mixers, and its last word of them.
  struct MixerDesk {
    std::vector<Id> inputs;  ///< This production's outputs that they take.
    MixerTally tally;
    MonoTime until = MonoTime::min();
  };

  /// Of every output that goes to a mixer.
  Lamps lamps_at_mixers(MonoTime now) const;
  /// Null unless it has one, whose request stands.
  Watcher* twin_of(MonoTime now, Id gateway);

  Node& node_;
  Id production_;
  std::map<Id, Watcher> watchers_;  ///< Every gateway that the show file lets ask.
  std::map<Id, MixerDesk> mixer_desks_;
  Lamps at_mixers_;  ///< As the watchers' shares have them.
};

}  // namespace framelock
