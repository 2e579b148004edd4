#include "schedule/vouching.h"

namespace framelock::schedule {

bool do_vouch(const Point& note, const Starting& one, const Starting& other) {
  const auto is_near = [&](const Starting& offer) {
    return std::chrono::abs(offer.point.age - note.age) <= kVouchingAllowance;
  };
  const auto has_gone_back = [](const Starting& offer, const Starting& witness) {
    return std::ranges::any_of(witness.seen, [&](const SeenSave& seen) {
      return seen.ticket == offer.ticket && offer.point < seen.point;
    });
  };
  return is_near(one) && is_near(other) && !has_gone_back(one, other) && !has_gone_back(other, one) &&
         std::max(one.number, other.number) >= note.generation;
}

}  // namespace framelock::schedule
