// Real nodes in the simulated world, and whether twins hand on the same stills, repeats and fades.
#include <gmock/gmock.h>

#include <random>

#include "drill/file/drill_file.h"
#include "link/rig.h"
#include "receiver/receiver.h"
#include "router/router.h"
#include "schedule/lease_holder.h"
#include "sim/show/founding.h"
#include "sim/show/play.h"
#include "venue/venue.h"

namespace framelock::sim {
namespace {

const std::array<std::string, 2> kTwins{"london/receiver", "london/receiver2"};

std::string show_text(std::string_view camera, std::string_view output, bool has_twins = true) {
  return "name = \"twins\"\nvideo = { mbps = 1 }\nnetwork = { delay_ms = 20 }\n" + venue_text(1, 1) +
         fmt::format(R"(
    camera = [{{ name = "cam1", {} }}]
    [[hub]]
    name = "london"
    router = [{{ address = "10.2.1.1:7000" }}, {{ address = "10.2.1.2:7000" }}, {{ address = "10.2.1.3:7000" }}]
    desk = {{ address = "10.2.1.4:7000" }}
    receiver = [{{ address = "10.2.2.1:7000" }}, {{ address = "10.2.2.2:7000"{} }}]
    [[production]]
    name = "world"
    deliver = "london/receiver"
    [[production.output]]
    name = "out1"
    initial = "v1/cam1"
    {})",
                     camera, has_twins ? R"(, twin_of = "receiver")" : "", output);
}

constexpr std::string_view kSound = R"(sound.format = "L24/48000/2")";

struct Tape final : Outlet {
  struct Frame {
    bool repeat = false;
    Buffer bytes;
    std::optional<PerLayer> sequences;
    std::uint32_t settings = 0;
    bool operator==(const Frame&) const = default;
  };

  void hand_on(const Playout& playout) override {
    Frame& frame =
        frames[{playout.essence, playout.frame}] = {playout.repeat, {}, playout.sequences, playout.settings};
    if (!playout.layers.empty()) playout.layers.front()->copy_to(frame.bytes);
  }
  PerLayer count_packets(const Show& /*show*/, const Output& /*output*/,
                         std::span<const GrainPtr> /*layers*/) const override {
    return {3};
  }

  std::map<std::pair<Essence, FrameNumber>, Frame> frames;
};

struct Pair : Rig {
  /// What a device makes of the two legs, in frames.
  struct Merged {
    int fresh = 0;
    int repeats = 0;
    int gaps = 0;
    int unlike = 0;
  };

  /// The machines are those of `text`, but they start with `earlier` if it is given.
  explicit Pair(const std::string& text, const std::string& earlier = "") : Rig(text) {
    if (!earlier.empty()) show = parse_show(earlier);
    for (Machine& each : world.machines()) {
      if (each.config().role == Role::kVenue) each.start<Venue>(show);
      if (each.config().role == Role::kRouter)
        each.start<Router>(show, found_eras(disks.emplace_back(world, 1), *show, each.config().id));
    }
    for (const int side : {0, 1}) start_twin(side);
    world.run_for(4s);
  }
  ~Pair() {
    for (Machine& each : world.machines()) each.kill();
  }

  void start_twin(int side) { machine(kTwins.at(side)).start<Receiver>(show).connect(tapes.at(side)); }
  /// The second twin loses that share of what it sends and gets.
  void sicken(unsigned percent) {
    world.tap = [percent, dice = std::minstd_rand(percent),
                 sick = machine(kTwins[1]).config().paths[kLan].address](const Machine&, const Address& from,
                                                                         const Batch& batch) mutable {
      return (from.ip != sick.ip && batch.peer.ip != sick.ip) || dice() % 100 >= percent;
    };
  }
  Merged watch(Essence essence, Duration span) {
    const FrameNumber first = show->rate.frame_at(world.now());
    world.run_for(span + 300ms);
    Merged merged;
    for (FrameNumber frame = first; frame < first + show->rate.frames_in(span); ++frame) {
      const Tape::Frame* one = lookup(tapes[0].frames, std::pair(essence, frame));
      const Tape::Frame* other = lookup(tapes[1].frames, std::pair(essence, frame));
      merged.unlike += one != nullptr && other != nullptr && *one != *other ? 1 : 0;
      const Tape::Frame* either = one != nullptr ? one : other;
      ++(either == nullptr ? merged.gaps : either->repeat ? merged.repeats : merged.fresh);
    }
    EXPECT_EQ(merged.unlike, 0);
    return merged;
  }

  /// Makes that file the next version of every node but the receivers.
  void reload_senders(const Show& next) {
    for (Machine& each : world.machines()) {
      if (each.node() != nullptr && each.config().role != Role::kReceiver) each.reload(next);
    }
  }
  /// How often something of a twin's frames has changed.
  int changes_of(int side, Essence essence, auto Tape::Frame::*part) const {
    int changes = 0;
    const Tape::Frame* last = nullptr;
    for (const auto& [key, frame] : tapes.at(side).frames) {
      if (key.first != essence) continue;
      changes += last != nullptr && last->*part != frame.*part ? 1 : 0;
      last = &frame;
    }
    return changes;
  }

  std::array<Tape, 2> tapes;
  std::deque<Disk> disks;
};

TEST(TwinContent, ALossyTwinFadesNothingThatTheOtherDoesNot) {
  Pair pair(show_text(kSound, kSound));
  for (const unsigned percent : {40, 70, 85, 95}) {
    pair.sicken(percent);
    EXPECT_EQ(pair.watch(Essence::kSound, 4s).fresh, 200) << percent;
  }
}

TEST(TwinContent, OfTwoRoutersStillsBothPlayTheSame) {
  Pair pair(show_text(R"(rtp = "239.1.1.1:5004", format = "jpeg 640x360")",
                      "format = \"jpeg 640x360\"\nfallback = [\"bars\"]"));
  const auto pool = std::make_shared<SymbolPool>(symbol_bytes(*pair.show), 0, 4 * kMaxFrameBytes);
  std::uint8_t shade = 0;
  for (Machine& each : pair.world.machines()) {
    if (each.config().role != Role::kRouter) continue;
    const Buffer picture(5000, ++shade);
    dynamic_cast<Router&>(*each.node())
        .set_stills({{{{id_of("world/out1"), id_of("still/bars")}, make_grain(pool, shade, {{picture}})}}});
  }
  pair.world.run_for(8s);
  EXPECT_THAT(pair.alarms("london/r1", "stills_differ"), testing::Not(testing::IsEmpty()));
  for (const unsigned percent : {0, 20, 50, 80, 100}) {
    pair.sicken(percent);
    EXPECT_EQ(pair.watch(Essence::kPicture, 4s).fresh, 200) << percent;
  }
}

constexpr std::string_view kDarkCamera = R"(rtp = "239.1.1.1:5004", format = "jpeg 640x360")";
constexpr std::string_view kWithBars = "format = \"jpeg 640x360\"\nfallback = [\"bars\"]";

GrainPtr shaded(const Show& show, std::uint8_t shade) {
  const auto pool = std::make_shared<SymbolPool>(symbol_bytes(show), 0, 4 * kMaxFrameBytes);
  const Buffer picture(5000, shade);
  return make_grain(pool, 2U * shade, {{picture}});
}

TEST(TwinContent, AStillThatIsOnAirChangesOnOneFrameThoughTheReplicasHaveItApart) {
  for (const std::size_t late : {0, 1}) {
    Pair pair(show_text(kDarkCamera, kWithBars));
    const auto give_still = [&](Id router, const Show& show, std::uint8_t shade) {
      dynamic_cast<Router&>(*pair.world.machine(router).node())
          .set_stills({.pictures = {{{id_of("world/out1"), id_of("still/bars")}, shaded(show, shade)}},
                       .file = show.digest});
    };
    const ShowPtr next =
        parse_show(show_text(kDarkCamera, std::string(kWithBars) + "\nfallback_after_ms = 900"));
    for (const Id router : next->productions.at(id_of("world")).routers) {
      give_still(router, *pair.show, 1);
      const bool is_late = router == next->outputs.at(id_of("world/out1")).replicas.at(late);
      pair.world.after(is_late ? 11s : 9s, [&, router] {
        give_still(router, *next, 2);
        pair.world.machine(router).reload(*next);
      });
    }
    pair.world.run_for(8s);
    pair.tapes = {};
    EXPECT_EQ(pair.watch(Essence::kPicture, 2s).fresh, 100);
    EXPECT_EQ(pair.changes_of(0, Essence::kPicture, &Tape::Frame::bytes), 0);
    EXPECT_EQ(pair.watch(Essence::kPicture, 2s).fresh, 100);
    EXPECT_EQ(pair.changes_of(0, Essence::kPicture, &Tape::Frame::bytes), 1);
  }
}

std::string stamped(std::string_view stamp) {
  return show_text(
      kSound,
      fmt::format(
          R"(sound = {{ format = "L24/48000/2", rtp = {{ to = "239.2.1.1:5004", twin.to = "239.3.1.1:5004", stamp = "{}" }} }})",
          stamp));
}

TEST(TwinContent, NewSettingsBeginOnOneFrameHoweverLateATwinHasThem) {
  for (const bool is_dark : {false, true}) {
    for (const Duration late : {0s, 2s, 5s}) {
      SCOPED_TRACE(fmt::format("{} {} ms", is_dark, to_ms(late)));
      Pair pair(stamped("capture"));
      if (is_dark) pair.machine("v1").kill();
      const ShowPtr next = parse_show(stamped("playout"));
      pair.reload_senders(*next);
      pair.machine(kTwins[0]).reload(*next);
      pair.world.after(late, [&] { pair.machine(kTwins[1]).reload(*next); });
      EXPECT_EQ(pair.watch(Essence::kSound, 6s).gaps, 0);
      for (const int side : {0, 1})
        EXPECT_EQ(pair.changes_of(side, Essence::kSound, &Tape::Frame::settings), 1);
    }
  }
}

TEST(TwinContent, TwoThatBothLackTheNewSettingsGoOnWithTheOldAndSoDoesOneAlone) {
  Pair pair(stamped("capture"));
  pair.reload_senders(*parse_show(stamped("playout")));
  EXPECT_EQ(pair.watch(Essence::kSound, 5s).fresh, 250);
  pair.machine(kTwins[0]).kill();
  pair.world.run_for(1s);
  EXPECT_EQ(pair.watch(Essence::kSound, 1s).fresh, 50);
}

/// The receivers have restarted with these slates, while two routers are dead.
Pair::Merged after_a_restart(Pair& pair, std::array<std::uint8_t, 2> shades) {
  for (const char* router : {"london/r1", "london/r2"}) pair.machine(router).kill();
  pair.world.run_for(1s);
  pair.tapes = {};
  for (const int side : {0, 1}) {
    pair.start_twin(side);
    dynamic_cast<Receiver&>(*pair.machine(kTwins.at(side)).node())
        .set_slates({{id_of("world/out1"), shaded(*pair.show, shades.at(side))}});
  }
  pair.world.run_for(500ms);
  EXPECT_THAT(pair.tapes[0].frames, testing::IsEmpty());
  pair.world.run_for(4s);
  return pair.watch(Essence::kPicture, 1s);
}

TEST(TwinContent, AReceiverWithNoLastPictureRepeatsItsSlateWithOrWithoutATwin) {
  for (const bool has_twins : {false, true}) {
    Pair pair(show_text(kDarkCamera, kWithBars, has_twins));
    ASSERT_EQ(after_a_restart(pair, {7, 7}).repeats, 50);
    EXPECT_EQ(pair.tapes[0].frames.rbegin()->second.bytes, Buffer(5000, 7));
  }
}

TEST(TwinContent, OfTwoSlatesThatDifferNeitherIsSent) {
  Pair pair(show_text(kDarkCamera, kWithBars));
  EXPECT_EQ(after_a_restart(pair, {7, 8}).gaps, 50);
}

constexpr const char* kShowWithData = R"(
    name = "twins"
    video = { mbps = 1 }
    network = { delay_ms = 20, protection = "duplicate" }
    [[venue]]
    name = "v1"
    gateway = [{ address = "10.1.1.1:7000" }, { address = "10.1.1.2:7000" }]
    camera = [{ name = "cam1", rtp = "239.1.1.1:5004", format = "jpeg 640x360", data.rtp = "239.1.1.2:5004" }]
    [[hub]]
    name = "london"
    router = [{ address = "10.2.1.1:7000" }, { address = "10.2.1.2:7000" }, { address = "10.2.1.3:7000" }]
    desk = { address = "10.2.1.4:7000" }
    receiver = [{ address = "10.2.2.1:7000" }, { address = "10.2.2.2:7000", twin_of = "receiver" }]
    [[production]]
    name = "world"
    deliver = "london/receiver"
    [[production.output]]
    name = "out1"
    format = "jpeg 640x360"
    replicas = ["london/r1", "london/r2"]
    data.rtp = { to = "239.2.1.1:5004", twin = { to = "239.2.1.2:5004" } })";

/// Each replica hears one twin gateway, and each twin receiver one replica. Each frame has 40 bytes at
/// the first gateway, and that many at the second.
Pair::Merged with_two_versions_of_data(std::size_t seconds_bytes) {
  Pair pair(kShowWithData);
  // Media passes only between machines whose addresses end alike, and between the receivers.
  pair.world.tap = [](const Machine& sender, const Address& from, const Batch& batch) {
    const bool is_note =
        sender.config().role == Role::kReceiver && batch.peer.ip_string().starts_with("10.2.2.");
    const bool is_control = std::ranges::any_of(sender.config().paths,
                                                [&](const Endpoint& path) { return path.address == from; });
    return is_control || is_note || from.ip_string().back() == batch.peer.ip_string().back();
  };
  const Id data = pair.show->cameras.at(id_of("v1/cam1")).data.value().flow;
  const FrameNumber first = pair.show->rate.frame_at(pair.world.now()) + 1;
  for (FrameNumber frame = first; frame < first + 200; ++frame) {
    pair.world.at(pair.show->rate.capture(frame), [&, frame] {
      const auto shade = static_cast<std::uint8_t>(frame);
      dynamic_cast<Venue&>(*pair.machine("v1/g1").node()).deliver(data, frame, Buffer(40, shade));
      dynamic_cast<Venue&>(*pair.machine("v1/g2").node()).deliver(data, frame, Buffer(seconds_bytes, shade));
    });
  }
  pair.world.run_for(1s);
  return pair.watch(Essence::kData, 2s);
}

TEST(TwinContent, PartialDataIsNotPlayedBesideTheWhole) {
  EXPECT_EQ(with_two_versions_of_data(24 + 1).fresh, 100);
}

/// So a gateway that called more frames partial would lose more cues.
TEST(TwinContent, WithOneTwinAndOneReplicaDownALoneCueAirsOnlyIfItIsCalledWhole) {
  for (const std::size_t bytes : {24, 24 + 1}) {
    Pair pair(kShowWithData);
    pair.machine(kTwins[1]).kill();
    pair.machine("london/r2").kill();
    pair.world.run_for(1s);
    const Id data = pair.show->cameras.at(id_of("v1/cam1")).data.value().flow;
    const FrameNumber frame = pair.show->rate.frame_at(pair.world.now()) + 10;
    pair.world.at(pair.show->rate.capture(frame), [&] {
      for (const char* gateway : {"v1/g1", "v1/g2"})
        dynamic_cast<Venue&>(*pair.machine(gateway).node()).deliver(data, frame, Buffer(bytes, 1));
    });
    EXPECT_EQ(pair.watch(Essence::kData, 2s).fresh, is_partial_data(bytes) ? 0 : 1);
  }
}

TEST(TwinContent, OfTwoVersionsThatEachPassForTheOnlyOneNeitherIsSent) {
  EXPECT_EQ(with_two_versions_of_data(24).gaps, 100);
}

TEST(TwoReplicas, AFrameThatTheyMakeFromDifferentSourcesIsNotPlayed) {
  // Both replicas send every frame of a sound as small as this.
  constexpr std::string_view kMono = R"(sound.format = "L16/48000/1")";
  const std::string text = show_text(fmt::format(R"({0} }}, {{ name = "cam2", {0})", kMono), kMono, false);
  for (const auto& [replica, has_leases] : {std::pair(0, true), {1, true}, {0, false}, {1, false}}) {
    SCOPED_TRACE(has_leases);
    Pair pair(has_leases ? text : replaced(text, "[[production]]", "[[production]]\nslack_ms = 20"));
    ASSERT_EQ(pair.watch(Essence::kSound, 1s).fresh, 50);
    // As if by bad memory, one router has another camera's sound for the one on air.
    const auto spoiled = std::make_shared<Show>(*pair.show);
    std::swap(spoiled->cameras.at(id_of("v1/cam1")).sound, spoiled->cameras.at(id_of("v1/cam2")).sound);
    const Id router = spoiled->outputs.at(id_of("world/out1")).replicas.at(replica);
    pair.world.machine(router).start<Router>(spoiled, pair.disks.emplace_back(pair.world, 1));
    pair.world.run_for(5s);
    EXPECT_EQ(pair.watch(Essence::kSound, 1s).repeats, 50) << replica;
  }
}

TEST(TwoReplicas, AFrameOnWhichTheirLeasesDifferIsDisputedWhicheverComesNext) {
  constexpr Id kOut{1};
  LeaseHolder holder(1);
  const auto hear = [&](FrameNumber tick, Id camera) {
    Lease lease{.tick = tick, .reach = 4};
    lease.cuts[kOut] = {{90, {Id{10}}}, {102, {camera}}};
    holder.hear(lease);
  };
  hear(100, Id{20});
  hear(100, Id{20});
  EXPECT_FALSE(holder.is_disputed(kOut, 102));
  hear(100, Id{21});
  hear(101, Id{20});
  for (FrameNumber frame = 100; frame <= 105; ++frame)
    EXPECT_EQ(holder.is_disputed(kOut, frame), frame >= 102 && frame <= 104) << frame;
}

TEST(TwinContent, OneThatIsGainedInABreakSendsNoBlackBesideTheOthersRepeats) {
  Pair pair(show_text(kSound, kSound), show_text(kSound, kSound, false));
  pair.machine(kTwins[1]).kill();
  pair.machine("v1").cameras_off = {id_of("v1/cam1")};
  pair.world.run_for(1s);
  pair.show = parse_show(show_text(kSound, kSound));
  for (const Role role : {Role::kVenue, Role::kRouter, Role::kReceiver}) {
    for (Machine& each : pair.world.machines()) {
      if (each.config().role == role && each.node() != nullptr) each.node()->reload(pair.show);
    }
    pair.world.run_for(100ms);
  }
  EXPECT_EQ(pair.watch(Essence::kPicture, 1s).repeats, 50);
  pair.start_twin(1);
  EXPECT_EQ(pair.watch(Essence::kPicture, 4s).repeats, 200);
  pair.machine("v1").cameras_off = {};
  pair.world.run_for(1s);
  pair.machine(kTwins[0]).kill();
  EXPECT_EQ(pair.watch(Essence::kPicture, 1s).fresh, 50);
}

/// One replica is so late that its version of a cut in sound comes after both twins have promised the
/// other's.
TEST(TwinContent, ACopyThatWasPromisedIsPlayedThoughAPreferredOneComes) {
  const Outcome outcome = play(drill::parse_drill(R"(
    seed = 16
    duration_s = 3.5
    video = { fps = "25", mbps = 0.2, size_spread = 0.5, sound_channels = 1 }
    network = { protection = "duplicate", delay_ms = [20, 80], loss = 0, paths = 4, mtu = 9000 }
    venue = [
      { name = "v1", cameras = 4, gateways = 2, workers = 1, clock_offset_ms = -15781, clock_drift_ppm = 104 },
      { name = "v2", cameras = 4, gateways = 2, workers = 2, clock_offset_ms = 37068, clock_drift_ppm = 22 },
    ]
    hub = [
      { name = "a", routers = 1, receivers = 2, workers = 1 },
      { name = "b", routers = 1, receivers = 2, workers = 3 },
      { name = "c", routers = 1, receivers = 2, workers = 1, clock_offset_ms = -47256, clock_drift_ppm = -65 },
    ]
    expect = { min_acked_share = 0.9, max_cut_ms = 2000 }
    event = [
      { at_s = 0.8628, for_s = 1.9141, do = "delay", extra_ms = 110.9, node = "b/r1" },
    ]
    [[production]]
    name = "world"
    hub = "a"
    outputs = 2
    layers = 1
    delay_ms = 150
    survive = "hub"
    deliver = ["a", "b"]
    carry = "needed"
    fallback = ["black", "v1/cam1"]
    fallback_after_ms = 100
    [operators]
    count = 10
    per_minute = 1200
    preview_share = 0.4
    remote_share = 0.3
    exact_share = 0.2
    exact_ahead_ms = [-100, 2500]
    salvo_share = 0.15)"));
  EXPECT_TRUE(outcome.passed()) << outcome.to_string();
}

}  // namespace
}  // namespace framelock::sim
