// Returns and tally, at a venue whose machines have no address of their own.
#include <gtest/gtest-spi.h>
#include <spdlog/spdlog.h>

#include "desk/desk.h"
#include "desk/mixers.h"
#include "drill/file/drill_file.h"
#include "link/rig.h"
#include "media/keepalive.h"
#include "receiver/receiver.h"
#include "router/router.h"
#include "show/setting.h"
#include "sim/show/founding.h"
#include "sim/show/play.h"
#include "tally/tsl.h"
#include "tally/venue_share.h"
#include "venue/venue.h"

namespace framelock::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::string_view kOneGateway = R"(bind = "10.1.1.1:7000")";
constexpr std::string_view kTwinGateways =
    R"(gateway = [{ bind = "10.1.1.1:7000" }, { bind = "10.1.1.3:7000" }])";

/// Only through this does `world/iso` reach the air.
constexpr std::string_view kCascade = R"(
    [[production]]
    name = "es"
    delay_ms = 400
    venues = ["v2"]
    cascade = ["world/iso"]
    output = { name = "out1", initial = "v2/cam2", on_air = true })";

std::string show_text(std::string_view gateways) {
  return fmt::format(R"(
    name = "cup"
    video = {{ mbps = 0.5, sound_channels = 2 }}
    network = {{ delay_ms = [20, 25, 30, 35] }}
    [[venue]]
    name = "v1"
    cameras = 4
    {}
    receiver = {{ bind = "10.1.1.2:7000", workers = 2 }}
    tally.to = "10.1.1.9:8900"
    {}{}
    [[production]]
    name = "world"
    output = [{{ name = "out1", initial = "v1/cam1", on_air = true, deliver = ["london", "v1"] }},
              {{ name = "iso", initial = "v1/cam4" }},
              {{ name = "back", initial = "v2/cam1", deliver = "v1" }}]
  )",
                     gateways, venue_text(2, 2),
                     replaced(hub_text("london", 1), "[[hub.router]]", "[[hub.router]]\nworkers = 3"));
}

/// A listener's displays, as a letter for each: Red, Green, or '-' for off.
struct LampPanel final : TallyOutlet {
  void send(const Address& /*to*/, const std::vector<Buffer>& datagrams) override {
    for (const Buffer& datagram : datagrams) {
      const std::string before = lamps;
      lamps.at(datagram.at(6)) = "-RG"[datagram.at(8) & 3];
      changes += lamps != before ? 1 : 0;
    }
  }
  void forget_all_but(const std::vector<TallyConfig>& /*listeners*/) override {}

  std::string lamps = "????";
  int changes = 0;
};

struct Monitor final : Outlet {
  void hand_on(const Playout& playout) override { ++(playout.repeat ? repeats : frames)[playout.output]; }
  PerLayer count_packets(const Show& /*show*/, const Output& /*output*/,
                         std::span<const GrainPtr> /*layers*/) const override {
    return {1};
  }

  std::map<Id, int> frames;  ///< Of picture and sound.
  std::map<Id, int> repeats;
};

class BackToTheVenue : public testing::Test, public Rig {
 protected:
  explicit BackToTheVenue(std::string_view gateways = kOneGateway, const LinkSettings& links = kRough,
                          std::string_view more = {})
      : BackToTheVenue(links, show_text(gateways) + std::string(more)) {}
  BackToTheVenue(const LinkSettings& links, const std::string& text) : Rig(text, links) {
    spdlog::set_level(spdlog::level::off);
    for (Machine& each : world.machines()) {
      const NodeConfig& config = each.config();
      if (config.role == Role::kVenue) each.start<Venue>(show).connect(panel);
      if (config.role == Role::kRouter)
        each.start<Router>(show, found_eras(disks_.emplace_back(world, 1), *show, each.config().id));
      if (config.role == Role::kDesk) each.start<Desk>(show);
      if (config.role == Role::kReceiver) each.start<Receiver>(show).connect(monitors[config.name]);
    }
    world.run_for(4s);
    for (auto& [name, monitor] : monitors) monitor = {};
    panel.changes = 0;
  }
  ~BackToTheVenue() override {
    for (Machine& each : world.machines()) each.kill();
  }

  FrameNumber press(Action action, std::string_view production = "world") {
    std::optional<Answer> answer;
    auto& desk = dynamic_cast<Desk&>(*machine("london/desk").node());
    desk.post([&](MonoTime now) {
      desk.submit(
          now, {.operator_name = "anna", .sender = "anna", .production = id_of(production), .action = action},
          [&](const Answer& given) { answer = given; });
    });
    world.run_until([&] { return answer.has_value(); }, 1min);
    EXPECT_EQ(answer.value().result, Result::kAck) << explain(answer.value().reason);
    return answer.value().frame;
  }
  static Changes to(std::string_view camera) { return {{id_of("world/out1"), {id_of(camera)}}}; }
  std::string lamps_at(ShowTime time) {
    world.run_until(time);
    return panel.lamps;
  }
  std::string lamps_after(Duration wait) { return lamps_at(world.now() + wait); }
  Monitor& at_venue() { return monitors.at("v1/receiver"); }

  LampPanel panel;
  std::map<std::string, Monitor> monitors;

 private:
  std::deque<Disk> disks_;
};

TEST_F(BackToTheVenue, ComeOnlyTheOutputsThatAreReturned) {
  world.run_for(2s);
  EXPECT_EQ(at_venue().frames, (std::map<Id, int>{{id_of("world/out1"), 200}, {id_of("world/back"), 200}}));
  EXPECT_THAT(at_venue().repeats, IsEmpty());
}

TEST_F(BackToTheVenue, AReturnRidesOutANatThatMovesOnePathAtATime) {
  for (Path path = 1; path <= show->paths; ++path) {
    machine("v1/receiver").rebind(path, Address{{10, 9, 9, path}, 40'000});
    world.run_for(2s);
  }
  EXPECT_EQ(at_venue().frames.at(id_of("world/back")), 800);
  EXPECT_THAT(at_venue().repeats, IsEmpty());
}

TEST_F(BackToTheVenue, AReturnIsSoonBackWhenANatMovesEveryPath) {
  for (Path path = 1; path <= show->paths; ++path)
    machine("v1/receiver").rebind(path, Address{{10, 9, 9, path}, 40'000});
  world.run_for(3s);
  const int repeats = at_venue().repeats[id_of("world/back")] / 2;
  EXPECT_GT(repeats, 0);
  EXPECT_NE(alarms("v1/receiver", "return_gaps"), "");
  EXPECT_EQ(alarms("v1/receiver", "repeats") + alarms("v1/receiver", "sound_missing"), "");
  EXPECT_LE(repeats, show->rate.frames_in(300ms));
  EXPECT_THAT(monitors.at("london/receiver").repeats, IsEmpty());
}

TEST_F(BackToTheVenue, KnownBugAReturnRidesOutANatThatMovesEveryPath) {
  ASSERT_THAT(at_venue().repeats, IsEmpty());
  for (Path path = 1; path <= show->paths; ++path)
    machine("v1/receiver").rebind(path, Address{{10, 9, 9, path}, 40'000});
  world.run_for(1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(at_venue().repeats, IsEmpty()), "repeats");
}

TEST_F(BackToTheVenue, AnAlarmNamesAPathWhoseMediaPortsAreShut) {
  const Address control = machine("london/r1").config().paths.at(2).address;
  world.tap = [&](const Machine& /*sender*/, const Address& /*from*/, const Batch& batch) {
    return batch.path != 2 || batch.peer.ip != control.ip || batch.peer == control;
  };
  world.run_for(6s);
  EXPECT_EQ(
      alarms("v1", "path_blocked"),
      "Path 2 to london/r1 passes probes, but no media. A firewall or NAT must let in UDP ports 7008 to "
      "7011 of 10.2.1.1.");
  for (const char* router : {"london/r1", "london/r2", "london/r3"})
    EXPECT_EQ(alarms(router, "path_blocked"), "");
  world.tap = nullptr;
  world.run_for(1s);
  EXPECT_EQ(alarms("v1", "path_blocked"), "");
  world.impair({.site = id_of("v1"), .paths = {2}});
  world.run_for(6s);
  EXPECT_EQ(alarms("v1", "path_blocked"), "") << "that is `path_down`";
}

TEST_F(BackToTheVenue, KnownBugMediaLeavesAPathWhoseMediaPortsAreShut) {
  const auto& paths = machine("london/r1").config().paths;
  std::map<Path, std::size_t> bytes;
  world.tap = [&](const Machine& /*sender*/, const Address& /*from*/, const Batch& batch) {
    const Address& control = paths.at(batch.path).address;
    if (batch.peer.ip != control.ip || batch.peer == control) return true;
    bytes[batch.path] += batch.bytes.size();
    return batch.path != 2;
  };
  world.run_for(6s);
  bytes.clear();
  world.run_for(2s);
  world.tap = nullptr;
  ASSERT_THAT(alarms("v1", "path_blocked"), HasSubstr("Path 2"));
  ASSERT_GT(bytes[1], 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(bytes[2], bytes[1] / 4), "bytes");
}

/// The copy of a keepalive that was lost would be the first to arrive.
class BackOverCleanPaths : public BackToTheVenue {
 protected:
  BackOverCleanPaths() : BackToTheVenue(kOneGateway, {}) {}
};

TEST_F(BackOverCleanPaths, ACopyOfAKeepaliveFromElsewhereDrawsNothingAway) {
  Machine& receiver = machine("v1/receiver");
  Machine& elsewhere = machine("v2");
  int copies = 0;
  int drawn_away = 0;
  world.tap = [&](const Machine& sender, const Address& /*from*/, const Batch& batch) {
    const auto packet = Packet::parse(batch.bytes);
    const Address foreign = elsewhere.config().paths.at(batch.path).address.plus(1);
    drawn_away += batch.peer == foreign ? 1 : 0;
    if (&sender != &receiver || !packet || packet->header.kind != PacketKind::kKeepalive) return true;
    world.after(50ms, [&, batch, bytes = Buffer(batch.bytes.begin(), batch.bytes.end())] {
      elsewhere.port(1).send({batch.path, batch.peer, bytes, bytes.size()});
      ++copies;
    });
    return true;
  };
  world.run_for(2s);
  world.tap = {};
  world.run_for(100ms);
  EXPECT_GT(copies, 100);
  EXPECT_EQ(drawn_away, 0);
  EXPECT_THAT(at_venue().repeats, IsEmpty());
}

TEST_F(BackOverCleanPaths, TallyFollowsABookingFarAheadThoughNothingElseHappens) {
  world.run_for(8s);  // The lead has settled.
  const FrameNumber frame = show->rate.frame_at(world.now() + 25s);
  press(Take{to("v1/cam2"), frame, frame, true});
  EXPECT_EQ(lamps_at(show->rate.capture(frame) - 50ms), "R---");
  EXPECT_EQ(lamps_at(show->rate.capture(frame) + 50ms), "RR--");
}

TEST_F(BackToTheVenue, TallyCountsOnlyWhatIsOnAirAndFollowsPreviewsAndTakes) {
  EXPECT_EQ(panel.lamps, "R---");
  press(Preview{to("v1/cam2")});
  EXPECT_EQ(lamps_after(100ms), "RG--");
  press(Take{to("v1/cam3")});
  EXPECT_EQ(lamps_after(400ms), "-GR-");
  press(Take{to("v2/cam2")});
  EXPECT_EQ(lamps_after(400ms), "-G--");
  EXPECT_EQ(panel.changes, 4);
}

struct BackOverTwoOfFourPaths : BackToTheVenue {
  BackOverTwoOfFourPaths() : BackToTheVenue(std::string(kTwinGateways) + "\npaths = 2") {}
};

TEST_F(BackOverTwoOfFourPaths, ComeEveryFrameAndLampAndNoAlarmOfTheOtherTwo) {
  press(Take{to("v1/cam3")});
  EXPECT_EQ(lamps_after(10s), "--R-");
  for (const auto& [name, monitor] : monitors) {
    EXPECT_THAT(monitor.repeats, IsEmpty()) << name;
    EXPECT_GE(monitor.frames.at(id_of("world/out1")), 1000) << name;
  }
  for (const char* node : {"v1/g1", "v1/receiver", "london/r1"}) EXPECT_EQ(alarms(node, "path_down"), "");
}

struct BackToTwoGroups : BackToTheVenue {
  BackToTwoGroups()
      : BackToTheVenue(std::string(kOneGateway) + R"(
            group = { name = "east", bind = "10.1.1.3:7000" }
            camera = { name = ["cam2", "cam3"], group = "east" })") {}
};

TEST_F(BackToTwoGroups, EachWorksTheLampsOfItsOwnCameras) {
  EXPECT_EQ(panel.lamps, "R---");
  press(Preview{to("v1/cam2")});
  EXPECT_EQ(lamps_after(3s), "RG--");
  press(Take{to("v1/cam3")});
  EXPECT_EQ(lamps_after(3s), "-GR-");
  EXPECT_EQ(panel.changes, 3);
  machine("v1").kill();
  press(Take{to("v1/cam2")});
  EXPECT_EQ(lamps_after(3s).substr(1, 2), "R-");
}

TEST_F(BackToTheVenue, ABookedCameraIsRedFromItsFirstFrameAndTheOldOneUntilItsLastHasLeft) {
  const FrameNumber frame = show->rate.frame_at(world.now() + 3s);
  press(Take{to("v1/cam2"), frame, frame});
  const ShowTime due = show->productions.at(id_of("world")).due(show->rate, frame);
  EXPECT_EQ(lamps_at(show->rate.capture(frame) - 5ms), "R---");
  EXPECT_EQ(lamps_at(show->rate.capture(frame) + 25ms), "RR--");
  EXPECT_EQ(lamps_at(due - 5ms), "RR--");
  EXPECT_EQ(lamps_at(due + 25ms), "-R--");
}

TEST_F(BackToTheVenue, TallyNeedsNoDeskAndNoOneRouterOrPath) {
  machine("london/desk").kill();
  machine("london/r1").kill();
  world.impair({.site = id_of("v1"), .paths = {1}});
  EXPECT_EQ(lamps_after(5s), "R---");
  EXPECT_EQ(panel.changes, 0);
}

TEST_F(BackToTheVenue, TallyGoesDarkWhileTheVenueIsCutOff) {
  world.impair({.lasts = 8s, .site = id_of("v1")});
  EXPECT_EQ(lamps_after(kTallyLife + 25ms), "----");
  EXPECT_THAT(alarms("v1", "tally_stale"), HasSubstr("lights no lamp at v1"));
  press(Take{to("v2/cam1")});
  press(Preview{to("v1/cam2")});
  EXPECT_EQ(lamps_after(9s), "-G--");
  EXPECT_EQ(panel.changes, 2);
  EXPECT_EQ(alarms("v1", "tally_stale"), "");
}

TEST_F(BackToTheVenue, TallyGoesDarkWhenTheScheduleStops) {
  machine("london/r1").kill();
  machine("london/r2").kill();
  EXPECT_EQ(lamps_after(1500ms), "----");
}

TEST_F(BackToTheVenue, AGatewayIsToldOnlyOfItsOwnSourcesAndOnlyIfTheFileSaysSo) {
  press(Preview{to("v2/cam2")});
  for (const char* name : {"v1", "v2"}) start(name).active = {id_of("london/r1")};
  world.run_for(1s);
  for (const char* name : {"v1", "v2"})
    send(name, "london/r1", Topic::kTallyRequest, encode(TallyRequest{id_of("world")}));
  world.run_for(200ms);
  const auto reports_at = [&](const char* name) {
    std::vector<Routing> reports;
    for (const Message& message : node(name).inbox) {
      if (message.topic == Topic::kTally)
        reports.push_back(decode<TallyReport>(message.body).value().routing);
    }
    return reports;
  };
  EXPECT_THAT(reports_at("v1"),
              ElementsAre(Routing{{id_of("world/out1"), {{{0, {id_of("v1/cam1")}}}}},
                                  {id_of("world/out1/sound1"), {{{0, {id_of("v1/cam1/sound")}}}}}}));
  EXPECT_THAT(reports_at("v2"), IsEmpty());
}

/// It takes `world/out1` as its input 1, and `world/iso` as its input 2.
class BackFromAMixer : public BackToTheVenue {
 protected:
  BackFromAMixer()
      : BackToTheVenue(
            kRough,
            replaced(
                replaced(show_text(kOneGateway), R"("v1/cam4")", R"("v1/cam4", on_air = true)"), "101:7000\"",
                R"(101:7000", mixer = { listen = "10.2.1.101:8901", accept = "10.2.1.40", inputs = [{ display = 1, output = "world/out1" }, { display = 2, output = "world/iso" }] })")) {
  }

  std::string lamps_after_mixer_says(std::size_t display, Lamp lamp, std::string_view from = "10.2.1.40") {
    auto& desk = dynamic_cast<Desk&>(*machine("london/desk").node());
    desk.post([&](MonoTime now) {
      desk.mixers().on_datagram(now, desk.self().api.mixers.at(0).listen,
                                Address::parse_ip(std::string(from)).value(),
                                tsl_display(display, lamp, "input"));
    });
    return lamps_after(100ms);
  }
};

TEST_F(BackFromAMixer, ACameraIsRedOnlyWhileTheMixerHasItsOutputOnAir) {
  EXPECT_EQ(panel.lamps, "----");
  EXPECT_NE(alarms("london/desk", "mixer_silent"), "");
  EXPECT_EQ(lamps_after_mixer_says(2, Lamp::kRed), "---R");
  EXPECT_EQ(lamps_after_mixer_says(1, Lamp::kGreen), "G--R");
  EXPECT_EQ(alarms("london/desk", "mixer_silent"), "");
  press(Take{to("v1/cam2")});
  EXPECT_EQ(lamps_after(3s), "-G-R");
  EXPECT_EQ(lamps_after_mixer_says(kEveryTslDisplay, Lamp::kOff), "----");
}

TEST_F(BackFromAMixer, OtherSendersAndOtherDisplaysLightNothing) {
  EXPECT_EQ(lamps_after_mixer_says(1, Lamp::kRed, "10.2.1.41"), "----");
  EXPECT_EQ(lamps_after_mixer_says(3, Lamp::kRed), "----");
}

TEST_F(BackFromAMixer, ItsLampsOutliveARouterAndGoDarkWithoutTheDesk) {
  EXPECT_EQ(lamps_after_mixer_says(1, Lamp::kRed), "R---");
  machine("london/r1").kill();
  EXPECT_EQ(lamps_after(3s), "R---");
  machine("london/desk").kill();
  EXPECT_EQ(lamps_after(kTallyLife + 100ms), "----");
}

class BackFromACascade : public BackToTheVenue {
 protected:
  BackFromACascade() : BackToTheVenue(kOneGateway, kRough, kCascade) {}
};

TEST_F(BackFromACascade, TallyFollowsItFromAProductionThatDoesNotUseTheVenue) {
  const Changes feed{{id_of("es/out1"), {id_of("world/iso")}}};
  EXPECT_EQ(panel.lamps, "R---");
  press(Preview{feed}, "es");
  EXPECT_EQ(lamps_after(100ms), "R--G");
  press(Take{feed}, "es");
  EXPECT_EQ(lamps_after(600ms), "R--R");

  const FrameNumber cut = press(Take{{{id_of("world/iso"), {id_of("v1/cam3")}}}});
  const ShowTime due = show->productions.at(id_of("es")).due(show->rate, cut);
  EXPECT_EQ(lamps_at(due - 5ms), "R-RR");
  EXPECT_EQ(lamps_at(due + 25ms), "R-R-");
  press(Take{{{id_of("es/out1"), {id_of("v2/cam2")}}}}, "es");
  press(Preview{{{id_of("es/out1"), {}}}}, "es");
  EXPECT_EQ(lamps_after(1s), "R---");
}

class BackToTwinGateways : public BackToTheVenue {
 protected:
  BackToTwinGateways() : BackToTheVenue(kTwinGateways) {}
};

TEST_F(BackToTwinGateways, OneThatIsCutOffDoesNotFightTheOther) {
  world.impair({.kind = NetworkEvent::Kind::kIsolate, .nodes = {id_of("v1/g1")}});
  EXPECT_EQ(lamps_after(5s), "R---");
  EXPECT_LE(panel.changes, 2);
  world.impair({.kind = NetworkEvent::Kind::kIsolate, .nodes = {id_of("v1/g2")}});
  EXPECT_EQ(lamps_after(kTallyLife + 25ms), "----");
}

/// The second camera is on air in a production whose routers are in another hub.
class TwinsOfTwoProductions : public BackToTheVenue {
 protected:
  TwinsOfTwoProductions()
      : BackToTheVenue(kTwinGateways, kRough, R"(
          hub = "london"
          survive = "router"
          [[production]]
          name = "es"
          hub = "madrid"
          survive = "router"
          output = { name = "out1", initial = "v1/cam2", on_air = true }
        )" + hub_text("madrid", 2)) {}
};

TEST_F(TwinsOfTwoProductions, LightGreenLampsWhileOneIsDown) {
  EXPECT_EQ(panel.lamps, "RR--");
  for (const char* router : {"madrid/r1", "madrid/r2", "madrid/r3"}) machine(router).kill();
  EXPECT_EQ(lamps_after(1500ms), "R---");
  press(Preview{to("v1/cam3")});
  EXPECT_EQ(lamps_after(200ms), "R-G-");
}

TEST_F(TwinsOfTwoProductions, KnownBugLightGreenLampsWhileOneIsDownAndSoIsATwin) {
  for (const char* node : {"madrid/r1", "madrid/r2", "madrid/r3", "v1/g2"}) machine(node).kill();
  ASSERT_EQ(lamps_after(5s), "R---");
  press(Preview{to("v1/cam3")});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lamps_after(2s), "R-G-"), "R---");
}

TEST_F(TwinsOfTwoProductions, LeaveTheLampsToTheOneThatHearsBoth) {
  press(Preview{to("v1/cam2")});
  world.tap = [](const Machine& sender, const Address& /*from*/, const Batch& batch) {
    return sender.config().name != "v1/g1" || !batch.peer.to_string().starts_with("10.2.2.");
  };
  EXPECT_EQ(lamps_after(5s), "RR--");
  EXPECT_NE(alarms("v1/g1", "tally_stale"), "");
  EXPECT_EQ(panel.changes, 0);
  machine("v1/g2").kill();
  world.tap = nullptr;
  press(Take{to("v1/cam3")});
  EXPECT_EQ(lamps_after(3s), "-RR-");
}

TEST(ReturnsDrill, Passes) {
  spdlog::set_level(spdlog::level::off);
  const Outcome outcome =
      play(drill::parse_drill(read_text_file(SOURCE_DIR "/drills/returns.toml"), "returns", {.mbps = 0.2}));
  EXPECT_TRUE(outcome.passed()) << outcome.to_string();
  EXPECT_TRUE(outcome.verdict.playout.contains({id_of("world/out1"), id_of("v1/receiver")}));
}

}  // namespace
}  // namespace framelock::sim
