#include "io/fail_alone.h"

#include <spdlog/spdlog.h>

namespace framelock {

bool run_or_fail_alone(const std::function<void()>& work) try {
  work();
  return true;
} catch (const std::exception& error) {
  spdlog::error("a job has failed, and the node runs on: {}", error.what());
  return false;
}

}  // namespace framelock
