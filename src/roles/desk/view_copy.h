#pragma once

#include "schedule/view.h"

namespace framelock {

/// A desk's copy of one production's view. Three routers send it changes, each since its own last, and any
/// may be lost or late. So it takes whichever change gives the digest that comes with it.
class ViewCopy {
 public:
  /// Returns whether the view has changed. Unless it `is_live`, it gives way even to one that is older.
  bool hear(Heartbeat heartbeat, bool is_live);

  const View& view() const { return kept_.view(); }
  std::uint64_t digest() const { return kept_.digest(); }
  /// It has heard of a later view, which no change has led to.
  bool is_behind() const { return last_ahead_ > view().changed; }

 private:
  /// A second's.
  static constexpr std::size_t kMostEarly = 64;

  bool take(const Heartbeat& heartbeat);

  KeptView kept_;
  FrameNumber last_ahead_ = 0;  ///< Heartbeat::changed, of the last that was later than the view.
  /// Those that did not fit, by Heartbeat::changed. What they follow may be on its way.
  std::multimap<FrameNumber, Heartbeat> early_;
};

}  // namespace framelock
