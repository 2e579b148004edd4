#include "drill/emulator/emulator.h"

#include <pthread.h>
#include <sys/prctl.h>

#include <future>

#include "io/priority.h"
#include "node/host.h"

namespace framelock {
namespace {

Duration quantile(const std::vector<std::uint64_t>& running_totals, double share) {
  const auto rank = static_cast<std::uint64_t>(share * static_cast<double>(running_totals.back()));
  const auto step = std::lower_bound(running_totals.begin(), running_totals.end(), rank);
  return Lateness::kStep * (step - running_totals.begin() + 1);
}

int usable_cores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return CPU_COUNT(&cores);
}

}  // namespace

Emulator::Emulator(EmulatorPlan plan) : plan_(std::move(plan)), wiring_(plan_) {
  // Touching memory is slow, so all do it at once.
  std::vector<std::future<std::unique_ptr<Forwarder>>> making;
  const std::vector<Share> shares = share_out(wiring_, usable_cores());
  for (const Share& share : shares) {
    const std::uint64_t seed = Chance::bits_at(plan_.network.seed, making.size());
    making.push_back(std::async(std::launch::async, [this, share, seed] {
      return std::make_unique<Forwarder>(wiring_, share, seed);
    }));
  }
  for (auto& made : making) forwarders_.push_back(made.get());

  for (const auto& forwarder : forwarders_) {
    std::jthread& thread = threads_.emplace_back([&own = *forwarder](const std::stop_token& stop) {
      prctl(PR_SET_TIMERSLACK, 1);
      own.run(stop);
    });
    // A network does not slow down when its hosts are busy.
    const bool has_control = std::ranges::any_of(
        shares[threads_.size() - 1].fronts, [](const Front* front) { return front->lane() == kControlLane; });
    real_time_ &= set_urgency(has_control ? Urgency::kDrill : Urgency::kTransit, thread.native_handle());
  }
}

EmulatorReport Emulator::report() {
  EmulatorReport report{.threads = static_cast<int>(threads_.size()), .real_time = real_time_};
  wiring_.count(report);
  std::vector<std::uint64_t> running_totals(Lateness::kSteps);
  for (const auto& forwarder : forwarders_) {
    forwarder->count(report);
    const Lateness& lateness = forwarder->lateness();
    report.late_max = std::max(report.late_max, lateness.worst.load());
    std::uint64_t total = 0;
    for (std::size_t step = 0; step < Lateness::kSteps; ++step)
      running_totals[step] += total += lateness.packets[step];
  }
  report.late_p50 = std::min(quantile(running_totals, 0.5), report.late_max);
  report.late_p99 = std::min(quantile(running_totals, 0.99), report.late_max);
  return report;
}

}  // namespace framelock
