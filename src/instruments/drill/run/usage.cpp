#include "drill/run/usage.h"

#include <ctime>
#include <fstream>
#include <string>

namespace framelock::drill {

Usage Usage::of(pid_t process) {
  Usage usage;
  clockid_t clock = 0;
  timespec cpu{};
  if (clock_getcpuclockid(process, &clock) == 0 && clock_gettime(clock, &cpu) == 0) {
    usage.cpu = std::chrono::seconds(cpu.tv_sec) + Duration(cpu.tv_nsec);
  }
  std::ifstream status("/proc/" + std::to_string(process) + "/status");
  for (std::string line; std::getline(status, line);) {
    const auto megabytes = [&] { return std::stod(line.substr(line.find(':') + 1)) * 1024 / 1e6; };
    if (line.starts_with("VmRSS:")) usage.rss_mb = megabytes();
    if (line.starts_with("VmHWM:")) usage.peak_rss_mb = megabytes();
  }
  return usage;
}

}  // namespace framelock::drill
