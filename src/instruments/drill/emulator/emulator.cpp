#include "drill/emulator/emulator.h"

namespace framelock {
namespace {

int usable_cores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return CPU_COUNT(&cores);
}

}  // namespace

Emulator::Emulator(EmulatorPlan plan) : plan_(std::move(plan)), wiring_(plan_) {
  for (const CrewWork& duty : share_out(wiring_, usable_cores()))
    crews_.emplace_back(wiring_, duty, Chance::bits_at(plan_.network.seed, crews_.size()));
}

EmulatorReport Emulator::report() {
  EmulatorReport report{.real_time = true};
  wiring_.count(report);
  LatenessTotals lateness;
  for (const ForwarderCrew& crew : crews_) crew.count(report, lateness);
  report.late_p50 = lateness.quantile(0.5);
  report.late_p99 = lateness.quantile(0.99);
  report.late_max = lateness.worst();
  return report;
}

}  // namespace framelock
