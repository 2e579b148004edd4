// Check 3 and the excuses, for an output that shows another.
#include "drill/stage.h"

namespace framelock::drill {
namespace {

using testing::HasSubstr;

/// `world/out1` starts on camera 1, and `es/out1` on `world/out1`. Only what `es/out1` hands on is recorded.
class JudgeCascade : public testing::Test {
 protected:
  static constexpr FrameNumber kZero = 89'955'000'000;
  static constexpr FrameNumber kFrames = 100;

  Switch& take(std::string_view output, std::string_view source, FrameNumber frame) {
    return record.switches.emplace_back(Switch{.sender = "op1",
                                               .sequence = record.switches.size() + 1,
                                               .pressed = Rate().capture(kZero + frame),
                                               .changes = {{id_of(output), {id_of(source)}}},
                                               .exact = kZero + frame,
                                               .result = Result::kAck,
                                               .frame = kZero + frame});
  }

  /// Each camera from its frame on. Camera 0 stands for repeats.
  void air(const std::string& output, const std::map<FrameNumber, int>& cameras) {
    const Duration delay = show->productions.at(show->outputs.at(id_of(output)).production).delay;
    for (FrameNumber frame = -30; frame < kFrames; ++frame) {
      const int camera = std::prev(cameras.upper_bound(std::max<FrameNumber>(frame, 0)))->second;
      const ShowTime capture = Rate().capture(kZero + frame);
      const Evidence picture{numbered("v1", "cam", camera), std::to_string(kZero + frame),
                             std::to_string(capture.time_since_epoch().count())};
      record.add_line(
          show->nodes.at(id_of("london/receiver")),
          frame_line("", output, kZero + frame, camera > 0 ? &picture : nullptr, capture + delay + 10ms));
    }
  }

  std::string complaint() {
    const auto examples = judge(*show, terms, record).checks[kCameras].examples;
    return examples.empty() ? "" : examples.front();
  }

  const Drill drill = parse_drill(R"(
    venue = [{ name = "v1", cameras = 4 }]
    hub = [{ name = "london" }]
    production = [{ name = "world", outputs = 1 },
                  { name = "es", outputs = 1, delay_ms = 300, cascade = ["world/out1"] }])");
  const ShowPtr show = Staging(drill).whole_show(Lineup());
  Terms terms = Terms::of(drill, {Rate().capture(kZero), Rate().capture(kZero + kFrames)});
  Record record;
};

TEST_F(JudgeCascade, ExpectsWhatTheTakesOfBothProductionsPutThere) {
  take("world/out1", "v1/cam2", 10);
  take("es/out1", "v1/cam4", 20);
  take("world/out1", "v1/cam3", 30);
  take("es/out1", "world/out1", 40);
  air("es/out1", {{0, 1}, {10, 2}, {20, 4}, {40, 3}});
  EXPECT_EQ(complaint(), "");
  ++record.switches[0].frame;
  EXPECT_THAT(complaint(), HasSubstr("shows v1/cam2, not v1/cam1 by way of world/out1"));
}

TEST_F(JudgeCascade, HoldsItToAnUnansweredSwitchThatLandedUpstream) {
  take("world/out1", "v1/cam2", 10).result = Result::kUnknown;
  air("world/out1", {{0, 1}, {10, 2}});
  const Record upstream = record;
  air("es/out1", {{0, 1}, {10, 2}});
  EXPECT_EQ(complaint(), "");
  record = upstream;
  air("es/out1", {{0, 1}});
  EXPECT_THAT(complaint(), HasSubstr("shows v1/cam1, not v1/cam2 by way of world/out1"));
}

TEST_F(JudgeCascade, AllowsAnUnansweredSwitchThatShowedOnlyWhenTheCascadeWasCut) {
  take("es/out1", "v1/cam1", 10).result = Result::kUnknown;
  take("world/out1", "v1/cam2", 50);
  const Record takes = record;
  air("es/out1", {{0, 1}});
  EXPECT_EQ(complaint(), "");
  record = takes;
  air("es/out1", {{0, 1}, {50, 2}, {60, 1}});
  EXPECT_THAT(complaint(), HasSubstr("shows v1/cam1, not v1/cam2"));
}

TEST_F(JudgeCascade, ExcusesARepeatOnlyForWhatTheCascadeShows) {
  air("es/out1", {{0, 1}, {20, 0}, {25, 1}});
  for (const auto& [excuse, repeats] : {std::pair("v1/cam1", 0), {"world", 0}, {"v1/cam2", 5}}) {
    terms.incidents = {{EventKind::kCut, terms.judged, {}, {id_of(excuse)}}};
    EXPECT_EQ(judge(*show, terms, record).repeats, repeats) << excuse;
  }
}

}  // namespace
}  // namespace framelock::drill
