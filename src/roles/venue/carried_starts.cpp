#include "venue/carried_starts.h"

#include <algorithm>
#include <utility>

namespace framelock {

void CarriedStarts::update(Rate rate, FrameNumber present, FrameNumber oldest_due,
                           std::span<const Source> wanted) {
  const auto time_to_grow = [](double mbps) { return scaled(1s, mbps / kGrowthMbps); };
  const ShowTime now = rate.capture(present);
  // After a step of the show's time, the turns mean nothing.
  if (present < std::exchange(present_, present)) {
    grown_at_ = {};
    first_frames_.clear();
  }
  std::vector<Id> known;
  for (const Source& source : wanted) {
    known.push_back(source.id);
    if (!source.is_only_carried) {
      if (const auto first = first_frames_.find(source.id); first != first_frames_.end())
        first->second = std::min(first->second, present + 1);
    } else if (!std::ranges::binary_search(known_, source.id)) {
      grown_at_ = std::max(grown_at_, now) + time_to_grow(source.mbps);
      if (const ShowTime turn = grown_at_ - time_to_grow(kAtOnceMbps); turn > now)
        first_frames_[source.id] = rate.frame_from(turn);
    }
  }
  std::ranges::sort(known);
  known_ = std::move(known);
  std::erase_if(first_frames_, [&](const auto& entry) {
    return entry.second < oldest_due || !std::ranges::binary_search(known_, entry.first);
  });
}

}  // namespace framelock
