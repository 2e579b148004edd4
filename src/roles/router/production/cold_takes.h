// Takes of cold cameras that wait outside the schedule while the replicas fetch their backlogs, so that each
// can land on frames that are in hand. docs/switching.md tells the story.
#pragma once

#include <boost/circular_buffer.hpp>

#include "node/node.h"
#include "router/carrier/messages.h"
#include "schedule/member.h"

namespace framelock {

/// What one replica has of all the sources that a take names: the frames from `first` until `end`.
struct InHand {
  FrameNumber first = 0;
  FrameNumber end = 0;
  bool is_flowing = false;  ///< It has grown in answer to this take, so the rest are following.

  bool operator==(const InHand&) const = default;
};

/// Topic::kInHand: each take for which the sender has asked venues. It is sent at each change.
struct InHandMessage {
  Id production{};
  std::map<CommandKey, InHand> takes;
};

/// Follows one take's sources at a replica, from when it asked for them.
class AwaitedSources {
 public:
  AwaitedSources(Node& node, MonoTime now, const Production& production, const std::vector<Id>& sources);

  std::vector<Id> sources() const;
  /// From `first` on. `before` is the last answer, if there was one.
  InHand in_hand(const CameraOutlook& outlook, FrameNumber first, const InHand* before) const;

 private:
  ShowTime began_;
  std::map<Id, Duration> quickest_ways_;  ///< By source, to or from its venue.
};

/// The last frame of a take's range that is also within the usual patience of its first.
FrameNumber last_prompt_frame(const Command& take, Rate rate);

class ColdTakes {
 public:
  /// More than this at once is a burst. Its takes will queue, and their backlogs would load paths and routers
  /// just when those are fullest.
  static constexpr std::size_t kMostWaiting = 8;
  /// So are more than this within kBurstSpan. Busy operators would reach a lower count by chance.
  static constexpr std::size_t kMostTakes = 12;
  static constexpr Duration kBurstSpan = 375ms;

  ColdTakes(Node& node, const CameraOutlook& outlook, const schedule::Member& member)
      : node_(node), outlook_(outlook), member_(member) {}

  void on_show(const Production& production);

  void note_take(MonoTime now, bool is_in_burst_at_desk) {
    arrivals_.push_back(now);
    if (is_in_burst_at_desk) burst_until_ = now + kBurstSpan;
    if (arrivals_.full()) burst_until_ = std::max(burst_until_, arrivals_.front() + kBurstSpan);
  }
  bool is_burst(MonoTime now) const { return now < burst_until_; }
  bool has_room_for(MonoTime now, const CommandKey& key) const {
    return !is_burst(now) && waits_.size() < kMostWaiting && !waits_.contains(key);
  }
  /// Starts a wait if a backlog would bring this take forward, and returns whether it has. `changes` are
  /// those that it is expected to make. It may have needed none `warm_for` a time, behind the take that has
  /// now cut its camera away. Frames came meanwhile, as if it had asked for them.
  bool consider(MonoTime now, const Production& production, const CommandKey& key,
                const JudgedCommand& judged, const Changes& changes, Duration spread, Duration warm_for);
  void end(const CommandKey& key) { waits_.erase(key); }
  /// The first frame of the take's backlog, if it has one.
  std::optional<FrameNumber> backlog_of(const CommandKey& key) const;
  /// What the take's backlog is fetched for, or null if it has none.
  const Changes* changes_fetched_for(const CommandKey& key) const;

  /// Lowers `judged.cold` to the first frame that can be promised in `tick`. A take of a preview may find
  /// other cameras there by then, so for that it lowers only `judged.sooner`, of those that were fetched.
  void promise(const CommandKey& key, FrameNumber tick, JudgedCommand& judged) const;
  /// Whether to keep the take out of `tick`. `cold_if_kept` is the frame that could then still be promised.
  bool should_wait(const CommandKey& key, FrameNumber tick, const JudgedCommand& judged,
                   FrameNumber cold_if_kept) const;
  /// The take has gone into a slot. If that is given up, time has passed that no request is known to have
  /// used.
  void note_offered(const CommandKey& key);

  /// Looks at what this router has, and tells its peers. Returns whether anything has changed.
  bool poll(MonoTime now, const Production& production);
  void hear(Id router, std::map<CommandKey, InHand> takes);
  /// For the carriers.
  std::map<CommandKey, AwaitedFrames> awaited() const;

 private:
  struct Wait {
    FrameNumber first = 0;     ///< The soonest on which it could land.
    FrameNumber cold = 0;      ///< As judged when it began.
    FrameNumber asked_by = 0;  ///< The tick by which every hub should have said that it has asked.
    AwaitedSources backlog;
    Changes changes;
    /// Under which routers tell each other of it. They may expect a take of a preview to need different
    /// cameras.
    CommandKey name;
    bool was_offered = false;
  };
  struct Replica {
    Id hub{};
    std::map<CommandKey, InHand> told;
  };

  FrameNumber landing(JudgedCommand judged, const Changes& changes, FrameNumber from) const;
  std::optional<FrameNumber> first_in_hand(const CommandKey& name, FrameNumber tick, FrameNumber cold) const;
  bool is_any_hub_silent(const CommandKey& name) const;
  bool is_asked_for(const CommandKey& name) const;

  Node& node_;
  const CameraOutlook& outlook_;
  const schedule::Member& member_;
  bool is_in_one_hub_ = false;  ///< With all its voters and replicas.
  std::map<CommandKey, Wait> waits_;
  boost::circular_buffer<MonoTime> arrivals_{kMostTakes + 1};  ///< Of the last takes.
  MonoTime burst_until_ = MonoTime::min();
  std::map<Id, Replica> replicas_;
  bool has_heard_ = false;
};

}  // namespace framelock
