#pragma once

#include <algorithm>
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

 private:
  Bytes rest_;
};

}  // namespace framelock
