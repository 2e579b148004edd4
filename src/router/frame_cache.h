#pragma once

#include <array>
#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>

#include "media/grain.h"
#include "time/rate.h"

namespace framelock {

/// Whole frames, from the worker that merged them to the workers that air them. Any thread may call it.
class FrameCache {
 public:
  /// A set of a node's workers, one bit for each.
  using Workers = std::uint32_t;

  /// Returns the workers that were waiting for it.
  Workers put(Id flow, FrameNumber frame, GrainPtr grain);
  /// A first packet of the frame has come.
  void begin(Id flow, FrameNumber frame);
  bool has_any_begun(Id flow, FrameNumber first, FrameNumber last);
  /// Null if it is not here, and then `waiting` are among those that `put` returns.
  GrainPtr get(Id flow, FrameNumber frame, Workers waiting = 0);
  /// Lets go of all frames outside this range, and takes no earlier ones from now on. `lock` is the
  /// Timebase's. Under the same one, a range that ends earlier than the last is that of a worker which has
  /// been held up, and changes nothing.
  void keep_only(FrameNumber first, FrameNumber last, std::uint32_t lock = 0);

 private:
  static constexpr FrameNumber kShelves = 16;

  struct Entry {
    GrainPtr grain;
    bool has_begun = false;
    Workers waiting = 0;
  };
  /// Frame numbers take turns, so a period's old frames lie together, and their memory serves again.
  struct alignas(kCacheLine) Shelf {
    std::mutex mutex;
    boost::unordered_flat_map<std::pair<FrameNumber, Id>, Entry> entries;
  };

  Shelf& shelf_of(FrameNumber frame) { return shelves_[frame & (kShelves - 1)]; }

  std::array<Shelf, kShelves> shelves_;
  std::atomic<FrameNumber> first_ = 0;
  std::mutex range_mutex_;
  std::pair<std::uint32_t, FrameNumber> newest_end_;  ///< Of a range, after its lock.
};

}  // namespace framelock
