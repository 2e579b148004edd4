#pragma once

#include <atomic>
#include <memory>
#include <utility>

#include "schedule/store.h"
#include "wire/port.h"

namespace framelock {

/// One save at a time, whose end wakes the control thread. It may be destroyed with a save under way.
class Saver {
 public:
  Saver(schedule::Store& store, Port& control) : store_(store), control_(control) {}

  void start(Id key, schedule::Save save) {
    done_ = std::make_shared<std::atomic<bool>>(false);
    store_.save(key, std::move(save), [done = done_, &control = control_] {
      *done = true;
      control.wake();
    });
  }
  bool busy() const { return done_ && !*done_; }
  bool has_finished() const { return done_ && *done_; }
  /// True once for each save, when it is on disk.
  bool take_finished() { return !busy() && std::exchange(done_, nullptr); }

 private:
  schedule::Store& store_;
  Port& control_;
  std::shared_ptr<std::atomic<bool>> done_;
};

}  // namespace framelock
