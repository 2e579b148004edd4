#include "drill/judge/outages.h"

namespace framelock::drill {

Outages::Outages(const Record& record, Id output, bool counts_sent) {
  for (auto it = record.streams.lower_bound({output});
       it != record.streams.end() && it->first.output == output; ++it) {
    if (it->first.sent() && !counts_sent) continue;
    for (const Row& row : it->second.rows) {
      if (row.picture && !row.withdrawn) pictures_.push_back(row.frame);
    }
  }
  std::ranges::sort(pictures_);
}

std::vector<Range<FrameNumber>> Outages::among(Range<FrameNumber> frames) const {
  std::vector<Range<FrameNumber>> outages;
  FrameNumber next = frames.low;
  for (auto it = std::ranges::lower_bound(pictures_, frames.low); it != pictures_.end() && *it <= frames.high;
       ++it) {
    if (*it > next) outages.push_back({next, *it - 1});
    next = *it + 1;
  }
  if (next <= frames.high) outages.push_back({next, frames.high});
  return outages;
}

FrameNumber Outages::longest(Range<FrameNumber> frames) const {
  FrameNumber longest = 0;
  for (const auto [first, last] : among(frames)) longest = std::max(longest, last - first + 1);
  return longest;
}

std::optional<FrameNumber> Outages::last_picture_before(FrameNumber frame) const {
  const auto next = std::ranges::lower_bound(pictures_, frame);
  return next == pictures_.begin() ? std::nullopt : std::optional(*std::prev(next));
}

}  // namespace framelock::drill
