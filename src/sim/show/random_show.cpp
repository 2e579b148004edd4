#include "sim/show/random_show.h"

#include <fmt/format.h>

#include <set>

namespace framelock::sim {
namespace {

/// Such a run costs as much as some dozens of the others.
constexpr double kRealSizesShare = 0.01;
constexpr double kFreeCamerasShare = 0.3;
/// Its pictures and its sound may be whole a period after their frame's instant, at the slowest rate.
constexpr double kFreeCameraLatencyMs = 45;
constexpr std::array kHubPairs{R"("a", "b")", R"("a", "c")", R"("b", "c")"};

struct Placing {
  std::string hub;
  std::string survive;
  std::vector<std::string> deliver;
};

Placing home_at_a(const std::string& survive, bool delivers_to_b) {
  Placing placing{"a", survive, {"a"}};
  if (delivers_to_b) placing.deliver.emplace_back("b");
  return placing;
}

/// No call has two draws among its arguments, which compilers evaluate in different orders.
class RandomShowWriter {
 public:
  RandomShowWriter(drill::Dice& dice, drill::Dice& twin_dice, CastKind kind)
      : dice_(dice), twin_dice_(twin_dice), kind_(kind) {}

  RandomShow draw(int sound_channels) {
    write("[video]\nfps = \"{}\"\n",
          far_hubs_ || sliced_
              ? "50"
              : dice_.pick<std::string>({"50", "50", "25", "60", "60000/1001", "30000/1001"}));
    // From dice of their own, as fallbacks are. Far hubs have a fixed delay, with no room for them.
    drill::Dice free_dice(drill::Dice(dice_).below(1 << 30), "free cameras");
    const bool has_free_cameras = !far_hubs_ && !sliced_ && free_dice.happens(kFreeCamerasShare);
    real_sizes_ = sliced_ || (wide_ && dice_.happens(kRealSizesShare));
    // Small frames have from one packet to a dozen, and real ones up to 1,100.
    mbps_ = sliced_                     ? dice_.pick<double>({90, 150})
            : real_sizes_               ? dice_.pick<double>({20, 50, 300})
            : kind_ == CastKind::kBulky ? dice_.pick<double>({3, 10, 20})
            : kind_ == CastKind::kHeavy ? dice_.pick<double>({10, 20, 50})
                                        : dice_.pick<double>({0.1, 0.1, 0.3, 1, 3});
    write("mbps = {}\n", mbps_);
    write("size_spread = {}\n", dice_.pick<double>({0, 0.5}));
    write("sound_channels = {}\n", sound_channels);
    if (sliced_) write("scan = true\n");
    sliced_ ? draw_tight_network() : draw_network();
    if (has_free_cameras) show_.delay_ms += kFreeCameraLatencyMs;
    for (int number = 1, count = from(1, 2); number <= count; ++number) {
      show_.venues.push_back(fmt::format("v{}", number));
      write("[[venue]]\nname = \"v{}\"\ncameras = {}\n", number, draw_camera_count());
      if (has_free_cameras) write("free_cameras = {}\n", 1 + free_dice.below(2));
      if (twin_dice_.happens(0.4)) {
        write("gateways = 2\n");
        for (const int twin : {1, 2}) show_.twins.push_back(fmt::format("v{}/g{}", number, twin));
      }
      write_machine(dice_.happens(0.5));
    }
    if (wide_) {
      draw_wide_hubs();
    } else if (kind_ == CastKind::kCascades) {
      draw_cascades();
    } else if (kind_ == CastKind::kOneWarmHub || kind_ == CastKind::kHeavy) {
      show_.delay_ms += from(0, 100);
      draw_one_hub();
    } else {
      far_hubs_ || dice_.happens(0.5) ? draw_three_hubs() : draw_one_hub();
    }
    std::ranges::copy_if(show_.receivers, std::back_inserter(show_.twins), [&](const std::string& receiver) {
      return hubs_with_twins_.contains(receiver.substr(0, receiver.find('/')));
    });
    // They are dealt to the hubs in turn.
    write("[operators]\ncount = {}\n", show_.has_operators_at_c ? from(3, 12) : 2);
    if (kind_ == CastKind::kManyCameras) write("zipf = {}\n", dice_.pick<double>({0, 1.1}));
    write(
        "per_minute = {}\npreview_share = 0.4\nremote_share = 0.3\nexact_share = 0.2\n"
        "exact_ahead_ms = [-100, 2500]\nsalvo_share = 0.15\n",
        kind_ == CastKind::kManyCameras ? 0 : dice_.pick<int>({120, 400, 1200}));
    // The lead or the delay, and the ways of a command and a request.
    show_.longest_cut_ms =
        std::max(show_.delay_ms + show_.spare_ms, 3.0 * slowest_ms_ + 70) + 3 * slowest_ms_ + 150;
    return std::move(show_);
  }

 private:
  template <class... Arguments>
  void write(fmt::format_string<Arguments...> text, Arguments&&... arguments) {
    show_.text += fmt::format(text, std::forward<Arguments>(arguments)...);
  }
  int from(int low, int high) { return low + static_cast<int>(dice_.below(high - low + 1)); }

  int draw_camera_count() {
    if (kind_ == CastKind::kTwoDelays) return from(2, 3);
    return kind_ == CastKind::kManyCameras && !real_sizes_ ? from(8, 24) : from(3, 5);
  }

  void write_machine(bool wrong_clock) {
    write("workers = {}\n", dice_.pick<int>({1, 1, 2, 3}));
    if (!wrong_clock) return;
    const int offset_ms = from(-60'000, 60'000);
    write("clock_offset_ms = {}\nclock_drift_ppm = {}\n", offset_ms, from(-200, 200));
  }

  void draw_network() {
    slowest_ms_ = far_hubs_ ? 80 : dice_.pick<int>({10, 40, 80});
    const double loss = far_hubs_ ? 0.005 : dice_.pick<double>({0, 0.001, 0.005});
    // Over a million runs, every copy of some packet is lost. The delay then leaves time to send it again.
    show_.delay_ms = far_hubs_ ? 200 : loss > 0 ? 3 * slowest_ms_ + 110 : slowest_ms_ + 70;
    write("[network]\nprotection = \"{}\"\ndelay_ms = [{}, {}]\nloss = {}\n",
          dice_.pick<std::string>({"default", "duplicate", "coded"}), slowest_ms_ / 4, slowest_ms_, loss);
    if (loss == 0)
      show_.paths = from(2, 5);  // With loss, the paths that a fault leaves must still be several.
    show_.mtu = dice_.pick<int>({1500, 1500, 1280, 9000});
    write("paths = {}\nmtu = {}\n", show_.paths, show_.mtu);
    if (far_hubs_) {
      for (const auto* pair : kHubPairs) write("[[link]]\nbetween = [{}]\ndelay_ms = 80\n", pair);
    }
  }

  void draw_tight_network() {
    slowest_ms_ = dice_.pick<int>({40, 60});
    show_.delay_ms = slowest_ms_ + from(34, 38);
    const double loss = dice_.pick<double>({0, 0.005});
    write("[network]\nprotection = \"{}\"\ndelay_ms = [{}, {}]\njitter_ms = 5\nloss = {}\n",
          dice_.pick<std::string>({"duplicate", "coded", "coded"}), slowest_ms_ - 2, slowest_ms_, loss);
    show_.paths = from(2, 4);
    write("paths = {}\nmtu = {}\n", show_.paths, dice_.pick<int>({1500, 1280}));
  }

  void add_hub(const std::string& name, int routers, bool wrong_clock) {
    write("[[hub]]\nname = \"{}\"\nrouters = {}\n", name, routers);
    if (twin_dice_.happens(0.4)) {
      write("receivers = 2\n");
      hubs_with_twins_.insert(name);
    }
    write("receiver_workers = {}\n", 3 - (routers + show_.venues.size()) % 3);
    write_machine(wrong_clock);
    show_.desks.push_back(name + "/desk");
    if (routers > 0) show_.hubs.push_back(name);
    for (int number = 1; number <= routers; ++number)
      show_.routers.push_back(fmt::format("{}/r{}", name, number));
  }

  void add_production(const std::string& name, const Placing& placing, double delay_ms,
                      bool is_cascaded = false) {
    show_.productions.push_back(name);
    show_.receivers.clear();
    for (const std::string& hub : placing.deliver) {
      show_.receivers.push_back(hub + "/receiver");
      if (hubs_with_twins_.contains(hub)) show_.receivers.push_back(hub + "/receiver2");
    }
    const int followers = kind_ == CastKind::kFollowers ? from(1, 2) : 0;
    const int outputs = followers + from(1, real_sizes_ ? 2 : kind_ == CastKind::kManyCameras ? 8 : 3);
    if (outputs - followers > 1) show_.spare_outputs.push_back(name + "/out2");
    // Nothing can carry cameras to a hub that has turned gray.
    const bool avoids_c = !show_.survives_hub || (placing.hub == "a" && placing.deliver.back() == "b");
    const bool may_carry = !wide_ || (avoids_c && kind_ != CastKind::kManyCameras);
    const int layers = !is_cascaded && dice_.happens(0.2) ? 2 : 1;
    show_.copy_mbps += mbps_ * outputs * layers;
    write(
        "[[production]]\nname = \"{}\"\nhub = \"{}\"\noutputs = {}\nlayers = {}\ndelay_ms = {}\n"
        "survive = \"{}\"\ndeliver = [\"{}\"]\ncarry = \"{}\"\n",
        name, placing.hub, outputs, layers, delay_ms, placing.survive, fmt::join(placing.deliver, R"(", ")"),
        kind_ == CastKind::kOneWarmHub || (may_carry && dice_.happens(0.1)) ? "all" : "needed");
    if (followers > 0) write("followers = {}\n", followers);
    draw_fallback(may_carry);
  }

  /// From dice of its own, so that a seed's other draws do not depend on it.
  void draw_fallback(bool may_carry) {
    drill::Dice dice(drill::Dice(dice_).below(1 << 30), "fallback");
    if (kind_ != CastKind::kFallbacks && dice.happens(0.5)) return;
    std::vector<std::string> sources{"black", "bars"};
    if (may_carry) sources.insert(sources.end(), {"v1/cam1", show_.venues.back() + "/cam2"});
    dice.shuffle(sources);
    sources.resize(1 + dice.below(sources.size()));
    write("fallback = [\"{}\"]\nfallback_after_ms = {}\n", fmt::join(sources, R"(", ")"),
          dice.pick<int>({100, 100, 300, 1000}));
  }

  void draw_one_hub() {
    const bool outpost = dice_.happens(0.3);
    add_hub("a", 3, false);
    if (outpost) add_hub("b", 0, dice_.happens(0.5));
    add_production("home", home_at_a("router", outpost), show_.delay_ms);
  }

  void draw_three_hubs() {
    show_.survives_hub = dice_.happens(0.75);
    add_hub("a", show_.survives_hub ? 1 : 3, false);
    add_hub("b", 1, false);
    add_hub("c", 1, dice_.happens(0.3));
    if (!show_.survives_hub) add_production("home", home_at_a("router", false), show_.delay_ms);
    add_production("world", home_at_a("hub", dice_.happens(0.5)), show_.delay_ms);
  }

  /// In one hub, from one hub to another, or with every production in all three.
  void draw_cascades() {
    const auto layout = dice_.below(3);
    show_.survives_hub = layout == 2;
    add_hub("a", show_.survives_hub ? 1 : 3, false);
    if (layout > 0) add_hub("b", show_.survives_hub ? 1 : 3, false);
    if (layout > 1) add_hub("c", 1, dice_.happens(0.3));
    // Nothing stands in for its one way between two hubs, which such shows may lose.
    if (!show_.survives_hub && dice_.happens(0.5))
      write("[[venue]]\nname = \"replay\"\nhub = \"a\"\ncameras = 2\ngateways = {}\n", from(1, 2));
    const Placing upstream =
        home_at_a(show_.survives_hub ? "hub" : "router", layout > 0 && (layout > 1 || dice_.happens(0.5)));
    add_production("world", upstream, show_.delay_ms, true);
    const Placing downstream = layout == 1 ? Placing{"b", "router", {"b"}} : upstream;
    // A window, and then as long to cross again as from a venue.
    const double window_ms = layout == 0 ? 10 : slowest_ms_ + 30;
    const double step_ms = kMostAddedDelayMs + window_ms + (layout == 0 ? from(40, 80) : show_.delay_ms);
    add_cascade("national", "world/out1", downstream, show_.delay_ms + step_ms);
    if (!dice_.happens(0.4)) return;
    const bool is_chained = dice_.happens(0.5);
    add_cascade("regional", is_chained ? "national/out1" : "world/out1", upstream,
                show_.delay_ms + (is_chained ? 2 : 1) * step_ms, dice_.happens(0.5));
  }

  void add_cascade(const std::string& name, const std::string& output, const Placing& placing,
                   double delay_ms, bool may_be_split = false) {
    const std::vector<std::string> receivers = show_.receivers;
    add_production(name, placing, delay_ms, !may_be_split);
    write("cascade = [\"{}\"]\n", output);
    std::ranges::copy_if(receivers, std::back_inserter(show_.receivers), [&](const std::string& receiver) {
      return std::ranges::count(show_.receivers, receiver) == 0;
    });
    show_.cascade_delays_ms[name] = delay_ms;
    show_.spare_ms = delay_ms - show_.delay_ms;
  }

  /// Hub `c` is the one that may turn gray, so some receiver is always elsewhere.
  void draw_wide_hubs() {
    Placing placing{"a", "router", {"a"}};
    if (dice_.happens(0.25)) {
      add_hub("a", 3, false);
    } else {
      for (const auto* hub : {"a", "b", "c"}) add_hub(hub, 1, false);
      show_.survives_hub = true;
      show_.has_operators_at_c = dice_.happens(kind_ == CastKind::kManyCameras ? 0.8 : 0.4);
      placing = {dice_.pick<std::string>({"a", "a", "c"}), "hub",
                 dice_.pick<std::vector<std::string>>({{"a"}, {"a", "b"}, {"a", "c"}})};
      const int furthest_ms = std::min(slowest_ms_, dice_.pick<int>({2, 20, 80}));
      for (const auto* pair : kHubPairs) {
        const int apart_ms = from(1, furthest_ms);
        write("[[link]]\nbetween = [{}]\ndelay_ms = [{}, {}]\n", pair,
              dice_.happens(0.5) ? apart_ms : apart_ms / 2, apart_ms);
      }
    }
    add_production("world", placing, show_.delay_ms);
    if (kind_ != CastKind::kTwoDelays && !dice_.happens(0.2)) return;
    show_.spare_ms = from(100, 400);
    add_production("safe", placing, show_.delay_ms + show_.spare_ms);
  }

  drill::Dice& dice_;
  drill::Dice& twin_dice_;
  CastKind kind_;
  bool far_hubs_ = kind_ == CastKind::kFarHubs;
  const bool sliced_ = kind_ == CastKind::kSliced;
  bool wide_ = kind_ >= CastKind::kWide;
  bool real_sizes_ = false;
  double mbps_ = 0;
  int slowest_ms_ = 0;
  std::set<std::string> hubs_with_twins_;
  RandomShow show_;
};

}  // namespace

RandomShow draw_cast(drill::Dice& dice, drill::Dice& twin_dice, CastKind kind, int sound_channels) {
  return RandomShowWriter(dice, twin_dice, kind).draw(sound_channels);
}

}  // namespace framelock::sim
