#pragma once

#include <spdlog/spdlog.h>

#include "drill/file/drill_file.h"
#include "fuzz/draws.h"
#include "media/nack.h"
#include "sim/show/sim_cluster.h"

namespace framelock {

inline constexpr std::string_view kEveryRole = R"(
    video = { fps = "25", mbps = 0.2 }
    venue = [{ name = "v1", cameras = 2 }]
    hub = [{ name = "a" }]
    production = [{ name = "home", outputs = 1, delay_ms = 100 }]
    network = { paths = 2, delay_ms = 5, mtu = 576 })";

inline constexpr std::string_view kTwinsAndSound = R"(
    video = { fps = "25", mbps = 0.2, sound_channels = 1 }
    venue = [{ name = "v1", cameras = 2, gateways = 2 }]
    hub = [{ name = "a", receivers = 2 }]
    production = [{ name = "home", outputs = 1, delay_ms = 200, fallback = ["black"] }]
    network = { paths = 2, delay_ms = 5 })";

/// A small show on air, with nodes, names and frames for a fuzzer to choose from.
struct TinyShow {
  drill::Drill drill;
  drill::Staging staging{drill};
  ShowPtr show = staging.whole_show(staging.opening());
  sim::World world{staging.network()};
  drill::Record record;
  sim::SimCluster cluster{drill, staging, world, record};

  explicit TinyShow(std::string_view text = kEveryRole) : drill(drill::parse_drill(text)) {
    spdlog::set_level(spdlog::level::off);
    world.run_for(1s);
  }

  sim::Machine& draw_machine(Draws& draws) {
    return world.machine(std::next(show->nodes.begin(), draws.byte() % std::ssize(show->nodes))->first);
  }
  Id draw_flow(Draws& draws) const {
    return draws.one_of({id_of("v1/cam1"), id_of("v1/cam2"), id_of("home/out1"),
                         show->cameras.at(id_of("v1/cam1")).proxy, id_of("v1"), Id{}});
  }
  FrameNumber draw_frame(Draws& draws) const { return draws.near(show->rate.frame_at(world.now())); }
  Nack draw_nack(Draws& draws, std::uint32_t version) const {
    Nack nack{draw_flow(draws), draw_frame(draws), version, draws.near(0U)};
    nack.held.resize(draws.byte() % 4);
    for (Rows& rows : nack.held) rows = draws.near(Rows{0});
    return nack;
  }

  /// Lets the nodes act on what they got. None may end, or fail to give its status.
  void settle() {
    world.run_for(200ms);
    if (!cluster.exits.empty()) throw std::logic_error(cluster.exits.front());
    for (sim::Machine& machine : world.machines()) machine.node()->status(machine.now());
  }
};

}  // namespace framelock
