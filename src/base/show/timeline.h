// The deadlines of a frame, for nodes, `framelock check` and the judge. Its arrival is in show/crossing.h.
//
//   capture ── intake ── venue pacing ── path ──► arrival ... slack ... due ── window ──► playout
#pragma once

#include <algorithm>

#include "time/rate.h"

namespace framelock {

class FrameTimeline {
 public:
  /// What a router needs to decode a frame and send it on, when it has no time to spare.
  static constexpr Duration kRouterHandling = 4ms;

  /// A real camera scans its picture out over a whole period, which begins `latency` after the capture.
  /// A synthetic one's is whole at once.
  static Duration real_intake(Rate rate, Duration latency) { return std::max(latency, 0ns) + rate.period(); }
  /// A venue spreads a frame's packets over this long. The rest of the period lets queues drain.
  static Duration venue_pacing(Rate rate) { return rate.period() * 3 / 4; }
  /// Or over as little as this, if the delay is too short for that (show/crossing.h).
  static Duration hurried_pacing(Rate rate) { return rate.period() / 3; }
  /// A router that has the time spreads a picture's packets over this long.
  static Duration router_pacing(Rate rate) { return rate.period() * 2 / 5; }
  /// How long a packet may wait to be read, by a thread whose frames have this much slack.
  static Duration spare_for_reading(Rate rate, Duration slack) {
    return std::min(slack / 8, rate.period() / 2);
  }
  /// A receiver that is later than this skips the frame.
  static Duration playout_tolerance(Rate rate) { return rate.period() / 2; }

  FrameTimeline(Rate rate, FrameNumber frame, Duration delay)
      : rate_(rate), capture_(rate.capture(frame)), due_(capture_ + delay) {}

  ShowTime capture() const { return capture_; }
  /// A replica starts to put the frame together once its slowest path should have delivered, or sooner if the
  /// delay is tight.
  ShowTime repair(Duration arrival) const { return std::min(capture_ + arrival, due_ - venue_pacing(rate_)); }
  /// It asks its neighbours once more, however hopeless the frame looks, in time for one that reads late.
  ShowTime last_fetch() const { return due_ - 9ms; }
  /// A picture that starts to leave at `start` is paced to end then. The rest of the last period is kept in
  /// hand, for a thread that is held up.
  ShowTime sent_by(ShowTime start) const {
    return std::min(start, due_ - rate_.period()) + router_pacing(rate_);
  }
  /// A standby that has had no receipt starts to put the frame together.
  ShowTime standby_fetches() const { return standby_sends(true) - 25ms; }
  /// It sends the frame as soon as it can from then. In another hub, which receipts reach later, it waits
  /// longer.
  ShowTime standby_sends(bool is_far) const {
    return is_far ? due_ - std::max<Duration>(rate_.period(), 20ms) : standby_fetches();
  }
  /// A receiver that lacks the picture asks for it, even if no later one has come.
  ShowTime overdue() const { return due_ - rate_.period() / 2; }
  /// A replica that still lacks a layer sends a repeat marker.
  ShowTime last_picture() const { return due_ - 1500us; }
  /// No batch of packets starts after this.
  ShowTime last_packet() const { return due_ - 500us; }
  /// The frame has left its routers: capture plus the production's delay.
  ShowTime due() const { return due_; }
  /// A receiver that still lacks the picture tells its twin, in time for the word to cross a LAN.
  ShowTime twin_warning(Duration window) const {
    return playout(window) - std::min<Duration>(window / 2, 4ms);
  }
  /// A receiver hands it on.
  ShowTime playout(Duration window) const { return due_ + window; }

 private:
  Rate rate_;
  ShowTime capture_;
  ShowTime due_;
};

}  // namespace framelock
