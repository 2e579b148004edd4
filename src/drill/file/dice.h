#pragma once

#include <xxhash.h>

#include <random>
#include <string_view>
#include <vector>

#include "drill/file/drill.h"

namespace framelock::drill {

/// Draws from a drill's seed. Each purpose has its own stream, so that adding a link to a file does not
/// change what its operators do. The standard's distributions differ between libraries, so none is used.
class Dice {
 public:
  Dice(std::uint64_t seed, std::string_view purpose) : engine_(XXH64(purpose.data(), purpose.size(), seed)) {}

  /// From 0 up to, but not including, 1.
  double unit() { return static_cast<double>(engine_() >> 11) * 0x1p-53; }
  bool chance(double share) { return unit() < share; }
  std::size_t below(std::size_t count) { return engine_() % count; }
  Duration within(Range<Duration> range) {
    return range.low + from_ms(to_ms(range.high - range.low) * unit());
  }

  template <class T>
  const T& pick(const std::vector<T>& items) {
    return items[below(items.size())];
  }

  template <class T>
  void shuffle(std::vector<T>& items) {
    for (std::size_t left = items.size(); left > 1; --left) std::swap(items[left - 1], items[below(left)]);
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace framelock::drill
