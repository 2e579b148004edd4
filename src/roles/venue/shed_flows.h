// The flows that one hub wants and is not being sent, or was not until lately.
#pragma once

#include <set>

#include "media/subscription.h"

namespace framelock {

class ShedFlows {
 public:
  /// Begins a plan. What it does not shed again resumes with its next frame, and is forgotten once the frames
  /// that it missed are past.
  void begin(FrameNumber present, FrameNumber oldest_due) {
    present_ = present;
    off_air_.clear();
    for (auto* frames : {&until_, &resumes_at_}) {
      for (auto& [flow, frame] : *frames) frame = std::min(frame, present + 1);
      std::erase_if(*frames, [&](const auto& entry) { return entry.second < oldest_due; });
    }
  }

  void add(const Subscription& subscription) {
    until_[subscription.flow] = kForever;
    // A camera whose backlog is refused may well have room on preview.
    if (subscription.priority != Priority::kBacklog) resumes_at_[subscription.flow] = kForever;
    if (subscription.priority == Priority::kOnAir && subscription.covers(present_ + 1))
      off_air_.insert(subscription.flow);
  }

  /// For one that is sent. The frames that it missed would fill the paths again, so they are left out unless
  /// it is on air and `has_room`.
  void let_go(Subscription& subscription, bool has_room) {
    if (subscription.priority == Priority::kBacklog) return;
    const bool is_on_air = subscription.priority == Priority::kOnAir;
    if (is_on_air && subscription.last > present_) off_air_.erase(subscription.flow);
    if (const auto resumes = resumes_at_.find(subscription.flow);
        resumes != resumes_at_.end() && !(is_on_air && (has_room || resumes->second == kForever)))
      subscription.first = std::max(subscription.first, resumes->second);
  }

  /// By flow: the first frame that may be sent again.
  const std::map<Id, FrameNumber>& all() const { return until_; }
  /// Those that are wanted on air, and are still not sent.
  const std::set<Id>& off_air() const { return off_air_; }

 private:
  FrameNumber present_ = 0;
  std::map<Id, FrameNumber> until_;
  std::map<Id, FrameNumber> resumes_at_;
  std::set<Id> off_air_;
};

}  // namespace framelock
