#include "router/frame_cache.h"

#include "show/show.h"

namespace framelock {

FrameCache::Workers FrameCache::put(Id flow, FrameNumber frame, GrainPtr grain) {
  Shelf& shelf = shelf_of(frame);
  const std::scoped_lock lock(shelf.mutex);
  if (frame < first_) return 0;
  return std::exchange(shelf.entries[{frame, flow}], {std::move(grain), true}).waiting;
}

void FrameCache::begin(Id flow, FrameNumber frame) {
  Shelf& shelf = shelf_of(frame);
  const std::scoped_lock lock(shelf.mutex);
  if (frame >= first_) shelf.entries[{frame, flow}].has_begun = true;
}

bool FrameCache::has_any_begun(Id flow, FrameNumber first, FrameNumber last) {
  for (FrameNumber frame = std::max(first, first_.load()); frame <= last; ++frame) {
    Shelf& shelf = shelf_of(frame);
    const std::scoped_lock lock(shelf.mutex);
    const Entry* entry = lookup(shelf.entries, std::pair(frame, flow));
    if (entry != nullptr && entry->has_begun) return true;
  }
  return false;
}

GrainPtr FrameCache::get(Id flow, FrameNumber frame, Workers waiting) {
  Shelf& shelf = shelf_of(frame);
  const std::scoped_lock lock(shelf.mutex);
  if (frame < first_) return nullptr;
  Entry& entry = shelf.entries[{frame, flow}];
  entry.waiting |= entry.grain ? 0 : waiting;
  return entry.grain;
}

void FrameCache::keep_only(FrameNumber first, FrameNumber last, std::uint32_t lock) {
  std::unique_lock range(range_mutex_);
  if (std::pair(lock, last) < newest_end_) return;
  // When time has stepped back, any shelf may have a frame that is now too far ahead.
  const bool has_stepped_back = last < std::exchange(newest_end_, {lock, last}).second;
  const FrameNumber passed = first - first_.exchange(first);
  range.unlock();
  for (FrameNumber frame = first - (has_stepped_back ? kShelves : std::min(passed, kShelves)); frame < first;
       ++frame) {
    Shelf& shelf = shelf_of(frame);
    const std::scoped_lock shelved(shelf.mutex);
    erase_if(shelf.entries, [&](const auto& entry) {
      return entry.first.first < first || (has_stepped_back && entry.first.first > last);
    });
  }
}

}  // namespace framelock
