#pragma once

#include <atomic>
#include <memory>

#include "node/records.h"
#include "wire/port.h"

namespace framelock {

/// Saves a record, and wakes a thread when it is on disk. It may be destroyed before then.
class SavingRecord {
 public:
  SavingRecord(Records& records, std::string name, Buffer value, Port& thread) {
    records.put(std::move(name), std::move(value), [done = done_, &thread] {
      *done = true;
      thread.wake();
    });
  }

  bool is_done() const { return *done_; }

 private:
  std::shared_ptr<std::atomic<bool>> done_ = std::make_shared<std::atomic<bool>>(false);
};

}  // namespace framelock
