// When a gateway begins to send each camera that one hub only carries. All at once, and with the frames that
// are still in time, they would be twice the usual work, just when memory is slowest: at its first use.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "time/rate.h"
#include "wire/id.h"

namespace framelock {

class CarriedStarts {
 public:
  /// So much may begin at once.
  static constexpr double kAtOnceMbps = 1200;
  /// The rest begin one by one, each with a new frame, and add this much to the load in a second.
  static constexpr double kGrowthMbps = 4000;

  struct Source {
    Id id{};
    double mbps = 0;
    bool is_only_carried = true;  ///< Any other is sent at once.
  };

  /// `wanted` is all that the hub asks for, each once.
  void update(Rate rate, FrameNumber present, FrameNumber oldest_due, std::span<const Source> wanted);
  /// The sources of which some frames that are not yet past were never sent, each with the first that is.
  const std::map<Id, FrameNumber>& first_frames() const { return first_frames_; }

 private:
  std::vector<Id> known_;  ///< In order.
  std::map<Id, FrameNumber> first_frames_;
  FrameNumber present_ = 0;
  ShowTime grown_at_;  ///< When the load would have grown to all that has a start.
};

}  // namespace framelock
