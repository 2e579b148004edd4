// The link emulator as a process of its own: `framelock emulator PLAN`.
//
// Once it forwards packets it connects to its parent's Unix socket, and obeys lines: "start NS" gives the
// events' zero, and "report" asks for its counters.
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
  /// The counters so far. Throws if the emulator has died.
  EmulatorReport report();
  /// The same, and stops it.
  EmulatorReport finish();

 private:
  struct Running;
  std::unique_ptr<Running> running_;
};

/// The other side: runs the emulator until the parent hangs up.
void serve_emulator(const std::filesystem::path& plan_file);

}  // namespace framelock
