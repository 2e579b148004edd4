// No table joins two twins' numberings by arrival, so one must be done with a picture before the other has
// it.
#pragma once

#include <boost/circular_buffer.hpp>

#include "venue/twins/pairing.h"
#include "venue/twins/twin_standing.h"

namespace framelock {

/// How long a twin may number pictures by arrival after a router's word. It runs from when that was said,
/// plus no more of its delay than the other twin has promised to allow for.
class ArrivalLease {
 public:
  /// Short, so that the other can soon take over. It outlasts two lost repeats of the news, or a stall of
  /// 100 ms.
  static constexpr Duration kLength = 150ms;

  /// `decides_alone` is as in TableReport.
  void hear(const TwinStanding& standing, const std::map<Id, TwinReport>& twins, bool decides_alone);
  /// As in TableReport.
  Duration news_delay() const { return news_delay_; }
  ShowTime end() const { return end_; }
  /// While the twin is gone: the latest that its own can be.
  ShowTime twins_end() const { return twins_end_; }

 private:
  Duration news_delay_ = TwinStanding::kNewsLife;
  Duration twins_news_delay_ = TwinStanding::kNewsLife;
  /// The figures that the twin may still go by, under the time at which each was replaced.
  std::multimap<ShowTime, Duration> promised_;
  bool is_twin_gone_ = false;
  ShowTime end_;
  ShowTime twins_end_;
};

/// A gateway that hears a camera later than its twin did goes on getting pictures that the twin has sent. It
/// reckons how far behind it is by counting pictures from the last that the twin reported. That serves for
/// cues, which are lost if they wait. A picture waits until there is no doubt, and outputs repeat.
class ArrivalTakeover {
 public:
  void note_heard(const Sighting& picture) { heard_.push_front({picture.timestamp, picture.sequence}); }
  /// The twin is the one that numbers them.
  void leave_to_twin(ShowTime now);
  /// For the latest picture, once this gateway is.
  bool twin_may_have_sent(const Sighting& picture, const TableReach& twins, Rate rate);
  /// Whether all that comes now is too new for the twin to have sent, however its way may have changed.
  bool is_beyond_doubt(ShowTime now) const;
  /// As of the last takeover.
  Duration behind_twin() const { return behind_twin_; }

 private:
  /// Timestamps and sequence numbers, the newest first.
  boost::circular_buffer<std::pair<std::uint32_t, std::uint16_t>> heard_{1024};
  ShowTime left_at_;
  std::optional<FrameNumber> twins_last_frame_;  ///< The furthest that it can have used.
  Duration behind_twin_{};
};

}  // namespace framelock
