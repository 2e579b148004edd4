#pragma once

#include <algorithm>
#include <limits>
#include <utility>

#include "wire/bytes.h"

namespace framelock {

/// Deals out a fuzzer's input, and then zeros.
class Draws {
 public:
  explicit Draws(Bytes input) : rest_(input) {}

  bool empty() const { return rest_.empty(); }
  /// A copy, so that a sanitizer sees any read past its end.
  Buffer bytes(std::size_t most) {
    const std::size_t count = std::min(most, rest_.size());
    const Bytes taken = std::exchange(rest_, rest_.subspan(count)).first(count);
    return {taken.begin(), taken.end()};
  }
  std::uint8_t byte() { return empty() ? 0 : bytes(1)[0]; }
  template <class T>
  T one_of(std::initializer_list<T> options) {
    return std::data(options)[byte() % options.size()];
  }
  /// Near `usual`, or else at an end of its range.
  template <class T>
  T near(T usual) {
    const int offset = byte();
    if (offset < 240) return static_cast<T>(usual + offset % 16 - (usual > 8 ? 8 : 0));
    return offset % 2 == 0 ? std::numeric_limits<T>::max() >> offset % 8 : std::numeric_limits<T>::min();
  }
  /// Overwrites some bytes, and may cut the rest off.
  void damage(Buffer& whole) {
    while (!whole.empty() && byte() % 2 != 0) {
      const std::size_t low = byte();
      const std::size_t at = (low + 256 * std::size_t{byte()}) % whole.size();
      whole[at] = byte();
      if (byte() % 2 != 0) whole = Buffer(whole.begin(), whole.begin() + static_cast<std::ptrdiff_t>(at));
    }
  }

 private:
  Bytes rest_;
};

}  // namespace framelock
