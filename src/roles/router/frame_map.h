#pragma once

#include <algorithm>
#include <vector>

#include "time/rate.h"

namespace framelock {

/// A value for each of a few frames, in order and side by side. Once it has grown, it allocates nothing.
template <class Value>
class FrameMap {
 public:
  struct Entry {
    FrameNumber frame = 0;
    Value value{};
  };

  /// Adds the frame if it is not there, which may move the others.
  Value& operator[](FrameNumber frame) {
    auto entry = from(frame);
    if (entry == entries_.end() || entry->frame != frame) entry = entries_.insert(entry, {frame});
    return entry->value;
  }
  const Value* find(FrameNumber frame) const {
    const auto entry = std::ranges::lower_bound(entries_, frame, {}, &Entry::frame);
    return entry != entries_.end() && entry->frame == frame ? &entry->value : nullptr;
  }
  void erase(FrameNumber frame) { entries_.erase(from(frame), from(frame + 1)); }
  void erase_before(FrameNumber frame) { entries_.erase(entries_.begin(), from(frame)); }
  void erase_after(FrameNumber frame) { entries_.erase(from(frame + 1), entries_.end()); }

  auto begin() { return entries_.begin(); }
  auto end() { return entries_.end(); }
  /// It must not be empty.
  FrameNumber last_frame() const { return entries_.back().frame; }

 private:
  auto from(FrameNumber frame) { return std::ranges::lower_bound(entries_, frame, {}, &Entry::frame); }

  std::vector<Entry> entries_;
};

}  // namespace framelock
