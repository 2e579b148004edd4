#pragma once

#include <chrono>
#include <optional>

#include "io/crystal_clock.h"

namespace framelock {

/// The earliest that some bytes can have reached this machine.
using ArrivedAt = CrystalClock::time_point;

/// Dates the bytes of one TCP connection: each came after the last look that did not find it. The kernel's
/// own stamps will not do, since it gives all that waits together the stamp of the newest.
class Backlog {
 public:
  explicit Backlog(ArrivedAt opened) : next_(opened) {}

  /// No more than `unread` bytes were waiting at `time`.
  void note_look(ArrivedAt time, std::size_t unread) {
    if (unread == 0) {
      next_ = time;
      later_.reset();
    } else if (!later_) {
      later_ = {unread, time};
    }
  }

  /// Dates the first of the bytes that have just been read.
  ArrivedAt note_read(std::size_t count) {
    const ArrivedAt first = next_;
    if (later_ && count < later_->behind) {
      later_->behind -= count;
    } else if (later_) {
      note_look(later_->time, 0);
    }
    return first;
  }

 private:
  /// All but the next `behind` bytes came after `time`. So a connection that is never empty does not age.
  struct Later {
    std::size_t behind = 0;
    ArrivedAt time;
  };

  ArrivedAt next_;
  std::optional<Later> later_;
};

}  // namespace framelock
