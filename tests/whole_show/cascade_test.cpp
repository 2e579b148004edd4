
#include "media/essence.h"
#include "receiver/receiver.h"
#include "sim/show/play.h"
#include "studio.h"

namespace framelock::sim {
namespace {

const std::string kNational = R"(, { name = "es", outputs = 1, delay_ms = 300, cascade = ["home/out1"] })";
const Id kNationalOutput = id_of("es/out1");

std::string shown_downstream(Studio& studio, FrameNumber frame) {
  studio.world.run_until(studio.show->rate.capture(frame) + 400ms);
  const drill::Stream& stream = studio.record.streams.at({kNationalOutput, id_of("a/receiver")});
  const auto row = std::ranges::find(stream.rows, frame, &drill::Row::frame);
  if (row == stream.rows.end()) return "nothing";
  if (!row->picture) return "a repeat";
  const drill::Layer& layer = stream.layers_of(*row)[0];
  return layer.number == frame ? studio.show->name_of(layer.camera) : "another instant";
}

TEST(Cascade, ShowsACutUpstreamOnTheSameFrame) {
  Studio studio("", kNational);
  const FrameNumber frame = studio.press(Take{to(3)}).frame;
  EXPECT_EQ(shown_downstream(studio, frame - 1), "v1/cam1");
  EXPECT_EQ(shown_downstream(studio, frame), "v1/cam3");
}

TEST(Cascade, MarksJustTheFramesThatWereRepeatedUpstream) {
  Studio studio(R"({ at_s = 0.5, for_s = 0.2, do = "camera_off", camera = "v1/cam1" })", kNational);
  const FrameNumber first = studio.show->rate.frame_at(studio.world.now());
  int repeats = 0;
  for (FrameNumber frame = first; frame < first + 60; ++frame) {
    const bool is_repeat = studio.shown(frame) == "nothing";
    EXPECT_EQ(shown_downstream(studio, frame), is_repeat ? "a repeat" : "v1/cam1");
    repeats += is_repeat ? 1 : 0;
  }
  EXPECT_EQ(repeats, 10);
}

TEST(Cascade, IsCutToColdWithoutWaitingOutTheDelayUpstream) {
  Studio studio("", kNational);
  const auto take = [&](Id source) {
    return studio
        .submit({.operator_name = "eva",
                 .sender = "eva",
                 .production = id_of("es"),
                 .action = Take{{{kNationalOutput, {source}}}}})
        .frame;
  };
  shown_downstream(studio, take(id_of("v1/cam4")) + 100);
  const ShowTime pressed = studio.world.now();
  const FrameNumber frame = take(kOutput);
  EXPECT_LT(studio.show->rate.capture(frame) + 300ms - pressed, 150ms);
  EXPECT_EQ(shown_downstream(studio, frame - 1), "v1/cam4");
  EXPECT_EQ(shown_downstream(studio, frame), "v1/cam1");
}

/// One receiver lacks frames that the other has. What it sends once it has them again must not be faded in.
TEST(Cascade, HasNoClickWhenItsReceiversHeardDifferently) {
  const Outcome outcome = play(drill::parse_drill(R"(
    duration_s = 3
    video = { mbps = 0.1, sound_channels = 2 }
    venue = [{ name = "v1", cameras = 2 }]
    hub = [{ name = "a" }, { name = "b" }]
    network = { delay_ms = 40, loss = 0 }
    production = [
      { name = "world", hub = "a", outputs = 1, deliver = ["a", "b"] },
      { name = "es", hub = "b", outputs = 1, delay_ms = 400, cascade = ["world/out1"] },
    ]
    operators = { per_minute = 0 }
    event = [{ at_s = 0.5, for_s = 0.5, do = "cut", node = "a/receiver", inbound = true, excuses = ["a/receiver"] }])"));
  EXPECT_TRUE(outcome.passed()) << outcome.to_string();
  EXPECT_GT(outcome.verdict.excused_silences, 0);
}

/// Keeps each output's sound as it is handed on.
struct SoundTape final : Outlet {
  void hand_on(const Playout& playout) override {
    if (playout.essence != Essence::kSound || playout.layers.empty()) return;
    Buffer grain;
    playout.layers.front()->copy_to(grain);
    const Bytes sound = read_sound(grain).value().samples;
    samples[{playout.output, playout.frame}].assign(sound.begin(), sound.end());
  }
  PerLayer count_packets(const Show& /*show*/, const Output& /*output*/,
                         std::span<const GrainPtr> /*layers*/) const override {
    return {1};
  }

  std::map<std::pair<Id, FrameNumber>, Buffer> samples;
};

TEST(Cascade, FadesACutUpstreamAsItIsFadedThere) {
  SoundTape tape;
  Studio studio("", kNational, 0.1, 2);
  Machine& receiver = studio.cluster.machine(id_of("a/receiver"));
  receiver.kill();
  receiver.start<Receiver>(studio.as_version(studio.show)).connect(tape);
  studio.world.run_for(3s);
  const FrameNumber cut = studio.press(Take{to(3)}).frame;
  studio.world.run_for(1s);
  const auto is_alike = [&](FrameNumber frame) {
    return tape.samples.at({kOutput, frame}) == tape.samples.at({kNationalOutput, frame});
  };
  ASSERT_TRUE(is_alike(cut - 1) && is_alike(cut + 1));
  EXPECT_TRUE(is_alike(cut));
}

TEST(VenueInAHub, ReachesItThroughTheLossOfAnyRouter) {
  const Outcome outcome = play(drill::parse_drill(R"(
    duration_s = 2
    video = { mbps = 1 }
    venue = [{ name = "replay", hub = "a", cameras = 3 }]
    hub = [{ name = "a" }]
    production = [{ name = "es", outputs = 1, delay_ms = 40, carry = "all" }]
    operators = { per_minute = 0 }
    event = [{ at_s = 0.5, do = "kill", node = "a/r3" }])"));
  EXPECT_TRUE(outcome.passed()) << outcome.to_string();
}

/// Both productions downstream have the least delay that a show file may give them.
TEST(Cascade, LosesNoFrameToATwinARouterOrAPath) {
  const Outcome outcome = play(drill::parse_drill(R"(
    duration_s = 13
    video = { mbps = 2, sound_channels = 2 }
    venue = [{ name = "v1", cameras = 2 }, { name = "replay", hub = "a", cameras = 1 }]
    hub = [{ name = "a", receivers = 2 }, { name = "b" }]
    network = { delay_ms = 40, loss = 0 }
    production = [
      { name = "world", hub = "a", outputs = 1 },
      { name = "near", hub = "a", outputs = 1, delay_ms = 231, cascade = ["world/out1"], venues = ["replay"] },
      { name = "far", hub = "b", outputs = 1, delay_ms = 271, cascade = ["world/out1"], venues = ["replay"] },
    ]
    operators = { count = 4, per_minute = 300 }
    event = [
      { at_s = 0.5, for_s = 0.5, do = "kill", node = "a/receiver" },
      { at_s = 4, for_s = 0.5, do = "kill", node = "a/receiver2" },
      { at_s = 7.5, for_s = 0.5, do = "kill", node = "a/r1" },
      { at_s = 11.5, for_s = 0.5, do = "cut", site = "a", paths = [1] },
    ])"));
  EXPECT_TRUE(outcome.passed()) << outcome.to_string();
}

}  // namespace
}  // namespace framelock::sim
