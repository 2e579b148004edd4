#pragma once

#include <atomic>
#include <memory>

#include "node/records.h"
#include "wire/port.h"

namespace framelock {

/// Runs jobs in order, where they hold up no control thread.
using RunAside = std::function<void(std::function<void()> job)>;

/// Makes a large record and saves it, and wakes a thread after each. It may be destroyed before then.
class SavingRecord {
 public:
  SavingRecord(const RunAside& run_aside, Records& records, std::string name,
               std::function<std::optional<Buffer>()> make, Port& thread) {
    run_aside([&records, name = std::move(name), make = std::move(make), done = done_, &thread] {
      std::optional<Buffer> value = make();
      thread.wake();
      if (!value) return;
      records.put(name, std::move(value), [done, &thread] {
        *done = true;
        thread.wake();
      });
    });
  }

  bool is_done() const { return *done_; }

 private:
  std::shared_ptr<std::atomic<bool>> done_ = std::make_shared<std::atomic<bool>>(false);
};

}  // namespace framelock
