// Notices that the paths to a node have lost most of their spare room, before any queue stands on them.
#pragma once

#include <boost/circular_buffer.hpp>

#include "media/receiver_report.h"

namespace framelock {

/// A gateway runs up to 5 ms ahead of its pace, so its slowest packets wait for that long on a path that is
/// nearly full, and for half as long on one that is half full. Only a change tells that from jitter.
class Narrowing {
 public:
  /// Call it once for each interval.
  void add(const std::vector<PathReport>& paths);
  /// It holds for about 4 s, after which the longer ways are the usual ones.
  bool has_narrowed() const { return intervals_ >= kLeastIntervals; }

 private:
  static constexpr int kLeastIntervals = 4;

  std::map<Path, boost::circular_buffer<Duration>> longest_ways_;
  int intervals_ = 0;  ///< In a row, in which most paths' slowest packets have waited.
};

}  // namespace framelock
