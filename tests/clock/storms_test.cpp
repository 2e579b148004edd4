// Random storms of just those faults that can mislead a clock. With no media or schedule to simulate, far
// more of them can be played than of whole shows: `bench/clock_seeds.py --filter 'ClockStorms.*' --seeds
// 1000`.
#include <fmt/format.h>

#include "clock/clock_rig.h"
#include "clock/statistics.h"
#include "drill/file/dice.h"

namespace framelock {
namespace {

using Kind = NetworkEvent::Kind;

constexpr int kStorms = 40;
/// A router that is further out sends too early.
constexpr double kMostErrorMs = 5;
constexpr Duration kRecovery = 2500ms;

/// No call has two draws among its arguments, which compilers evaluate in different orders.
class Storm {
 public:
  explicit Storm(std::uint64_t seed) : dice_(seed, "clock storm"), rig_(draw_show(), seed) {
    spoil_host_clocks();
    const auto started = dice_.pick<Duration>({0ms, 300ms, 2s});
    for (sim::Machine* machine : rig_.machines())
      rig_.world.after(dice_.within({0ms, started}), [=, this] { start(*machine); });
    const Duration begins = started + dice_.within({2s, 6s});
    for (auto count = 2 + dice_.below(6); count > 0; --count) {
      const Duration at = begins + dice_.within({0s, 3s});
      const Duration lasts = dice_.happens(0.3) ? dice_.within({0ms, 200ms}) : dice_.within({200ms, 2500ms});
      story_ += fmt::format("at {:.3f} s for {:.3f} s: ", to_seconds(at), to_seconds(lasts));
      dice_.happens(0.5) ? stop_nodes(at, lasts) : impair(at, lasts);
      calm_at_ = std::max(calm_at_, at + lasts);
    }
  }

  /// Off the air is allowed until the faults are over. On air with a wrong time never is.
  testing::AssertionResult play() {
    for (Duration now{}; now < calm_at_ + kRecovery + 1s; now += 20ms, rig_.world.run_for(20ms)) {
      for (const sim::Machine* machine : rig_.machines()) {
        if (machine->node() == nullptr || machine->paused()) continue;
        const bool locked = machine->node()->timebase().locked;
        if (locked ? std::abs(rig_.error_ms(*machine)) < kMostErrorMs : now < calm_at_ + kRecovery) continue;
        return testing::AssertionFailure()
               << fmt::format("{} is {} at {:.2f} s\n{}", machine->config().name,
                              locked ? fmt::format("{:.1f} ms out", rig_.error_ms(*machine)) : "off the air",
                              to_seconds(now), story_);
      }
    }
    return testing::AssertionSuccess();
  }

 private:
  std::string draw_show() {
    std::string text = "name = \"storm\"\n" + venue_text(1, 1);
    const int routers = dice_.pick<int>({0, 1, 1, 2});
    text += hub_text("a", 1, routers == 0 ? 3 : routers) + hub_text("b", 2, routers);
    if (routers > 0) text += hub_text("c", 3, routers);
    text += "[[production]]\nname = \"world\"\nhub = \"a\"\noutputs = 1\n";
    const double slowest = dice_.pick<double>({10, 40, 80});
    const double quickest = slowest / dice_.pick<double>({1, 4});
    story_ = fmt::format("{} routers in b; paths of {} to {} ms\n", routers, quickest, slowest);
    wrong_hub_ = routers > 0 ? dice_.pick<std::string>({"a", "b", "c"}) : "b";
    return text + fmt::format("[network]\ndelay_ms = [{}, {}, {}, {}]\n", quickest, (quickest + slowest) / 2,
                              slowest, slowest);
  }

  /// Errors of every size are as likely, from 1 ms to a minute.
  void spoil_host_clocks() {
    for (const std::string& site : {wrong_hub_, std::string("v1")}) {
      const double size_ms = std::pow(60'000, dice_.share());
      const double offset_ms = dice_.happens(0.5) ? size_ms : -size_ms;
      const double drift_ppm = 400 * dice_.share() - 200;
      rig_.set_clocks(site, from_ms(offset_ms), drift_ppm);
      story_ += fmt::format("{} is {:.1f} ms and {:.0f} ppm out\n", site, offset_ms, drift_ppm);
    }
  }

  /// Routers and venues keep busy links, as they do under a show.
  void start(sim::Machine& machine) {
    auto& node = machine.start<BareNode>(rig_.show);
    for (const auto& [id, peer] : rig_.show->nodes) {
      if (busy_ && peer.role == Role::kRouter && id != machine.config().id) node.active.push_back(id);
    }
  }

  void stop_nodes(Duration at, Duration lasts) {
    const NodeConfig& one = dice_.pick(rig_.machines())->config();
    const bool alike = dice_.happens(0.3);
    const bool kill = dice_.happens(0.75);
    for (sim::Machine* machine : rig_.machines()) {
      const NodeConfig& node = machine->config();
      // Desks stay up, since a show that loses them and every router begins again from the host clocks.
      if (node.role == Role::kDesk) continue;
      if (node.id != one.id && !(alike && node.site == one.site && node.role == one.role)) continue;
      story_ += node.name + " ";
      rig_.world.after(at, [=] { kill ? machine->kill() : machine->pause(); });
      rig_.world.after(at + lasts, [=, this] { kill ? start(*machine) : machine->resume(); });
    }
    story_ += kill ? "killed\n" : "paused\n";
  }

  void impair(Duration at, Duration lasts) {
    const Id site = dice_.pick(rig_.machines())->config().site;
    NetworkEvent event{.kind = dice_.pick<Kind>({Kind::kDelay, Kind::kDelay, Kind::kDelay, Kind::kJitter,
                                                 Kind::kLoss, Kind::kCut}),
                       .at = at,
                       .lasts = lasts,
                       .site = site,
                       .one_way = dice_.happens(0.5),
                       .extra = from_ms(300 * squared(dice_.share())),
                       .share = dice_.share()};
    if (dice_.happens(0.2)) event.paths = {1};
    rig_.world.impair(event);
    constexpr std::array kNames{"jitter", "delay", "loss", "cut"};
    story_ += fmt::format("{} at {}, {}, {}, {:.1f} ms or {:.2f}\n", kNames.at(static_cast<int>(event.kind)),
                          rig_.show->name_of(site), event.one_way ? "one way" : "both ways",
                          event.paths.empty() ? "every path" : "path 1", to_ms(event.extra), event.share);
  }

  drill::Dice dice_;
  std::string story_;
  std::string wrong_hub_;
  bool busy_ = dice_.happens(0.5);
  ClockRig rig_;
  Duration calm_at_{};
};

TEST(ClockStorms, NoNodeIsOnAirWithAWrongTime) {
  const int first = GTEST_FLAG_GET(random_seed) * kStorms;
  for (int seed = first; seed < first + kStorms; ++seed) EXPECT_TRUE(Storm(seed).play()) << "storm " << seed;
}

}  // namespace
}  // namespace framelock
