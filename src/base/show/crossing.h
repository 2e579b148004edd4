// The one answer to "which paths can bring this frame in time, and how fast must it leave?". Gateways send by
// it, and routers, `framelock check` and the delay adviser expect by it.
#pragma once

#include <span>

#include "show/show.h"

namespace framelock {

/// How frames come to the node that sends them: all at once, or scanned out over a period.
class Supply {
 public:
  /// `intake` is as in a Flow.
  Supply(Rate rate, Duration intake) : rate_(rate), is_scanned_(intake > 0ns) {}
  Supply(Rate rate, const Flow& flow) : Supply(rate, flow.is_cascaded ? 0ns : flow.intake) {}
  static Supply whole(Rate rate) { return {rate, 0ns}; }
  static Supply scanned(Rate rate) { return {rate, rate.period()}; }

  Rate rate() const { return rate_; }
  bool is_scanned() const { return is_scanned_; }
  /// The least time in which a frame leaves, once it is whole. Of a scanned one the slices have gone by then,
  /// and only the parity is left, which is a quarter of the packets.
  Duration least_pacing() const { return FrameTimeline::hurried_pacing(rate_) / (is_scanned_ ? 4 : 1); }

 private:
  Rate rate_;
  bool is_scanned_;
};

/// How one frame crosses the wide area. A path's **way** is its delay, jitter included.
struct Crossing {
  Duration pacing{};       ///< Its packets are spread over this long.
  Duration longest_way{};  ///< A path that takes longer is left out.

  /// Whether the pace is too quick for a large frame, which must then leave in slices before it is whole.
  bool calls_for_slices(Rate rate) const { return pacing < FrameTimeline::hurried_pacing(rate); }
  bool takes(Duration way) const { return way <= longest_way; }
};

/// Whether a path is worth taking for a frame that has no other to spare. It gets the benefit of the doubt,
/// since most packets are quicker than its way, and a router needs only the first that make the frame.
bool can_cross(Supply supply, Duration way, Duration time_left);

/// With time to spare a frame takes every path, at an easy pace. With less it leaves out the slow ones. When
/// only the two quickest are left it hurries, since either of them may fail. Then it takes the quickest
/// alone. `ways` are those of the paths that are up, in any order, and `time_left` runs to when the frame is
/// due, from when it is whole.
Crossing plan_crossing(Supply supply, std::span<const Duration> ways, Duration time_left);

/// The least `time_left` in which a frame still outlives the failure of any one of these paths.
Duration least_crossing_time(Supply supply, std::span<const Duration> ways);

/// The least `time_left` in which a frame takes all of these paths, at an easy pace.
Duration easy_crossing_time(Rate rate, std::span<const Duration> ways);

/// What the show file says of the paths between two sites, with the jitter of an ordinary route.
std::vector<Duration> usual_ways(const Show& show, Id from_site, Id to_site);

/// The quickest of the ways, and the next. A lone path is both.
std::pair<Duration, Duration> two_quickest(std::span<const Duration> ways);

}  // namespace framelock
