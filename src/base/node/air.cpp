#include "node/air.h"

#include <bit>

namespace framelock {

bool Misses::is_failing() const { return std::popcount(missed) >= kMissesOfAFailure; }

Misses Misses::shared_with(const Misses& other) const {
  if (newest < other.newest) return other.shared_with(*this);
  const auto ahead = static_cast<std::uint64_t>(newest) - static_cast<std::uint64_t>(other.newest);
  return {other.newest, ahead < 32 ? missed >> ahead & other.missed : 0};
}

}  // namespace framelock
