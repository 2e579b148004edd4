// A stream's scheduled activations that were cancelled or refused, so that a twin can drop or undo them.
#pragma once

#include <map>
#include <optional>

#include "time/time.h"

namespace framelock::nmos {

/// Each is a span of orders, from that of its request to that of the cancel or refusal. It voids an
/// activation that is scheduled or was made under one of them, and says nothing of any other connection.
class CalledOff {
 public:
  /// The last order of each, by its first.
  using Spans = std::map<ShowTime, ShowTime>;

  /// Only the latest kMostSpans are kept.
  void add(ShowTime first, ShowTime last);
  void add(const CalledOff& others);
  /// Those that a connection of that order outranks anyway.
  void forget_before(ShowTime order);

  bool covers(ShowTime order) const;
  /// The start of the last that starts at that order or before.
  std::optional<ShowTime> start_before(ShowTime order) const;
  /// Zero if there is none.
  ShowTime last() const { return spans_.empty() ? ShowTime() : spans_.rbegin()->second; }
  const Spans& spans() const { return spans_; }
  bool operator==(const CalledOff&) const = default;

 private:
  static constexpr std::size_t kMostSpans = 256;

  Spans spans_;
};

}  // namespace framelock::nmos
