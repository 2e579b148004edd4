#pragma once

#include <boost/container/flat_map.hpp>

#include "show/timeline.h"
#include "wire/id.h"

namespace framelock {

/// Says when a receiver should ask a replica for a frame of one output that is not whole: once its packets
/// have stopped, or a later frame has come, or frames have stopped coming, or else when it is overdue.
class NackTimer {
 public:
  /// The packets of a frame that is on its way over a LAN come closer together than this.
  static constexpr Duration kQuiet = 4ms;

  void on_packet(ShowTime now, FrameNumber frame) {
    Frame& known = frames_.try_emplace(frame, now).first->second;
    known.last_packet = now;
  }
  void on_asked(ShowTime now, Id replica, FrameNumber frame) { asked_[{frame, replica}] = now; }
  void forget_before(FrameNumber frame) {
    frames_.erase(frames_.begin(), frames_.lower_bound(frame));
    asked_.erase(asked_.begin(), asked_.lower_bound({frame, Id{}}));
  }

  /// The last frame of which anything has come, or 0.
  FrameNumber newest() const { return frames_.empty() ? 0 : frames_.rbegin()->first; }

  /// `way` is the usual delay to the replica. ShowTime::max() if it could no longer send in time.
  /// `spacing` is how much further apart than usual a frame's packets may come, when there is a limit.
  ShowTime when(Id replica, FrameNumber frame, const FrameTimeline& timeline, Duration period, Duration way,
                ShowTime now, Duration spacing = {}) const {
    ShowTime time = timeline.overdue();
    const auto asked = asked_.find({frame, replica});
    if (const auto sign = frames_.lower_bound(frame); sign != frames_.end()) {
      const auto& [number, known] = *sign;
      time = (number == frame ? known.last_packet + spacing : known.first_packet) + kQuiet + way;
      // Frames become whole out of order, so a replica that has not answered may be waiting for this one.
      if (number != frame && asked != asked_.end())
        time = std::max(time, asked->second + (timeline.overdue() - asked->second) / 4);
    } else if (!frames_.empty() && way < kQuiet) {
      // If the LAN has stopped, no later frame may come in time, and the little that is left once this one is
      // overdue is too easily missed. The replica may only be waiting for its camera, so it is asked seldom.
      const ShowTime missed = frames_.rbegin()->second.last_packet + 2 * period;
      time = std::min(time, asked != asked_.end() ? std::max(missed, asked->second + period / 2) : missed);
    }
    if (asked != asked_.end()) time = std::max(time, asked->second + kQuiet + 2 * way + spacing);
    return std::max(time, now) + way < timeline.last_picture() ? time : ShowTime::max();
  }

 private:
  struct Frame {
    explicit Frame(ShowTime first) : first_packet(first) {}
    ShowTime first_packet;
    ShowTime last_packet;
  };
  boost::container::flat_map<FrameNumber, Frame> frames_;
  boost::container::flat_map<std::pair<FrameNumber, Id>, ShowTime> asked_;
};

}  // namespace framelock
