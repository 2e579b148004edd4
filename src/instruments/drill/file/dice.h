#pragma once

#include <xxhash.h>

#include <string_view>
#include <vector>

#include "drill/file/drill.h"
#include "impairment/chance.h"

namespace framelock::drill {

/// Draws from a drill's seed. Each purpose has its own stream, so that adding a link to a file does not
/// change what its operators do.
class Dice : public Chance {
 public:
  Dice(std::uint64_t seed, std::string_view purpose) : Chance(XXH64(purpose.data(), purpose.size(), seed)) {}

  Duration within(Range<Duration> range) {
    return range.low + from_ms(to_ms(range.high - range.low) * share());
  }

  template <class T>
  const T& pick(const std::vector<T>& items) {
    return items[below(items.size())];
  }

  template <class T>
  void shuffle(std::vector<T>& items) {
    for (std::size_t left = items.size(); left > 1; --left) std::swap(items[left - 1], items[below(left)]);
  }
};

}  // namespace framelock::drill
