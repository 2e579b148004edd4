// The link emulator as a process of its own: `framelock emulator PLAN`.
//
// It prints "ready" once it forwards packets. A line on its input gives the events' zero, in ns of the
// judge's time. At the end of its input it prints its report as one line, and exits, so it never outlives its
// parent.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>

#include "drill/emulator/plan.h"

namespace framelock {

class EmulatorProcess {
 public:
  /// Writes `plan_file`, runs `program` on it, and returns once the emulator is ready. Throws if it fails.
  EmulatorProcess(const std::filesystem::path& program, const EmulatorPlan& plan,
                  const std::filesystem::path& plan_file);
  ~EmulatorProcess();

  pid_t pid() const;
  /// Sets the events' zero, in the judge's time. It should be now, or a little ahead.
  void start(ShowTime zero);
  /// Stops the emulator at once. Throws if it had died.
  EmulatorReport finish();

 private:
  struct Child;
  std::unique_ptr<Child> child_;
};

/// The other side of the pipes.
void serve_emulator(const std::filesystem::path& plan_file);

}  // namespace framelock
