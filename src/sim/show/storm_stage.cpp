#include "sim/show/storm_stage.h"

#include <fmt/core.h>

#include "drill/file/drill_file.h"

namespace framelock::sim {
namespace {

/// A show costs its nodes' ticks and probes, so it has few frames, paths and routers.
std::string drill_text(std::uint64_t seed) {
  constexpr std::array kHubs{
      R"({ name = "a", routers = 3 })", R"({ name = "a", routers = 4 })",
      R"({ name = "a", routers = 1 }, { name = "b", routers = 1 }, { name = "c", routers = 1 })",
      R"({ name = "a", routers = 3 }, { name = "b", routers = 1 }, { name = "c", routers = 1 })"};
  Chance chance(seed);
  const auto hubs = plot_of(seed) == Plot::kSilentHub ? kHubs.size() - 1 : chance.below(kHubs.size());
  const auto delay_ms = 5 + chance.below(110);
  const bool has_sound = chance.happens(0.25);
  return fmt::format(R"(seed = {}
    video = {{ fps = "10", mbps = 0.01, sound_channels = {} }}
    venue = [{{ name = "v1", cameras = 5 }}]
    hub = [{}]
    network = {{ paths = 1, delay_ms = {}, loss = 0 }}
    production = [{{ name = "home", hub = "a", outputs = 1, survive = "{}", delay_ms = 600 }}])",
                     seed, has_sound ? 1 : 0, kHubs.at(hubs), delay_ms, hubs == 2 ? "hub" : "router");
}

}  // namespace

Plot plot_of(std::uint64_t seed) {
  using enum Plot;
  return std::array{kCalm, kSilentHub, kUnsavedVersion, kForcedRemoval, kCalm, kNone, kNone, kNone}.at(seed %
                                                                                                       8);
}

StormStage::StormStage(std::uint64_t seed) : StormStage(seed, drill_text(seed)) {}

StormStage::StormStage(std::uint64_t seed, const std::string& text)
    : chance(~seed), drill(drill::parse_drill(text)) {
  world.run_for(250ms);
  cluster.start_events();
  for (const Id id : layout->node_order) {
    const NodeConfig& node = layout->nodes.at(id);
    if (node.name == "b/receiver" || node.name == "c/receiver" || node.name == "c/desk") {
      cluster.stop(id);
      continue;
    }
    nodes.push_back(id);
    if (node.role == Role::kRouter) routers.push_back(id);
    if (node.role == Role::kDesk) desks.push_back(id);
  }
  const Id slow = pick(chance.happens(0.7) ? routers : nodes);
  if (chance.happens(0.6)) cluster.slow_readers[slow] = between(0s, 1500ms);
}

void StormStage::every(Duration least, Duration most, ShowTime until, const std::function<void()>& job) {
  world.after(between(least, most), [=, this] {
    if (world.now() >= until) return;
    job();
    every(least, most, until, job);
  });
}

void StormStage::note(const std::string& event) {
  outcome.story.push_back(fmt::format("{:6.2f} s, frame {}: {}", to_seconds(world.now() - World::kStart),
                                      drill.rate.frame_at(world.now()), event));
}

Node* StormStage::node_at(Id id) const {
  Node* node = cluster.machine(id).node();
  return node != nullptr && node->version() && node->version()->show == layout->id ? node : nullptr;
}

Status StormStage::status_of(Id id) const {
  Node* node = node_at(id);
  return node != nullptr ? node->status(cluster.machine(id).now()) : Status{};
}

}  // namespace framelock::sim
