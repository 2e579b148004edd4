#include "sim/show/scenarios.h"

#include <fmt/format.h>

#include <cmath>
#include <utility>

#include "sim/show/random_lines.h"
#include "sim/show/random_show.h"

namespace framelock::sim {
namespace {

/// A router is a full member again this long after a fault, and pictures are back this long after a power
/// cut.
constexpr double kRejoinS = 3;
constexpr double kColdStartS = 4;
/// The limit of a policer that has gone holds back no frame after this.
constexpr double kPolicerForgottenS = 3;

std::string list(const std::vector<std::string>& names) {
  return fmt::format(R"(["{}"])", fmt::join(names, R"(", ")"));
}

CastKind cast_for(Scenario scenario) {
  switch (scenario) {
    case Scenario::kFarHubs:
      return CastKind::kFarHubs;
    case Scenario::kGray:
    case Scenario::kGrayStorm:
      return CastKind::kWide;
    case Scenario::kColdTakes:
      return CastKind::kManyCameras;
    case Scenario::kSharedCameras:
      return CastKind::kTwoDelays;
    case Scenario::kLeases:
      return CastKind::kOneWarmHub;
    case Scenario::kOverload:
      return CastKind::kHeavy;
    case Scenario::kDeadSources:
      return CastKind::kFallbacks;
    case Scenario::kSlices:
      return CastKind::kSliced;
    case Scenario::kCascades:
      return CastKind::kCascades;
    case Scenario::kFollowers:
      return CastKind::kFollowers;
    case Scenario::kLines:
      return CastKind::kBulky;
    default:
      return CastKind::kPlain;
  }
}

int sound_channels_for(Scenario scenario, std::uint64_t seed) {
  const bool always = scenario == Scenario::kSickMachines || scenario == Scenario::kSickStorm;
  return drill::Dice(seed, "sound").pick(always ? std::vector{1, 2} : std::vector{0, 0, 0, 1, 2});
}

/// As in random_show.cpp, no call has two draws among its arguments.
class FaultWriter {
 public:
  FaultWriter(Scenario scenario, std::uint64_t seed)
      : dice_(seed, "scenario"),
        twin_dice_(seed, "twins"),
        show_(draw_cast(dice_, twin_dice_, cast_for(scenario), sound_channels_for(scenario, seed))) {}

  void single() {
    double at = between(0.2, 1.5);
    for (bool more = true; more; at = end_s_ + kRejoinS + between(0, 0.1)) {
      if (dice_.happens(0.4)) burst(at);
      const double lasts = dice_.happens(0.3) ? between(0, 0.1) : between(0.1, 2);
      event(at, lasts, single_fault());
      more = at < 2 && dice_.happens(0.2);
    }
    end_s_ += dice_.happens(0.2) ? kRejoinS + 2 : 1;
  }

  void storm(double gray_share, double sick_share = 0) {
    const double at = between(0.2, 1);
    burst(at + 1);
    for (auto count = 2 + dice_.below(6); count > 0; --count) {
      const double begins = at + between(0, 3);
      const double lasts = dice_.happens(0.3) ? between(0, 0.2) : between(0.2, 2.5);
      if (gray_share > 0 && dice_.happens(gray_share)) {
        const std::string hub = dice_.pick(show_.hubs);
        come_and_go(begins, lasts, dice_.happens(0.3) ? stutter() : gray_network(hub, false));
      } else if (sick_share > 0 && dice_.happens(sick_share)) {
        sicken(begins, lasts, any_machine(), "");
      } else {
        event(begins, lasts, wild_fault());
      }
    }
    excuse_all(at, kColdStartS);
  }

  void far_hubs() {
    const double at = between(0.5, 1.5);
    burst(at);
    const std::string node = dice_.pick(show_.survives_hub ? show_.hubs : show_.routers);
    const double lasts = between(0.05, 3);
    event(at, lasts, stop(list({node})));
    end_s_ += kRejoinS + 1;
  }

  void power_cut() {
    const double at = between(0.5, 2);
    burst(at);
    if (dice_.happens(0.5)) {  // So that switches are on air, and on no disk, when the power goes.
      event(at - 0.5, 0.5,
            fmt::format("do = \"slow_disk\"\nnode = {}\nextra_ms = {:.0f}\n", list(show_.routers),
                        between(50, 500)));
    }
    std::vector<std::string> nodes = show_.venues;
    for (const auto* more : {&show_.routers, &show_.receivers, &show_.desks})
      nodes.insert(nodes.end(), more->begin(), more->end());
    event(at, between(0.05, 3), fmt::format("do = \"kill\"\nnode = {}\n", list(nodes)));
    excuse_all(at, kColdStartS);
  }

  void gray() {
    const double at = between(0.2, 1.5);
    const double lasts = dice_.happens(0.2) ? between(3, 8) : between(0.1, 3);
    if (dice_.happens(0.5)) burst(at + dice_.pick<double>({0, lasts / 2, lasts}));
    gray_fault(at, lasts);
    end_s_ += dice_.happens(0.2) ? kRejoinS + 2 : 1;
  }

  void cold_takes() {
    const double at = between(0.5, 1);
    const double lasts = between(0.05, 1);
    const auto kind = dice_.below(3);
    if (kind == 0 && show_.survives_hub) {
      // Its operators press only once it is cut off, since an answer that is under way would be late.
      event(at, lasts, "do = \"cut\"\nsite = \"c\"\n" + excuse_receiver_at_c());
      event(at + 0.02, between(0.3, 1.2), "do = \"burst\"\nswitches = 110\n");
    } else {
      burst(at);
      burst(at + lasts);
      kind == 1 ? gray_fault(at, lasts) : event(at, lasts, single_fault());
    }
    end_s_ += 1;
  }

  void shared_cameras() {
    const double at = between(0.2, 1.5);
    if (dice_.happens(0.3)) burst(at);
    const std::string venue = dice_.pick(show_.venues);
    const bool one_way = dice_.happens(0.5);
    const std::string how = dice_.pick<std::string>({"delay", "jitter"});
    // A request for a cold camera is slowed too, unless only what the venue sends is.
    const double extra_ms = between(0.3, 0.9) * show_.spare_ms / (one_way ? 1 : 2);
    event(at, between(0.1, 3),
          fmt::format("do = \"{}\"\nsite = \"{}\"\nextra_ms = {:.1f}\none_way = {}\nexcuses = "
                      "[\"world\"]\nrecover_s = 2\n",
                      how, venue, extra_ms, one_way));
    end_s_ += 1;
  }

  void leases() {
    const double at = between(0.2, 1);
    for (auto count = 5 + dice_.below(25); count > 0; --count) {
      const double begins = at + between(0, 4);
      const double lasts = between(0.001, 0.15);
      const auto kind = dice_.below(10);
      if (kind == 0) {
        event(begins, lasts, clock_fault());
      } else if (kind < 5) {
        event(begins, lasts, stop(list({dice_.pick(show_.receivers)}), false));
      } else {
        std::vector<std::string> routers = show_.routers;
        dice_.shuffle(routers);
        routers.resize(1 + dice_.below(3));
        event(begins, lasts,
              fmt::format("do = \"{}\"\nnode = {}\n", kind < 8 ? "pause" : "isolate", list(routers)));
      }
    }
    excuse_all(at, kColdStartS);
  }

  void dead_sources() {
    const double at = between(0.2, 1);
    for (auto count = 1 + dice_.below(3); count > 0; --count) {
      const double begins = at + between(0, 1.5);
      const double lasts = between(0.1, 3);
      event(begins, lasts, venue_fault());
      if (dice_.happens(0.3)) burst(begins + 0.7);
    }
    if (dice_.happens(0.5)) {
      const double begins = at + between(0, 1.5);
      const double lasts = between(0.1, 2);
      event(begins, lasts, stop(list({dice_.pick(show_.routers)})));
    }
    end_s_ += kRejoinS;
  }

  void sick_machine() {
    const double at = between(0.2, 1.5);
    const double lasts = dice_.happens(0.2) ? between(3, 8) : between(0.1, 3);
    if (dice_.happens(0.5)) burst(at + dice_.pick<double>({0, lasts / 2, lasts}));
    const std::string node = any_machine();
    const bool is_desk = std::ranges::count(show_.desks, node) > 0;
    const bool has_stand_in =
        std::ranges::count(show_.twins, node) + std::ranges::count(show_.routers, node) > 0;
    sicken(at, lasts, node,
           is_desk || has_stand_in ? "" : fmt::format("excuses = [\"{}\"]\nrecover_s = 2\n", node));
    // Its operators' answers are late, and only an excuse for their productions covers that.
    if (is_desk) return excuse(show_.productions, at, 2);
    end_s_ += kRejoinS;
  }

  void overload() {
    const double at = between(0.2, 1);
    const double lasts = between(0.1, 2);
    if (dice_.happens(0.3)) burst(at + dice_.pick<double>({0, lasts / 2, lasts}));
    const bool is_router = dice_.happens(0.4);
    const std::string node = dice_.pick(is_router ? show_.routers : show_.receivers);
    const double mbps = show_.copy_mbps * std::pow(2, between(-1.5, 1.5));
    const std::string how =
        dice_.happens(0.6)
            ? fmt::format("limit\"\ninbound = true\nmbps = {:.2f}\nqueue_ms = {}", mbps,
                          dice_.pick<int>({5, 20, 100}))
            : fmt::format("slow_threads\"\nextra_us = {:.1f}", std::min(8 * show_.mtu / mbps, 10'000.0));
    // A frame is excused from its capture on, so the delay is part of the 200 ms.
    const std::string excuses = is_router || std::ranges::count(show_.twins, node) > 0
                                    ? ""
                                    : fmt::format("excuses = [\"{}\"]\nrecover_s = {}\n", node,
                                                  std::max(0.0, 200 - show_.delay_ms) / 1000);
    event(at, lasts, fmt::format("do = \"{}\nnode = \"{}\"\n{}", how, node, excuses));
    end_s_ += 1.5;
  }

  /// Lines are ordered for the show as it is, and not for a burst of cold takes.
  void lines(std::uint64_t seed) {
    const double at = between(0.2, 1.5);
    const std::string venue = dice_.pick(show_.venues);
    const auto kind = dice_.below(10);
    if (kind == 0) {
      // Up to a tenth of full packets.
      const double share = between(0.3, 1) * 0.1 / (8 * show_.mtu);
      event(at, between(5, 15),
            fmt::format("do = \"loss\"\nsite = \"{}\"\nbit_errors = {:.9f}\n", venue, share));
    } else if (kind == 1) {
      const double mbps = show_.copy_mbps * between(0.5, 2);
      const int bucket = dice_.pick<int>({14'000, 100'000});
      event(at, between(1, 6),
            fmt::format("do = \"limit\"\nsite = \"{0}\"\nmbps = {1:.1f}\nburst_bytes = {2}\nexcuses = "
                        "[\"{0}\"]\nrecover_s = {3}\n",
                        venue, mbps, bucket, kPolicerForgottenS));
      end_s_ += kPolicerForgottenS + 2;
    } else {
      changed_ = true;
      const double lasts = between(0.1, 2);
      event(at, lasts, single_fault());
    }
    end_s_ += 2;
    events_ += draw_stated_lines(dice_, text(seed));
  }

  std::string text(std::uint64_t seed) const {
    return fmt::format(
        "seed = {}\nduration_s = {:.3f}\n{}[expect]\nmin_acked_share = 0.9\nmax_cut_ms = {}\n{}", seed,
        end_s_, show_.text, max_cut_ms_, events_);
  }

 private:
  double between(double low, double high) { return low + (high - low) * dice_.share(); }

  void event(double at, double lasts, const std::string& keys) {
    // A change to the show file is never undone.
    const bool stays = keys.starts_with("do = \"add_") || keys.starts_with("do = \"remove_") ||
                       keys.starts_with("do = \"set_");
    events_ += fmt::format("[[event]]\nat_s = {:.4f}\n{}{}", at,
                           stays ? "" : fmt::format("for_s = {:.4f}\n", lasts), keys);
    end_s_ = std::max(end_s_, at + (stays ? kRejoinS : lasts));
  }

  void burst(double around) {
    const double at = std::max(0.0, around - between(0, 0.5));
    event(at, 0.5, fmt::format("do = \"burst\"\nswitches = {}\n", 10 + dice_.below(70)));
  }

  void excuse_all(double at, double recover_s) {
    std::vector<std::string> names = show_.productions;
    names.insert(names.end(), show_.receivers.begin(), show_.receivers.end());
    excuse(names, at, recover_s);
  }

  /// From `at` until `recover_s` after the last fault, as an event that does nothing else.
  void excuse(const std::vector<std::string>& names, double at, double recover_s) {
    at = std::max(0.0, at - 1);  // A switch that is under way when the faults begin is hit by them too.
    event(
        at, end_s_ - at,
        fmt::format("do = \"burst\"\nswitches = 0\nexcuses = {}\nrecover_s = {}\n", list(names), recover_s));
    end_s_ += recover_s + 1;
  }

  /// One disk at a time may be lost.
  std::string disk() {
    if (std::exchange(disk_lost_, true)) return "kept";
    return dice_.pick<std::string>({"kept", "empty", "old", "corrupt"});
  }

  std::string stop(const std::string& nodes, bool may_lose_disk = true) {
    const std::string how = dice_.pick<std::string>({"kill", "kill", "pause", "isolate"});
    const std::string after = how == "kill" && may_lose_disk ? fmt::format("disk = \"{}\"\n", disk()) : "";
    return fmt::format("do = \"{}\"\nnode = {}\n{}", how, nodes, after);
  }

  std::string network_fault(const std::string& where) {
    const bool one_way = dice_.happens(0.3);
    const double size = dice_.share();
    const auto what = dice_.pick<std::string>(
        {"cut\"", "cut\"", fmt::format("jitter\"\nextra_ms = {:.1f}", 300 * size),
         fmt::format("delay\"\nextra_ms = {:.1f}", 300 * size), fmt::format("loss\"\nloss = {:.3f}", size),
         fmt::format("duplicate\"\nshare = {:.3f}", size),
         fmt::format("limit\"\nmbps = {:.3f}", 0.1 + 5 * size),
         fmt::format("corrupt\"\nshare = {:.3f}", size)});
    return fmt::format("do = \"{}\n{}one_way = {}\n", what, where, one_way);
  }

  /// Steadily, or in fits. A router's stop always comes in fits.
  void come_and_go(double at, double lasts, const std::string& keys) {
    if (keys.find("node = ") == std::string::npos && dice_.happens(0.6)) return event(at, lasts, keys);
    in_fits(at, lasts, keys);
  }

  /// At any pace from a stutter to a flap.
  void in_fits(double at, double lasts, const std::string& keys) {
    const double pace = dice_.pick<double>({0.02, 0.06, 0.2, 0.8});
    for (const double end = at + lasts; at < end;) {
      const double fit = between(0.1, 1) * pace;
      event(at, fit, keys);
      at += fit + between(0.1, 2) * pace;
    }
  }

  std::string stutter() {
    const std::string how = dice_.pick<std::string>({"pause", "pause", "isolate"});
    return fmt::format("do = \"{}\"\nnode = \"{}\"\n", how, dice_.pick(show_.routers));
  }

  /// All of a hub's links, or those to one other hub, in either direction or both.
  std::string gray_network(const std::string& hub, bool only_outward) {
    std::vector<std::string> others = show_.hubs;
    std::erase(others, hub);
    const std::string far_end = others.empty() || dice_.happens(0.7) ? "*" : dice_.pick(others);
    const bool one_way = only_outward || dice_.happens(0.5);
    const bool inward = !only_outward && dice_.happens(0.5);
    const double extra_ms = std::pow(10, between(0.5, 3));
    const double loss = dice_.share();
    const auto what = dice_.pick<std::string>({fmt::format("delay\"\nextra_ms = {:.1f}", extra_ms),
                                               fmt::format("delay\"\nextra_ms = {:.1f}", extra_ms),
                                               fmt::format("jitter\"\nextra_ms = {:.1f}", extra_ms),
                                               fmt::format("loss\"\nloss = {:.3f}", loss), "cut\""});
    return fmt::format("do = \"{}\nbetween = {}\none_way = {}\n", what,
                       inward ? list({far_end, hub}) : list({hub, far_end}), one_way);
  }

  /// Twins come up more often than their number says, since they have the most to get wrong.
  std::string any_machine() {
    if (hits_a_twin(0.5)) return twin_dice_.pick(show_.twins);
    std::string node = dice_.pick(dice_.pick<std::vector<std::string>>(
        {show_.routers, show_.routers, show_.routers, show_.venues, show_.receivers, show_.desks}));
    const bool names_twins = std::ranges::count(show_.twins, node + "/g1") > 0;
    return names_twins ? fmt::format("{}/g{}", node, 1 + dice_.below(2)) : node;
  }

  void sicken(double at, double lasts, const std::string& node, const std::string& excuses) {
    const double size = dice_.share();
    const double extra_ms = std::pow(10, 3 * size);
    const std::string loss =
        fmt::format("loss\"\nloss = {:.3f}\nloss_burst = {}", size, dice_.pick<int>({1, 4, 50}));
    const auto what = dice_.pick<std::string>(
        {loss, loss, "cut\"", fmt::format("delay\"\nextra_ms = {:.1f}", extra_ms),
         fmt::format("jitter\"\nextra_ms = {:.1f}", extra_ms),
         fmt::format("limit\"\nmbps = {:.3f}\nqueue_ms = {}", 0.03 * std::pow(10, 3 * size),
                     dice_.pick<int>({5, 50, 500})),
         fmt::format("duplicate\"\nshare = {:.3f}", size), fmt::format("corrupt\"\nshare = {:.3f}", size)});
    const auto way = dice_.pick<std::string>({"", "one_way = true\n", "inbound = true\n"});
    const std::string keys = fmt::format("do = \"{}\nnode = \"{}\"\n{}{}", what, node, way, excuses);
    dice_.happens(0.6) ? event(at, lasts, keys) : in_fits(at, lasts, keys);
  }

  std::string excuse_receiver_at_c() const {
    return std::ranges::count(show_.receivers, "c/receiver") > 0 ? "excuses = [\"c/receiver\"]\n" : "";
  }

  /// Operators in a gray hub would get their answers late, unless only what it sends is harmed. Then their
  /// commands are late, so the trouble must be brief.
  void gray_fault(double at, double lasts) {
    if (!show_.has_operators_at_c) max_cut_ms_ = show_.longest_cut_ms;
    if (!show_.survives_hub || dice_.happens(0.25)) return come_and_go(at, lasts, stutter());
    come_and_go(at, show_.has_operators_at_c ? std::min(lasts, 0.6) : lasts,
                gray_network("c", show_.has_operators_at_c) + excuse_receiver_at_c());
  }

  std::string path_fault() {
    const std::string site = dice_.pick(dice_.happens(0.5) ? show_.venues : show_.hubs);
    return network_fault(fmt::format("site = \"{}\"\npaths = [{}]\n", site, 1 + dice_.below(show_.paths)));
  }

  std::string between_hubs() {
    std::vector<std::string> hubs = show_.hubs;
    dice_.shuffle(hubs);
    return fmt::format("between = {}\n", list({hubs.at(0), hubs.at(1)}));
  }

  std::string disk_fault() {
    const std::string router = dice_.pick(show_.routers);
    if (dice_.happens(0.5)) return fmt::format("do = \"full_disk\"\nnode = \"{}\"\n", router);
    return fmt::format("do = \"slow_disk\"\nnode = \"{}\"\nextra_ms = {:.0f}\n", router, between(20, 1000));
  }

  std::string clock_fault() {
    const std::string node = dice_.pick(
        dice_.pick<std::vector<std::string>>({show_.venues, show_.routers, show_.receivers, show_.desks}));
    return fmt::format("do = \"clock_step\"\nnode = \"{}\"\nms = {:.0f}\n", node, between(-60'000, 60'000));
  }

  std::string venue_fault() {
    const std::string venue = dice_.pick(show_.venues);
    const auto kind = dice_.below(3);
    if (kind == 0)
      return fmt::format("do = \"camera_off\"\ncamera = \"{0}/cam1\"\nexcuses = [\"{0}/cam1\"]\n", venue);
    const std::string fault =
        kind == 1 ? stop(list({venue}), false) : network_fault(fmt::format("site = \"{}\"\n", venue));
    return fault + fmt::format("excuses = [\"{}\"]\nrecover_s = 2\n", venue);
  }

  std::string show_change() {
    const std::string production = dice_.pick(show_.productions);
    const std::string router = dice_.pick(show_.routers);
    const double* least_ms = lookup(show_.cascade_delays_ms, production);
    const double delay_ms =
        (least_ms != nullptr ? *least_ms : show_.delay_ms) + between(1, kMostAddedDelayMs);
    std::vector<std::string> changes{
        "do = \"add_camera\"\nvenue = \"v1\"\n", "do = \"remove_camera\"\ncamera = \"v1/cam3\"\n",
        fmt::format("do = \"add_output\"\nproduction = \"{}\"\n", production),
        fmt::format("do = \"set_delay\"\nproduction = \"{}\"\ndelay_ms = {:.0f}\n", production, delay_ms),
        fmt::format("do = \"move\"\nnode = \"{}\"\n", router)};
    for (const std::string& output : show_.spare_outputs)
      changes.push_back(fmt::format("do = \"remove_output\"\noutput = \"{}\"\n", output));
    return dice_.pick(changes);
  }

  bool hits_a_twin(double share) { return !show_.twins.empty() && twin_dice_.happens(share); }
  std::string twin_fault() { return stop(list({twin_dice_.pick(show_.twins)}), false); }

  std::string single_fault() {
    disk_lost_ = false;
    if (hits_a_twin(0.35)) return twin_fault();
    const auto kind = dice_.below(20);
    if (kind < 7) return stop(list({dice_.pick(show_.routers)}));
    if (kind < 11) return path_fault();
    if (kind < 12) return disk_fault();
    if (kind < 14) return clock_fault();
    if (kind < 16) return venue_fault();
    if (kind < 18 && !std::exchange(changed_, true)) return show_change();
    return show_.survives_hub ? network_fault(between_hubs()) : path_fault();
  }

  std::string wild_fault() {
    if (hits_a_twin(0.15)) return twin_fault();
    const auto kind = dice_.below(20);
    if (kind < 8) return stop(list({dice_.pick(show_.routers)}));
    if (kind < 10)
      return stop(list(dice_.happens(0.5) ? show_.hubs : std::vector{dice_.pick(show_.hubs)}), false);
    if (kind < 12) return disk_fault();
    if (kind < 13) return clock_fault();
    if (kind < 14) return venue_fault();
    if (kind < 15) return stop(list({dice_.pick(dice_.happens(0.5) ? show_.desks : show_.receivers)}), false);
    if (kind < 16) return path_fault();
    if (kind < 17 && !std::exchange(disk_lost_, true))
      return fmt::format("do = \"twin\"\nnode = \"{}\"\n", dice_.pick(show_.routers));
    if (kind < 19 && show_.hubs.size() > 1) return network_fault(between_hubs());
    return network_fault(fmt::format("site = \"{}\"\n", dice_.pick(show_.hubs)));
  }

  drill::Dice dice_;
  drill::Dice twin_dice_;
  RandomShow show_;
  std::string events_;
  double end_s_ = 0;
  /// A short run has too few switches for a share or a percentile, so this only catches what is stuck.
  double max_cut_ms_ = 2000;
  bool disk_lost_ = false;
  bool changed_ = false;
};

}  // namespace

std::string draw_drill(Scenario scenario, std::uint64_t seed) {
  FaultWriter playwright(scenario, seed);
  switch (scenario) {
    case Scenario::kSingle:
      playwright.single();
      break;
    case Scenario::kStorm:
      playwright.storm(0);
      break;
    case Scenario::kFarHubs:
      playwright.far_hubs();
      break;
    case Scenario::kPowerCut:
      playwright.power_cut();
      break;
    case Scenario::kGray:
      playwright.gray();
      break;
    case Scenario::kColdTakes:
      playwright.cold_takes();
      break;
    case Scenario::kSharedCameras:
      playwright.shared_cameras();
      break;
    case Scenario::kDeadSources:
      playwright.dead_sources();
      break;
    case Scenario::kGrayStorm:
      playwright.storm(0.5);
      break;
    case Scenario::kLeases:
      playwright.leases();
      break;
    case Scenario::kSickMachines:
      playwright.sick_machine();
      break;
    case Scenario::kOverload:
      playwright.overload();
      break;
    case Scenario::kSickStorm:
      playwright.storm(0, 0.6);
      break;
    case Scenario::kLines:
      playwright.lines(seed);
      break;
    case Scenario::kSlices:
    case Scenario::kCascades:
    case Scenario::kFollowers:
      seed % 2 == 0 ? playwright.single() : playwright.storm(0, 0.3);
      break;
  }
  return playwright.text(seed);
}

}  // namespace framelock::sim
