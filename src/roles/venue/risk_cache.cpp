#include "venue/risk_cache.h"

#include <cmath>

namespace framelock {

bool RiskCache::outlasts_two_failures(Route route, const Shape& shape) {
  constexpr std::size_t kMostAnswers = 1024;
  if (answers_.size() >= kMostAnswers) answers_.clear();
  route.loss = std::ceil(route.loss * 1000) / 1000;
  Arrangement arrangement;
  Id peer{};
  for (const Lane& lane : route.lanes) {
    if (std::exchange(peer, lane.peer) != lane.peer || arrangement.empty()) arrangement.push_back(0);
    arrangement.back() |= 1U << lane.path;
  }
  const auto [answer, is_new] = answers_.try_emplace(
      {std::move(arrangement), shape.symbols, route.loss, route.protection, route.cover, route.part});
  if (is_new) answer->second = framelock::outlasts_two_failures(route, shape);
  return answer->second;
}

}  // namespace framelock
