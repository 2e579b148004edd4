// Runs programs as a user would.
#pragma once

#include <thread>

#include "io/child.h"
#include "show/setting.h"
#include "support/scratch.h"

namespace framelock {

struct Outcome {
  int status = 0;      ///< -1 if it did not end within two minutes.
  std::string output;  ///< Both streams.
};

inline Outcome run_command(const std::vector<std::string>& command) {
  const Scratch scratch;
  const int status = Child(command, scratch / "output").wait(2min).value_or(-1);
  return {status, read_text_file(scratch / "output")};
}

inline Outcome run_framelock(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), FRAMELOCK_PROGRAM);
  return run_command(arguments);
}

/// Whether `holds` comes true within a time that even a busy machine meets.
template <class Condition>
bool eventually(Condition&& holds, Duration patience = 60s) {
  const auto deadline = std::chrono::steady_clock::now() + patience;
  while (!holds()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(50ms);
  }
  return true;
}

}  // namespace framelock
