// A group's frames concern only the routers that use it, however large their hub is.
#include "fabric/fabric.h"

namespace framelock::sim {
namespace {

Scene on_routers(int count, std::string_view routers = R"("a/r1", "a/r2", "a/r3")") {
  return {.seconds = 3,
          .mbps = 60,
          .hubs = fmt::format(R"({{ name = "a", routers = {} }})", count),
          .production = fmt::format(R"(survive = "router", routers = [{}])", routers),
          .network = "delay_ms = [20, 40], loss = 0.01"};
}

/// Packets of media during the drill.
struct Sent {
  double by_routers = 0;
  double fetches = 0;
  std::set<std::string> to_routers;
};

Sent play(const Scene& scene, Duration from = 1s) {
  Fabric fabric(scene);
  fabric.run_to(from);
  Sent sent;
  fabric.tap_media([&](const NodeConfig& sender, const Address& /*from*/, const Batch& batch) {
    if (sender.role == Role::kRouter) sent.by_routers += static_cast<double>(packets_in(batch));
    if (Packet::parse(batch.bytes)->header.kind == PacketKind::kFetch)
      sent.fetches += static_cast<double>(packets_in(batch));
    for (const Id id : fabric.show->sites.at(id_of("a")).routers) {
      const NodeConfig& router = fabric.show->nodes.at(id);
      if (router.paths.at(batch.path).address.ip == batch.peer.ip) sent.to_routers.insert(router.name);
    }
    return true;
  });
  EXPECT_EQ(fabric.finish().repeats, 0);
  return sent;
}

TEST(Holders, OfALargeHubSendNoMoreThanThoseOfASmallOneAndNothingToTheRest) {
  const Sent small = play(on_routers(3));
  const Sent large = play(on_routers(12));
  EXPECT_NEAR(large.by_routers / small.by_routers, 1, 0.03);
  EXPECT_THAT(large.to_routers, testing::ElementsAre("a/r1", "a/r2", "a/r3"));
}

TEST(Holders, SendNoMoreForADeadIdleRouter) {
  Scene scene = on_routers(4);
  const Sent whole = play(scene);
  scene.events = R"({ at_s = 0, do = "kill", node = "a/r4" })";
  EXPECT_NEAR(play(scene).by_routers / whole.by_routers, 1, 0.03);
}

TEST(Holders, AreMadeUpToThreeByOneReserveWhenOneDies) {
  Scene scene = on_routers(12);
  scene.events = R"({ at_s = 0.5, do = "kill", node = "a/r2" })";
  std::set<std::string> holders = play(scene, 2s).to_routers;
  for (const char* router : {"a/r1", "a/r2", "a/r3"}) holders.erase(router);
  EXPECT_THAT(holders.size(), testing::AllOf(testing::Ge(1), testing::Le(2)));  // One for each venue.
}

TEST(Holders, EightApartPushAsWellAsAnyOthers) {
  const auto fetches = [](std::string_view routers) {
    Scene scene = on_routers(17, routers);
    scene.network = "paths = 2, delay_ms = [10, 30], loss = 0";
    return play(scene).fetches;
  };
  EXPECT_LE(fetches(R"("a/r1", "a/r9", "a/r17")"), fetches(R"("a/r1", "a/r2", "a/r3")") + 20);
}

}  // namespace
}  // namespace framelock::sim
