// What is spent on messages and probes that can wait, and that saving it loses nothing.
#include "link/beat.h"
#include "link/path_watch.h"
#include "link/rig.h"

namespace framelock {
namespace {

constexpr const char* kRouter = "london/r3";

/// A router that keeps a venue, on paths of 20, 40, 60 and 80 ms.
class Routine : public testing::Test, public Rig {
 protected:
  static constexpr std::size_t kBodyBytes = 500;

  Routine() {
    start(kRouter).steady = {id_of("v1")};
    start("v1").idle = {id_of(kRouter)};
    world.run_for(5s);
    world.tap = [this](const sim::Machine& /*sender*/, const Address& /*from*/, const Batch& batch) {
      if (batch.peer.ip_string() != "10.1.1.1") return true;
      ++packets;
      if (batch.packet_bytes / 100 == kBodyBytes / 100) paths.push_back(batch.path);
      return true;
    };
  }

  void repeat(int times) {
    for (int time = 0; time < times; ++time) {
      send(kRouter, "v1", Topic::kSubscriptions, Buffer(kBodyBytes), Haste::kRoutine);
      world.run_for(100ms);
    }
  }

  int packets = 0;
  std::vector<Path> paths;  ///< Of the messages.
};

TEST_F(Routine, AMessageTakesEachPathInTurn) {
  repeat(4);
  EXPECT_THAT(paths, testing::UnorderedElementsAre(1, 2, 3, 4));
  EXPECT_EQ(node("v1").inbox.size(), 4);
}

TEST_F(Routine, AMessageTakesEveryPathOnceOneIsInDoubt) {
  world.impair({.kind = NetworkEvent::Kind::kCut, .site = id_of("v1"), .paths = {1, 2, 3}});
  world.run_for(kSteadyPace * 3 / 2 + 80ms);
  repeat(10);
  EXPECT_EQ(paths.size(), 40);
  EXPECT_EQ(node("v1").inbox.size(), 10);
}

TEST_F(Routine, APromptMessageTakesTheTwoQuickestPathsUntilOneIsInDoubt) {
  send(kRouter, "v1", Topic::kSubscriptions, Buffer(kBodyBytes), Haste::kPrompt);
  world.run_for(100ms);
  EXPECT_THAT(std::exchange(paths, {}), testing::ElementsAre(1, 2));
  world.impair({.kind = NetworkEvent::Kind::kCut, .site = id_of("v1"), .paths = {1, 2}});
  world.run_for(kSteadyPace * 3 / 2 + 80ms);
  send(kRouter, "v1", Topic::kSubscriptions, Buffer(kBodyBytes), Haste::kPrompt);
  world.run_for(100ms);
  EXPECT_EQ(paths.size(), 4);
  EXPECT_EQ(node("v1").inbox.size(), 2);
}

TEST_F(Routine, MessagesOfOneTurnShareAPacketAndThePathsOfTheMostPressing) {
  send(kRouter, "v1", Topic::kSubscriptions, Buffer(kBodyBytes / 2), Haste::kRoutine);
  send(kRouter, "v1", Topic::kNack, Buffer(kBodyBytes / 2), Haste::kUrgent);
  world.run_for(100ms);
  EXPECT_THAT(paths, testing::ElementsAre(1, 2, 3, 4));
  EXPECT_EQ(node("v1").inbox.size(), 2);
}

TEST_F(Routine, ARareTopicTakesEachPathThoughItAlwaysTravelsWithACommonOne) {
  for (int time = 0; time < 16; ++time) {
    send(kRouter, "v1", Topic::kReceiverReport, {}, Haste::kRoutine);
    if (time % 4 == 0) send(kRouter, "v1", Topic::kSubscriptions, Buffer(kBodyBytes), Haste::kRoutine);
    world.run_for(100ms);
  }
  EXPECT_THAT(paths, testing::UnorderedElementsAre(1, 2, 3, 4));
}

TEST_F(Routine, AFloodOfMessagesOfEverySizeComesInOrderInPacketsThatFitAnyPath) {
  std::size_t largest = 0;
  world.tap = [&](const sim::Machine& /*sender*/, const Address& /*from*/, const Batch& batch) {
    if (batch.packet_bytes != show->packet_bytes())
      largest = std::max(largest, batch.packet_bytes);  // No filler.
    return true;
  };
  std::vector<Buffer> bodies(200);
  for (std::size_t bytes = 1; bytes < 3000; bytes += 97) bodies.emplace_back(bytes, bytes % 256);
  for (const Buffer& body : bodies) send(kRouter, "v1", Topic::kNack, body);
  world.run_for(100ms);
  EXPECT_TRUE(std::ranges::equal(node("v1").inbox, bodies, {}, &Message::body));
  EXPECT_LE(largest, 1200);
}

TEST_F(Routine, QuietMessagesBringNoTurnAndComeWithinASlowBeat) {
  start("london/r1");
  const auto turns_with = [&](Haste haste) {
    node("v1").turns = 0;
    for (int time = 0; time < 100; ++time) {
      send(kRouter, "v1", Topic::kSubscriptions, {}, haste);
      world.run_for(10ms);
    }
    world.run_for(80ms + kSlowBeat);
    EXPECT_EQ(std::exchange(node("v1").inbox, {}).size(), 100);
    return node("v1").turns;
  };
  world.run_for(30s);  // Its clock settles.
  EXPECT_LT(turns_with(Haste::kQuiet), 40);
  EXPECT_LT(turns_with(Haste::kSureAndQuiet), 40);
  EXPECT_GT(turns_with(Haste::kUrgent), 100);
}

TEST_F(Routine, ASteadyLinkIsCheapAndShowsADeadPathWithinTwoSeconds) {
  world.run_for(10s);
  EXPECT_LT(packets, 4 * 25);
  world.impair({.kind = NetworkEvent::Kind::kCut, .site = id_of("v1"), .paths = {4}});
  EXPECT_LT(world.run_until([&] { return !link("v1", kRouter).paths[4].up; }, 5s), 2s);
}

TEST(Probes, OfManyActiveLinksShareTurnsAndBringNoneWhereTheyArrive) {
  Rig rig;
  rig.start_site();
  for (const auto& [id, config] : rig.show->nodes) {
    if (config.role == Role::kRouter) rig.node("v1").active.push_back(id);
  }
  rig.world.run_for(20s);
  rig.node("v1").turns = 0;
  rig.world.run_for(1s);
  EXPECT_LE(rig.node("v1").turns, 1s / kActivePace + 2 * (1s / 100ms) + 5);  // Its clock's, and the rig's.
}

}  // namespace
}  // namespace framelock
