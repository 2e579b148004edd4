// Nodes and cameras that stop, restart and freeze, and packets that no node sent.
#include "fabric/fabric.h"
#include "media/decryptor.h"

namespace framelock::sim {
namespace {

TEST_P(Protected, AVenueRestartsWithItsOldPacketsStillOnTheirWay) {
  Fabric fabric({.delay_ms = 1500, .network = network(), .events = R"(
      { at_s = 0.5, for_s = 0.5, do = "jitter", site = "v1", one_way = true, extra_ms = 1200, excuses = ["v1"] },
      { at_s = 1, for_s = 0.001, do = "kill", node = "v1", excuses = ["v1"], recover_s = 1.5 })"});
  EXPECT_GT(fabric.finish().excused_repeats, 0);
}

// It stops and starts midway between frames, so that no clock's error can change the count.
TEST_P(Protected, ACameraStopsForLessAndForMoreThanTheRing) {
  for (const double seconds : {0.02, 0.1, 0.64, 1.28, 5.0}) {
    SCOPED_TRACE(seconds);
    Fabric fabric(
        {.seconds = seconds + 2,
         .mbps = 2,
         .network = network(),
         .events = fmt::format(
             R"({{ at_s = 1.01, for_s = {}, do = "camera_off", camera = "v1/cam1", excuses = ["v1/cam1"], recover_s = 0 }})",
             seconds)});
    EXPECT_EQ(fabric.finish().excused_repeats, std::lround(seconds * 50));
    EXPECT_EQ(fabric.sum("a/receiver", "output_frames_total", {{"kind", "incomplete"}}), 0);
  }
}

TEST_P(Protected, AFrozenRouterOrDeskCostsNothing) {
  for (const char* node : {"a/r1", "a/r2", "a/r3", "a/desk"}) {
    for (const double seconds : {0.1, 0.7, 5.0}) {
      const auto event =
          fmt::format(R"({{ at_s = 0.5, for_s = {}, do = "pause", node = "{}" }})", seconds, node);
      SCOPED_TRACE(event);
      Fabric({.seconds = seconds + 2, .mbps = 2, .network = network(), .events = event}).finish();
    }
  }
}

TEST_P(Protected, AFrozenVenueSkipsToThePresentAndSendsNothingLate) {
  for (const double seconds : {0.1, 0.7, 5.0}) {
    SCOPED_TRACE(seconds);
    Fabric fabric(
        {.seconds = seconds + 3,
         .network = network(),
         .events = fmt::format(
             R"({{ at_s = 0.5, for_s = {}, do = "pause", node = "v1", excuses = ["v1"], recover_s = 0.3 }})",
             seconds)});
    Duration oldest{};
    fabric.tap_media([&](const NodeConfig& sender, const Address& /*from*/, const Batch& batch) {
      const ShowTime capture = fabric.show->rate.capture(Packet::parse(batch.bytes)->header.frame());
      if (sender.role == Role::kVenue) oldest = std::max(oldest, fabric.world.now() - capture);
      return true;
    });
    fabric.finish();
    EXPECT_LE(oldest, 200ms - 30ms + 2ms);
  }
}

TEST(Nodes, AFrozenReceiverSkipsToThePresent) {
  for (const Duration frozen : {100ms, 700ms, 5000ms}) {
    Fabric fabric({.mbps = 2});
    const auto frames = [&](const char* kind) {
      return fabric.sum("a/receiver", "output_frames_total", {{"kind", kind}, {"output", "one/out1"}});
    };
    fabric.run_to(0s);
    const double pictures = frames("picture");
    fabric.world.machine(id_of("a/receiver")).pause();
    fabric.run_to(frozen);
    fabric.world.machine(id_of("a/receiver")).resume();
    fabric.run_to(frozen + 2s);
    EXPECT_NEAR(frames("skipped"), frozen / 20ms, 1);
    EXPECT_NEAR(frames("picture") - pictures, 100, 15) << to_ms(frozen);
  }
}

TEST(Nodes, AReceiverThatWakesInTimeForAFrameSendsItThoughItHasMissedTheLast) {
  const auto skipped_if_woken = [](Duration late) {
    Fabric fabric({.mbps = 2});
    const auto skipped = [&] {
      return fabric.sum("a/receiver", "output_frames_total", {{"kind", "skipped"}, {"output", "one/out1"}});
    };
    const Rate rate = fabric.show->rate;
    const Output& output = fabric.show->outputs.at(id_of("one/out1"));
    fabric.run_to(0s);
    const ShowTime playout = fabric.show->productions.at(output.production)
                                 .timeline(rate, rate.frame_at(fabric.world.now()))
                                 .playout(output.deliveries.front().window);
    fabric.world.run_until(playout - 2ms);
    fabric.world.machine(id_of("a/receiver")).pause();
    fabric.world.run_until(playout + rate.period() + late);
    fabric.world.machine(id_of("a/receiver")).resume();
    fabric.run_to(1s);
    return skipped();
  };
  EXPECT_EQ(skipped_if_woken(3ms), 1);
  EXPECT_EQ(skipped_if_woken(8ms), 1);
  EXPECT_EQ(skipped_if_woken(10ms), 2);
}

TEST(Nodes, AShowThatStartsWellBlamesNoCamera) {
  Fabric fabric({.mbps = 2});
  EXPECT_EQ(fabric.first_alarm("a/r", "camera_late", 1s), "");
}

TEST(Nodes, AWarmCutIsFetchedWithinItsLeadHoweverLongTheDelay) {
  Scene scene{.seconds = 6, .mbps = 8, .cameras = 4, .delay_ms = 1000, .fps = "12"};
  scene.production = R"(survive = "router", carry = "all")";
  scene.operators = "per_minute = 400, zipf = 0";
  EXPECT_GT(Fabric(scene).finish().acked, 20);
}

TEST(Nodes, AFrozenRouterCountsEachFrameThatItMissed) {
  Fabric fabric({.mbps = 2, .events = R"({ at_s = 1, for_s = 0.5, do = "pause", node = "a/r1" })"});
  const auto late = [&] {
    return std::ranges::max(fabric.values("a/r1", "replica_frames_total", {{"kind", "late"}}));
  };
  fabric.run_to(1s);
  const double before = late();
  fabric.finish();
  EXPECT_NEAR(late() - before, 24 - 4, 2);  // Four had been sent ahead on a lease.
}

/// Three hubs, of which "a" has one replica, a/r1. Gives the frames that v1 sends there from 1.4 to 1.8 s.
std::size_t frames_sent_to_hub_after(const std::string& events) {
  Fabric fabric({.seconds = 4,
                 .mbps = 30,
                 .hubs = R"({ name = "a" }, { name = "b" }, { name = "c" })",
                 .production = R"(survive = "hub")",
                 .events = events});
  std::set<Address> ports;
  for (const Id router : fabric.show->sites.at(id_of("a")).routers) {
    const NodeConfig& config = fabric.show->nodes.at(router);
    for (Path path = 1; path <= 4; ++path)
      ports.insert(Lane::to(config, path, config.paths.at(path).address).address);
  }
  std::set<FrameNumber> frames;
  fabric.run_to(1400ms);
  fabric.tap_media([&](const NodeConfig& sender, const Address& /*from*/, const Batch& batch) {
    if (sender.name == "v1" && ports.contains(batch.peer))
      frames.insert(Packet::parse(batch.bytes)->header.frame());
    return true;
  });
  fabric.run_to(1800ms);
  const std::size_t sent = frames.size();
  fabric.finish();
  return sent;
}

TEST(Nodes, ADeadReplicasCamerasAreNotSentToItsNeighbours) {
  EXPECT_EQ(frames_sent_to_hub_after(R"({ at_s = 1, for_s = 1, do = "kill", node = "a/r1" })"), 0);
}

TEST(Nodes, AReplicaThatSeemsDownIsStillSentToWhileItMayBeNeeded) {
  for (const char* events :
       {// It still asks.
        R"({ at_s = 1, for_s = 1, do = "cut", node = "a/r1", inbound = true, paths = [1, 2, 3, 4] })",
        // It may be the paths.
        R"({ at_s = 1, for_s = 1, do = "cut", between = ["v1", "a"] })",
        // So does the other replica.
        R"({ at_s = 1, for_s = 1, do = "pause", node = ["a/r1", "b/r1"], excuses = ["one", "two"] })"})
    EXPECT_GE(frames_sent_to_hub_after(events), 19) << events;
}

/// Loses the first batch of each replica's copy of some frames, or all that it sends of them for 9 ms.
void lose_copies(Fabric& fabric, bool is_whole_frame, const std::function<bool(Id, FrameNumber)>& is_lost) {
  fabric.run_to(0s);
  fabric.tap_media([=, &fabric, first_sent = std::map<std::tuple<Id, Id, FrameNumber>, ShowTime>()](
                       const NodeConfig& sender, const Address& /*from*/, const Batch& batch) mutable {
    const PacketHeader header = Packet::parse(batch.bytes)->header;
    if (header.kind != PacketKind::kOutput || !is_lost(header.flow, header.frame())) return true;
    const auto [first, is_new] =
        first_sent.try_emplace({sender.id, header.flow, header.frame()}, fabric.world.now());
    return is_whole_frame ? fabric.world.now() > first->second + 9ms : !is_new;
  });
}

// A receiver that has had a frame again from one replica does not ask the other. If that frame was its trial
// of the standby, check 4 blames the standby for the copy that this test has lost. So that check is made in a
// second run, in which such a loss falls on the next frame.
TEST(Nodes, AReceiverAsksAgainForWhatBothReplicasLost) {
  for (const bool is_whole_frame : {false, true}) {
    Fabric every_tenth({.seconds = 3});
    lose_copies(every_tenth, is_whole_frame, [](Id /*flow*/, FrameNumber frame) { return frame % 10 == 0; });
    every_tenth.finish(drill::kOnTime);
    const drill::Finding& waived = every_tenth.waived_finding;
    EXPECT_EQ(waived.failures, std::ssize(waived.examples));
    EXPECT_THAT(waived.examples, testing::Each(testing::EndsWith("with which the standby was tried")));
    EXPECT_GT(every_tenth.sum("a/r", "media_packets_resent_total"), 0);

    std::set<std::pair<Id, FrameNumber>> trials;
    for (const auto& [key, stream] : every_tenth.record().streams) {
      for (const FrameNumber frame : stream.withheld) trials.emplace(key.output, frame);
    }
    Fabric no_trial({.seconds = 3});
    lose_copies(no_trial, is_whole_frame, [trials](Id flow, FrameNumber frame) {
      const FrameNumber tenth = frame - frame % 10;
      return frame == (trials.contains({flow, tenth}) ? tenth + 1 : tenth);
    });
    no_trial.finish();
    EXPECT_GT(no_trial.sum("a/r", "media_packets_resent_total"), 0);
  }
}

TEST_P(Protected, StampsAndFrameNumbersWrapAmidReordering) {
  constexpr std::int64_t kWrap = std::int64_t{1} << 32;
  const Rate rate;
  const ShowTime stamps_wrap{(World::kStart.time_since_epoch() / 1us / kWrap + 2) * kWrap * 1us};
  const ShowTime frames_wrap = rate.capture((rate.frame_at(World::kStart) / kWrap + 1) * kWrap);
  for (const ShowTime wrap : {stamps_wrap, frames_wrap}) {
    Fabric fabric({.network = network("delay_ms = 30, loss = 0"),
                   .operators = "per_minute = 600",
                   .events = R"({ at_s = 1, for_s = 2, do = "jitter", site = "v1", extra_ms = 80 })"},
                  wrap - 2s);
    EXPECT_EQ(fabric.first_alarm("v", "congested", 5s), "");
    fabric.finish();
    EXPECT_EQ(fabric.sum("v", "media_path_lost_total"), 0);
  }
}

TEST_P(Protected, HubsOfOneTwoAndSevenRoutersRideOutTheDeathOfAny) {
  for (const int routers : {1, 2, 7}) {
    for (int dead = 1; dead <= routers; ++dead) {
      SCOPED_TRACE(fmt::format("router {} of {}", dead, routers));
      Fabric({.seconds = 3,
              .mbps = 2,
              .hubs = fmt::format(R"({{ name = "a", routers = {} }}, {{ name = "b", routers = 1 }},
                                     {{ name = "c", routers = 1 }})",
                                  routers),
              .production = routers < 3 ? R"(survive = "hub")" : R"(survive = "router")",
              .network = network(),
              .operators = "per_minute = 300",
              .events = fmt::format(R"({{ at_s = 1, for_s = 1, do = "kill", node = "a/r{}" }})", dead)})
          .finish();
    }
  }
}

/// Has each batch of media also arrive as `alter` leaves it, `after` it was sent. Returns the packets so far.
std::shared_ptr<double> echo_media(Fabric& fabric, Duration after,
                                   const std::function<void(MutableBytes)>& alter) {
  auto packets = std::make_shared<double>();
  fabric.run_to(0s);
  fabric.tap_media([=, &fabric](const NodeConfig& /*sender*/, const Address& from, const Batch& batch) {
    Datagrams echo{from, batch.peer, {batch.bytes.begin(), batch.bytes.end()}, batch.packet_bytes};
    for (std::size_t at = 0; at < echo.bytes.size(); at += echo.packet_bytes)
      alter(std::span(echo.bytes).subspan(at, echo.packet_bytes));
    fabric.world.after(after, [=, &fabric] {
      *packets += packets_in(batch);
      fabric.world.inject(echo);
    });
    return true;
  });
  return packets;
}

// Each path loses another packet of every frame, so a frame is whole only where somebody merges it.
TEST(Nodes, ACarriedCameraIsMergedThoughTheReplicaWhoseTaskItWasDiesAndReturns) {
  for (const auto& [router, delay_ms] : {std::pair("a/r1", 50), {"a/r2", 50}, {"a/r3", 50}, {"a/r1", 200}}) {
    SCOPED_TRACE(fmt::format("{} at {} ms", router, delay_ms));
    Fabric fabric(
        {.seconds = 2.5,
         .cameras = 6,
         .delay_ms = static_cast<double>(delay_ms),
         .production = R"(survive = "router", carry = "all")",
         .network = R"(protection = "duplicate", paths = 3, delay_ms = 2, jitter_ms = 0, loss = 0)",
         .events = fmt::format(R"({{ at_s = 0.5, for_s = 0.7, do = "kill", node = "{}" }})", router)});
    fabric.run_to(0s);
    int holes = 0;
    fabric.tap_media([&](const NodeConfig& sender, const Address& from, const Batch& batch) {
      if (sender.role != Role::kVenue) return true;
      Datagrams rest{from, batch.peer, {}, batch.packet_bytes};
      batch.for_each_packet([&](Bytes packet) {
        if (Packet::parse(packet)->header.index == batch.path) {
          ++holes;
        } else {
          rest.bytes.insert(rest.bytes.end(), packet.begin(), packet.end());
        }
      });
      fabric.world.after(2ms, [&, rest] { fabric.world.inject(rest); });
      return false;
    });
    fabric.finish();
    EXPECT_GE(holes, 3 * 8 * 50);
  }
}

TEST_P(Protected, ForgeriesThatArriveFirstAreCountedAndCostNothing) {
  Fabric fabric({.production = R"(survive = "router", carry = "all")", .network = network()});
  Chance chance(1);
  const auto forged = echo_media(fabric, 0s, [&](MutableBytes packet) {
    const auto reach = static_cast<double>(chance.share() < 0.5 ? sizeof(PacketHeader) : packet.size());
    packet[static_cast<std::size_t>(chance.share() * reach)] ^= 1 << static_cast<int>(chance.share() * 8);
  });
  EXPECT_EQ(fabric.first_alarm("v", "congested", 5s), "");
  fabric.finish();
  EXPECT_GT(fabric.sum("a/", "media_packets_forged_total"), *forged / 2);
}

TEST_P(Protected, JunkIsCountedAndCostsNothing) {
  Fabric fabric({.network = network()});
  Chance chance(1);
  const auto junk = echo_media(fabric, 0s, [&](MutableBytes packet) {
    for (auto& byte : packet.first(sizeof(PacketHeader)))
      byte = static_cast<std::uint8_t>(chance.share() * 256);
  });
  fabric.finish();
  fabric.world.tap = nullptr;
  fabric.world.run_for(10ms);  // The last of it is still in the sockets.
  EXPECT_EQ(
      fabric.sum("a/", "media_packets_malformed_total") + fabric.sum("a/", "media_packets_forged_total"),
      *junk);
}

TEST_P(Protected, ReplaysAreCountedAndCostNothing) {
  for (const Duration after : {60ms, 640ms, 1280ms}) {
    SCOPED_TRACE(to_ms(after));
    Fabric fabric({.network = network()});
    const auto replayed = echo_media(fabric, after, [](MutableBytes /*packet*/) {});
    EXPECT_EQ(fabric.first_alarm("v", "congested", 5s), "");
    fabric.finish();
    EXPECT_GT(
        fabric.sum("a/", "media_packets_surplus_total") + fabric.sum("a/", "media_packets_untimely_total"),
        *replayed * 0.9);
  }
}

}  // namespace
}  // namespace framelock::sim
