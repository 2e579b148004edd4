// A receiver's budget, when it meets packets or a clock from another time.
#include "media/packet.h"
#include "studio.h"

namespace framelock::sim {
namespace {

/// Hub a has the routers, and the time. Four outputs go to hub b.
struct Stage {
  drill::Drill drill;
  drill::Staging staging{drill};
  World world{staging.network()};
  drill::Record record;
  SimCluster cluster{drill, staging, world, record};
  std::map<Id, Disk::Contents> founded_disks;

  Stage(Duration clock_offset, const std::string& events)
      : drill(drill::parse_drill(fmt::format(R"(
          video = {{ mbps = 10 }}
          venue = [{{ name = "v1", cameras = 4 }}]
          hub = [{{ name = "a", clock_offset_ms = {} }}, {{ name = "b", routers = 0, receiver_workers = 1 }}]
          network = {{ delay_ms = 20, loss = 0, paths = 2 }}
          production = [{{ name = "home", hub = "a", outputs = 4, survive = "router", deliver = ["b"] }}]
          event = [{}])",
                                             clock_offset / 1ms, events))) {
    spdlog::set_level(spdlog::level::off);
    for (const char* router : {"a/r1", "a/r2", "a/r3"})
      founded_disks[id_of(router)] = cluster.disk(id_of(router)).contents;
    world.run_for(2s);
    cluster.start_events();
  }

  /// For routers that are dead in the first second: they come back to a show that has just been founded.
  void begin_afresh() {
    world.after(500ms, [this] {
      for (const auto& [router, contents] : founded_disks) cluster.disk(router).contents = contents;
    });
  }

  /// Of the last 50 frames.
  std::ptrdiff_t pictures() const {
    const auto& rows = record.streams.at({kOutput, id_of("b/receiver")}).rows;
    return std::ranges::count(std::span(rows).last(50), true, &drill::Row::picture);
  }
};

// The low bits of their time make them seem to have been sent 32 minutes from now.
TEST(ReceiverTime, ReplaysOfFortyMinutesAgoCostNoFrame) {
  std::vector<Datagrams> kept;
  Stage earlier(-40min, "");
  earlier.world.tap = [&](const Machine& sender, const Address& from, const Batch& batch) {
    if (sender.config().role == Role::kRouter && batch.path != kLan &&
        from != sender.config().paths.at(batch.path).address)
      kept.push_back({from, batch.peer, {batch.bytes.begin(), batch.bytes.end()}, batch.packet_bytes});
    return true;
  };
  earlier.world.run_for(500ms);
  ASSERT_GT(kept.size(), 200U);

  Stage now(0min, "");
  for (const Datagrams& replay : std::span(kept).first(200)) {
    now.world.inject(replay);
    now.world.run_for(5ms);
  }
  EXPECT_EQ(now.pictures(), 50);
}

TEST(ReceiverTime, AStepForwardIsNotCountedAsSkippedFrames) {
  Stage stage(-1h, R"({ at_s = 0, for_s = 1, do = "kill", node = ["a/r1", "a/r2", "a/r3"] },
                      { at_s = 0, do = "kill", node = ["a/desk", "b/desk"] },
                      { at_s = 0.5, do = "clock_step", ms = 3600000, node = ["a/r1", "a/r2", "a/r3"] })");
  stage.begin_afresh();
  stage.world.run_for(8s);
  const Machine& receiver = stage.cluster.machine(id_of("b/receiver"));
  ASSERT_GT(receiver.node()->timebase().show(receiver.now()), stage.world.now() - 1s);
  for (const Metric& metric : receiver.node()->status(receiver.now()).metrics) {
    if (metric.name != "output_frames_total") continue;
    EXPECT_LE(metric.value, 10 * 50) << metric.labels.at("kind");
  }
}

TEST(ReceiverTime, AShortPortIsStillSeenAfterTheShowsTimeHasBeenPutBack) {
  Stage stage(1h, R"({ at_s = 0, for_s = 1, do = "kill", node = ["a/r1", "a/r2", "a/r3"] },
                     { at_s = 0, do = "kill", node = ["a/desk", "b/desk"] },
                     { at_s = 0.5, do = "clock_step", ms = -3600000, node = ["a/r1", "a/r2", "a/r3"] },
                     { at_s = 8, do = "limit", node = "b/receiver", inbound = true, mbps = 100 })");
  stage.begin_afresh();
  stage.world.run_for(8s);
  const Machine& receiver = stage.cluster.machine(id_of("b/receiver"));
  ASSERT_LT(receiver.node()->timebase().show(receiver.now()), stage.world.now() + 1s);
  ASSERT_EQ(stage.pictures(), 50);
  stage.world.run_for(2s);
  double shed = 0;
  for (const auto* router : {"a/r1", "a/r2", "a/r3"}) {
    const Machine& machine = stage.cluster.machine(id_of(router));
    for (const Metric& metric : machine.node()->status(machine.now()).metrics)
      shed += metric.name == "media_frames_shed_total" ? metric.value : 0;
  }
  EXPECT_GT(shed, 0);
}

}  // namespace
}  // namespace framelock::sim
