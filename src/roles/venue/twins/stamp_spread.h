// Where a stream's recent timestamps fall within a period.
#pragma once

#include <boost/circular_buffer.hpp>
#include <cstdint>

namespace framelock {

/// Timestamps are rounded to a grid of periods. They may wander, or scatter over most of a period, so the
/// grid must lie where none of them is near to rounding the other way.
class StampSpread {
 public:
  /// `period` is in ticks.
  explicit StampSpread(double period) : period_(period) {}

  void add(std::uint32_t timestamp) { recent_.push_back(timestamp); }
  void clear() { recent_.clear(); }
  /// The ticks by which a grid through `point` should move. It is at most half a period, and none while
  /// the grid is well placed.
  std::int32_t ticks_to_middle(std::uint32_t point) const;

 private:
  static constexpr std::size_t kRemembered = 64;

  double period_;
  boost::circular_buffer<std::uint32_t> recent_{kRemembered};
};

}  // namespace framelock
