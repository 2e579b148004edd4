#include "srt_in/even_time.h"

#include <algorithm>

namespace framelock::srt_in {

void EvenTime::jump(std::int64_t decoded, std::int64_t shown, std::int64_t step) {
  constexpr std::size_t kMostPassages = 1000;
  const Passage next{std::max(decoded_ - decoded, shown_ - shown) + step,
                     passages_.back().second.lap + (step_to(decoded) < 0 ? 1 : 0)};
  passages_.emplace_back(shown_ + step * 3 / 4, next);
  if (passages_.size() > kMostPassages) passages_.pop_front();
}

std::int64_t EvenTime::add(std::int64_t decoded, std::int64_t shown) {
  if (!has_begun()) passages_.emplace_back(0, Passage{kStart - shown});
  const std::int64_t offset = passages_.back().second.offset;
  decoded_ = std::max(decoded_, decoded + offset);
  shown_ = std::max(shown_, shown + offset);
  return offset;
}

Passage EvenTime::passage_at(std::int64_t time) const {
  const auto found = std::find_if(passages_.rbegin(), passages_.rend(),
                                  [&](const auto& each) { return each.first <= time; });
  return found != passages_.rend() ? found->second : Passage{};
}

}  // namespace framelock::srt_in
