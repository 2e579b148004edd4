#include "sim/show/cast.h"

#include <fmt/format.h>

namespace framelock::sim {
namespace {

/// No call has two draws among its arguments, which compilers evaluate in different orders.
class Caster {
 public:
  Caster(drill::Dice& dice, bool far_hubs) : dice_(dice), far_hubs_(far_hubs) {}

  Cast draw() {
    write("[video]\nfps = \"{}\"\n",
          far_hubs_ ? "50" : dice_.pick<std::string>({"50", "50", "25", "60", "60000/1001", "30000/1001"}));
    write("mbps = {}\n", dice_.pick<double>({0.1, 0.1, 0.3, 1, 3}));  // From one packet a frame to a dozen.
    write("size_spread = {}\n", dice_.pick<double>({0, 0.5}));
    draw_network();
    for (int number = 1, count = from(1, 2); number <= count; ++number) {
      cast_.venues.push_back(fmt::format("v{}", number));
      write("[[venue]]\nname = \"v{}\"\ncameras = {}\n", number, from(3, 5));
      write_machine(dice_.happens(0.5));
    }
    far_hubs_ || dice_.happens(0.5) ? draw_three_hubs() : draw_one_hub();
    write("[operators]\ncount = {}\n", from(3, 12));
    write(
        "per_minute = {}\npreview_share = 0.4\nremote_share = 0.3\nexact_share = 0.2\n"
        "exact_ahead_ms = [-100, 2500]\nsalvo_share = 0.15\n",
        dice_.pick<int>({120, 400, 1200}));
    // A short run has too few switches for a share or a percentile, so these only catch what is stuck.
    write("[expect]\nmin_acked_share = 0.9\nmax_cut_ms = 2000\n");
    return std::move(cast_);
  }

 private:
  template <class... Arguments>
  void write(fmt::format_string<Arguments...> text, Arguments&&... arguments) {
    cast_.text += fmt::format(text, std::forward<Arguments>(arguments)...);
  }
  int from(int low, int high) { return low + static_cast<int>(dice_.below(high - low + 1)); }

  void write_machine(bool wrong_clock) {
    write("workers = {}\n", dice_.pick<int>({1, 1, 2, 3}));
    if (!wrong_clock) return;
    const int offset_ms = from(-60'000, 60'000);
    write("clock_offset_ms = {}\nclock_drift_ppm = {}\n", offset_ms, from(-200, 200));
  }

  void draw_network() {
    const int slowest_ms = far_hubs_ ? 80 : dice_.pick<int>({10, 40, 80});
    const double loss = far_hubs_ ? 0.005 : dice_.pick<double>({0, 0.001, 0.005});
    // Over a million runs, every copy of some packet is lost. The delay then leaves time to send it again.
    cast_.delay_ms = far_hubs_ ? 200 : loss > 0 ? 3 * slowest_ms + 110 : slowest_ms + 70;
    write("[network]\nprotection = \"{}\"\ndelay_ms = [{}, {}]\nloss = {}\n",
          dice_.pick<std::string>({"default", "duplicate", "coded"}), slowest_ms / 4, slowest_ms, loss);
    if (loss == 0)
      cast_.paths = from(2, 5);  // With loss, the paths that a fault leaves must still be several.
    write("paths = {}\nmtu = {}\n", cast_.paths, dice_.pick<int>({1500, 1500, 1280, 9000}));
    if (far_hubs_) {
      for (const auto* pair : {R"("a", "b")", R"("a", "c")", R"("b", "c")"})
        write("[[link]]\nbetween = [{}]\ndelay_ms = 80\n", pair);
    }
  }

  void add_hub(const std::string& name, int routers, bool wrong_clock) {
    write("[[hub]]\nname = \"{}\"\nrouters = {}\n", name, routers);
    write_machine(wrong_clock);
    cast_.desks.push_back(name + "/desk");
    if (routers > 0) cast_.hubs.push_back(name);
    for (int number = 1; number <= routers; ++number)
      cast_.routers.push_back(fmt::format("{}/r{}", name, number));
  }

  void add_production(const std::string& name, std::string_view survive, bool second_hub) {
    cast_.productions.push_back(name);
    cast_.receivers = {"a/receiver"};
    if (second_hub) cast_.receivers.emplace_back("b/receiver");
    const int outputs = from(1, 3);
    if (outputs > 1) cast_.spare_outputs.push_back(name + "/out2");
    const int layers = dice_.happens(0.2) ? 2 : 1;
    write(
        "[[production]]\nname = \"{}\"\nhub = \"a\"\noutputs = {}\nlayers = {}\ndelay_ms = {}\nsurvive = "
        "\"{}\"\n"
        "deliver = [{}]\ncarry = \"{}\"\n",
        name, outputs, layers, cast_.delay_ms, survive, second_hub ? R"("a", "b")" : R"("a")",
        dice_.happens(0.1) ? "all" : "needed");
  }

  void draw_one_hub() {
    const bool outpost = dice_.happens(0.3);
    add_hub("a", 3, false);
    if (outpost) add_hub("b", 0, dice_.happens(0.5));
    add_production("home", "router", outpost);
  }

  void draw_three_hubs() {
    cast_.survives_hub = dice_.happens(0.75);
    add_hub("a", cast_.survives_hub ? 1 : 3, false);
    add_hub("b", 1, false);
    add_hub("c", 1, dice_.happens(0.3));
    if (!cast_.survives_hub) add_production("home", "router", false);
    add_production("world", "hub", dice_.happens(0.5));
  }

  drill::Dice& dice_;
  bool far_hubs_;
  Cast cast_;
};

}  // namespace

Cast draw_cast(drill::Dice& dice, bool far_hubs) { return Caster(dice, far_hubs).draw(); }

}  // namespace framelock::sim
