#include "nmos/called_off.h"

#include <algorithm>

namespace framelock::nmos {

void CalledOff::add(ShowTime first, ShowTime last) {
  spans_[first] = std::max(spans_[first], last);
  if (spans_.size() > kMostSpans) spans_.erase(spans_.begin());
}

void CalledOff::add(const CalledOff& others) {
  for (const auto& [first, last] : others.spans_) add(first, last);
}

void CalledOff::forget_before(ShowTime order) {
  std::erase_if(spans_, [&](const auto& span) { return span.second < order; });
}

bool CalledOff::covers(ShowTime order) const {
  return std::ranges::any_of(spans_,
                             [&](const auto& span) { return span.first <= order && order <= span.second; });
}

std::optional<ShowTime> CalledOff::start_before(ShowTime order) const {
  const auto next = spans_.upper_bound(order);
  return next == spans_.begin() ? std::nullopt : std::optional(std::prev(next)->first);
}

}  // namespace framelock::nmos
