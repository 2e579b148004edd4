// Decides when one production's outputs go to their fallbacks. A replica that repeats asks the other two
// routers when each last had the picture. They pass on each other's answers, so that a replica which is cut
// off from both the venue and its fellow replica still hears that the picture is there. Where others carry,
// each voter takes what they tell it for its own sightings.
#pragma once

#include <functional>
#include <set>

#include "router/router_plan.h"
#include "schedule/machine.h"

namespace framelock {

/// A router that has not been heard of for this long is not a live replica.
inline constexpr Duration kReplicaSilence = 1s;
/// Venues may start after the routers, so a source that has had no picture yet is given at least this long.
inline constexpr Duration kStartUpGrace = 10s;

/// What one router has seen.
struct Sightings {
  FrameNumber at = 0;  ///< The frame that was leaving.
  std::set<Id> asks;   ///< The outputs that it is repeating.
  /// For each output that any router asks about, the last frame of each level that it had.
  std::map<Id, std::vector<FrameNumber>> last_had;
  std::uint32_t stills = 0;  ///< A hash of its pictures of the production's stills, or 0.
};

/// Topic::kSightings. The newest that the sender has of each member.
struct SightingsMessage {
  Id production{};
  std::vector<Sightings> members;
};

/// Whether that voter sees what becomes of the output's frames.
bool watches(const Production& production, const Output& output, Id voter);

class FallbackWatch {
 public:
  /// What it is told of the world.
  struct Scene {
    const Show& show;
    const Production& production;
    const ScheduleState& state;
    FrameNumber first = 0;  ///< Of the schedule's generation.
    FrameNumber committed = 0;
    FrameNumber leaving = 0;
    /// Whether a camera, sound or still would have a signal for the output, as far as this router knows.
    std::function<bool(const Output&, Id source)> is_usable;
    /// Whether its venue is holding a camera back, so that a cut to it would have to wait for new frames.
    std::function<bool(Id source)> is_shed;
    /// Whether the frame that is leaving has come whole, of a source that is `on_trial`.
    std::function<bool(Id source)> is_arriving;
    /// For each carrier that has lately told this router what it has seen, the frame that was then leaving.
    std::map<Id, FrameNumber> carriers_heard;
  };

  explicit FallbackWatch(int member) : member_(member) {}

  /// What this router did with a frame of one of the production's outputs.
  void note(const SendOutcome& outcome, const ScheduleState& state);
  /// The same for one of its sound levels.
  void note_sound(const OutputFlow& flow, const SendOutcome& outcome, const ScheduleState& state);
  /// Sightings that are dated after `horizon` come from a wrong clock.
  void hear(FrameNumber horizon, const SightingsMessage& message);
  /// Brings this router's own sightings up to date. Returns what to tell its peers, if anything.
  std::optional<SightingsMessage> tell(const Scene& scene, std::uint32_t stills);
  /// The fallbacks to submit now. They lack only their ids.
  std::vector<Command> decide(const Scene& scene);

  /// Outputs that should have fallen back at the last decision, but had nothing usable to go to.
  const std::set<Id>& stranded() const { return stranded_; }
  /// For those outputs, each fallback that was tried in vain, and when. Its frames should be put together
  /// though it is off air, to see when it recovers.
  std::map<Id, std::map<Id, FrameNumber>> on_trial() const;
  const Sightings& sightings_of(int member) const { return members_.at(member); }

 private:
  /// One level of one output, at this router.
  struct Signal {
    /// `cut` is null if the frame had none that was committed.
    void note(FrameNumber frame, const Switch* cut, std::size_t level, bool is_missing);

    Id source{};
    FrameNumber repeats = 0;  ///< In a row, for want of this source.
    bool has_shown = false;   ///< This source, since it was taken.
    FrameNumber last_had = 0;
    FrameNumber last_lacked = 0;   ///< Several carriers may tell of one frame.
    FrameNumber last_had_any = 0;  ///< Of a shuffle's sounds. The others go by the level's own.
  };
  /// The dates of an unbroken run of this router's questions that a peer has answered.
  struct AnswerRun {
    FrameNumber first = 0;
    FrameNumber latest = 0;
  };
  /// How long all the replicas have gone without anything on a level.
  struct Lack {
    FrameNumber last_had = 0;
    FrameNumber frames = 0;
  };
  struct Watched {
    std::vector<Signal> levels;
    std::optional<AnswerRun> answered;
    FrameNumber proposed_for = -1;  ///< The cut that its last fallback named.
    FrameNumber proposal_lapses = 0;
    /// Sources that gave nothing when they were tried, though they seemed usable, and when.
    std::map<Id, FrameNumber> hollow;
  };
  /// The frames that were captured while this router made none.
  struct Standstill {
    FrameNumber first = 0;
    FrameNumber last = 0;
  };

  bool is_fresh(const Scene& scene, int member) const;
  void note_answers(const Scene& scene, Id output, Watched& watched) const;
  std::optional<Lack> lack_of(const Scene& scene, const Output& output, const Watched& watched,
                              Level level) const;
  void note_standstill(const Scene& scene);
  FrameNumber own_fault(const Scene& scene, const Signal& signal) const;
  /// An operator has taken its dead source back, and that has yet to give a picture.
  static bool is_left_dead(const Scene& scene, const Output& output, const Watched& watched, Level level);
  Id choose(const Scene& scene, const Output& output, Level level, const std::vector<Id>& sources, Id dead,
            bool goes_on);
  bool is_dead(const Scene& scene, const Output& output, const Watched& watched, Level level) const;
  void choose_sounds(const Scene& scene, const Output& output, const Switch& cut, Sources& sources) const;
  void choose_spares(const Scene& scene, const Output& output, const Switch& cut, Sources& sources);

  int member_;
  std::map<Id, Watched> outputs_;
  std::vector<Sightings> members_ = std::vector<Sightings>(3);
  Sightings echo_;  ///< The newest of its own that a peer has sent back, and so has heard.
  FrameNumber next_routine_ = 0;
  FrameNumber last_running_ = 0;  ///< The frame that was leaving when it last had the schedule.
  Standstill standstill_;         ///< The latest.
  std::set<Id> stranded_;
};

}  // namespace framelock
