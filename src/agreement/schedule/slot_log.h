#pragma once

#include <algorithm>
#include <vector>

#include "schedule/slot.h"
#include "time/rate.h"

namespace framelock::schedule {

/// Ticks from `first` to `last`. It is empty if `last` is the lesser.
struct TickRange {
  FrameNumber first = 0;
  FrameNumber last = -1;

  bool empty() const { return last < first; }
  bool contains(FrameNumber tick) const { return first <= tick && tick <= last; }
  TickRange from(FrameNumber tick) const { return {std::max(first, tick), last}; }
  TickRange up_to(FrameNumber tick) const { return {first, std::min(last, tick)}; }

  bool operator==(const TickRange&) const = default;
};

/// One owner's slots, as runs of neighbours that are alike. Every step of the protocol acts on a run, so
/// an hour of slots that nobody closed costs what one slot does.
class SlotLog {
 public:
  explicit SlotLog(FrameNumber first = 0) : runs_{{first, {}}} {}

  FrameNumber first() const { return runs_.front().first; }
  std::size_t runs() const { return runs_.size(); }
  /// The tick must not be before `first()`.
  const Slot& at(FrameNumber tick) const { return runs_[find(tick)].slot; }
  /// The last tick of the run that holds `tick`.
  FrameNumber last_like(FrameNumber tick) const { return last_of(find(tick)); }

  /// Calls `visit(range, slot)` for each run from `tick` on, but for the endless blank one.
  template <class Visit>
  void for_each_from(FrameNumber tick, Visit&& visit) const {
    for (std::size_t index = find(tick); index + 1 < runs_.size(); ++index) {
      visit(TickRange{runs_[index].first, last_of(index)}.from(tick), runs_[index].slot);
    }
  }

  /// Calls `change(slot)` once for each run in the range.
  template <class Change>
  void change(TickRange range, Change&& change) {
    range = range.from(first());
    if (range.empty()) return;
    const std::size_t begin = split(range.first);
    const std::size_t end = split(range.last + 1);
    for (std::size_t index = begin; index < end; ++index) change(runs_[index].slot);
    const auto stop = position(end + 1);
    const auto alike = [](const Run& one, const Run& other) { return one.slot == other.slot; };
    runs_.erase(std::unique(position(begin > 0 ? begin - 1 : 0), stop, alike), stop);
  }

  void forget_before(FrameNumber tick) {
    if (tick <= first()) return;
    runs_.erase(runs_.begin(), position(find(tick)));
    runs_.front().first = tick;
  }

  /// The first tick of the last `count` runs.
  FrameNumber start_of_last(std::size_t count) const { return runs_[runs() - std::min(count, runs())].first; }

 private:
  struct Run {
    FrameNumber first;
    Slot slot;
  };

  std::vector<Run>::iterator position(std::size_t index) {
    return runs_.begin() + static_cast<std::ptrdiff_t>(index);
  }
  std::size_t find(FrameNumber tick) const {
    return static_cast<std::size_t>(std::ranges::upper_bound(runs_, tick, {}, &Run::first) - runs_.begin()) -
           1;
  }
  FrameNumber last_of(std::size_t index) const {
    return index + 1 < runs_.size() ? runs_[index + 1].first - 1 : kForever;
  }
  /// Makes a run start at `tick`, and returns its index.
  std::size_t split(FrameNumber tick) {
    const std::size_t index = find(tick);
    if (runs_[index].first == tick) return index;
    runs_.insert(position(index + 1), {tick, runs_[index].slot});
    return index + 1;
  }

  std::vector<Run> runs_;  ///< In order. The last is blank, and has no end.
};

}  // namespace framelock::schedule
