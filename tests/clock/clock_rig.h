// Watches every node's show time against the truth.
#pragma once

#include "link/rig.h"

namespace framelock {

struct ClockErrors {
  std::vector<double> ms;  ///< Sorted, with one for each running node every 50 ms.
  int unlocked = 0;        ///< Looks at a node that was off the air.
  int steps = 0;           ///< Times that a node's error jumped, or it locked again.

  double p99() const { return ms.at(ms.size() * 99 / 100); }
  double worst() const { return ms.at(ms.size() - 1); }
};

class ClockRig : public Rig {
 public:
  /// bench/clock_seeds.py runs the scenarios on other seeds, and gathers their figures.
  explicit ClockRig(const std::string& text = rig_show(),
                    std::uint64_t seed = 1 + GTEST_FLAG_GET(random_seed))
      : Rig(text, kRough, seed) {}

  void set_clocks(std::string_view site, Duration offset, double drift_ppm = 0) {
    for (sim::Machine* each : machines(site)) {
      each->step_clock(offset);
      each->set_drift(drift_ppm);
    }
  }

  double error_ms(const sim::Machine& machine) const {
    return to_ms(machine.node()->timebase().show(machine.now()) - world.now());
  }

  /// How long it takes until every running node has locked.
  Duration lock() {
    return world.run_until(
        [&] {
          return std::ranges::all_of(world.machines(), [](const sim::Machine& each) {
            return each.node() == nullptr || each.node()->timebase().locked;
          });
        },
        10s);
  }

  void settle(Duration span = 20s) {
    start_site();
    world.run_for(span);
  }

  /// Errors are from the truth, or from the show time of the node `against`.
  ClockErrors watch(Duration span, std::string_view site = "", std::string_view against = "") {
    constexpr Duration kLook = 50ms;
    constexpr double kStepMs = 0.15;  // The quickest slew makes 0.1 ms between looks.
    ClockErrors errors;
    std::map<sim::Machine*, std::pair<double, std::uint32_t>> last;
    for (Duration done{}; done < span; done += kLook) {
      world.run_for(kLook);
      for (sim::Machine* each : machines(site)) {
        if (each->node() == nullptr) continue;
        const Timebase& timebase = each->node()->timebase();
        if (!timebase.locked) {
          ++errors.unlocked;
          continue;
        }
        const double error = error_ms(*each);
        auto& before = last.try_emplace(each, error, timebase.lock).first->second;
        errors.steps +=
            static_cast<int>(std::abs(error - before.first) > kStepMs || timebase.lock != before.second);
        before = {error, timebase.lock};
        errors.ms.push_back(std::abs(error - (against.empty() ? 0 : error_ms(machine(against)))));
      }
    }
    std::ranges::sort(errors.ms);
    testing::Test::RecordProperty(fmt::format("errors_ms_{}", ++watches_),
                                  fmt::format("{} {}", errors.p99(), errors.worst()));
    return errors;
  }

 private:
  int watches_ = 0;
};

/// On air all the time, with no step, and never further out than this.
MATCHER_P(StaysWithin, limit, "") {
  *result_listener << "p99 " << arg.p99() << " ms, worst " << arg.worst() << " ms, " << arg.steps
                   << " steps, " << arg.unlocked << " looks off the air";
  return arg.unlocked == 0 && arg.steps == 0 && arg.worst() < to_ms(limit);
}

}  // namespace framelock
