#pragma once

#include <map>
#include <tuple>

#include "media/protection.h"

namespace framelock {

/// Every plan asks `outlasts_two_failures` of every order, which deals out a whole frame. The answer rests on
/// how a route's lanes are arranged, and not on whose they are, so a venue meets only a few cases.
class RiskCache {
 public:
  /// The route's loss is rounded up to a thousandth.
  bool outlasts_two_failures(Route route, const Shape& shape);
  std::size_t size() const { return answers_.size(); }

 private:
  /// For each peer, a bit for each path.
  using Arrangement = std::vector<std::uint32_t>;
  std::map<std::tuple<Arrangement, std::uint32_t, double, Protection, Cover, Part>, bool> answers_;
};

}  // namespace framelock
