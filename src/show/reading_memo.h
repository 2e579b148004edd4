// A start asks about its show file many times over, and the largest takes half a second to read.
#pragma once

#include <any>
#include <map>
#include <utility>

#include "wire/codec.h"

namespace framelock {

/// While one lives, its thread reads each file once. A reading also depends on the machine's folders, so keep
/// it only for a moment.
class ReadingMemo {
 public:
  ReadingMemo() : outer_(std::exchange(current(), this)) {}
  ~ReadingMemo() { current() = outer_; }
  ReadingMemo(const ReadingMemo&) = delete;
  ReadingMemo& operator=(const ReadingMemo&) = delete;

  /// What `read` gives, or has given for the same inputs, which must be all that it goes by. It is given a
  /// flag to clear if it finds that they are not.
  template <class Result, class Read, class... Inputs>
  static Result recall(const Read& read, const Inputs&... inputs) {
    bool is_repeatable = true;
    if (current() == nullptr) return read(is_repeatable);
    const std::vector<Buffer> key{encode(inputs)...};
    if (const auto* known = std::any_cast<Result>(&current()->results_[key])) return *known;
    Result result = read(is_repeatable);
    if (is_repeatable) current()->results_[key] = result;
    return result;
  }

 private:
  static ReadingMemo*& current() {
    thread_local ReadingMemo* memo = nullptr;
    return memo;
  }

  ReadingMemo* outer_;
  std::map<std::vector<Buffer>, std::any> results_;
};

}  // namespace framelock
