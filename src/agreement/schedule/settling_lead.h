#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "time/rate.h"

namespace framelock::schedule {

/// Follows the lead down at once, and up only when each rise has had its own time to settle. If a later rise
/// put off an earlier one, two routers that saw it a moment apart could go by different leads for long.
class SettlingLead {
 public:
  Duration follow(MonoTime now, Duration lead, Duration time_to_settle) {
    if (const Duration before = std::exchange(last_, lead); before > 0ns && lead > before)
      rises_.push_back({before, now + time_to_settle});
    std::erase_if(rises_, [&](const Rise& rise) { return now > rise.settles; });
    for (const Rise& rise : rises_) lead = std::min(lead, rise.from);
    return lead;
  }

 private:
  struct Rise {
    Duration from{};
    MonoTime settles;
  };

  Duration last_{};
  std::vector<Rise> rises_;
};

}  // namespace framelock::schedule
