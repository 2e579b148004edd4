// A take with the usual patience lands at the slowest rate, and behind a long delay.
#include "studio.h"

namespace framelock::sim {
namespace {

struct Stage {
  drill::Drill drill;
  drill::Staging staging{drill};
  World world{staging.network()};
  drill::Record record;
  SimCluster cluster{drill, staging, world, record};
  ShowPtr show = staging.whole_show(staging.opening());
  std::deque<Answer> answers;

  Stage(int fps, int delay_ms, const std::string& events = "", bool in_three_hubs = false)
      : drill(drill::parse_drill(fmt::format(R"(
          video = {{ mbps = 0.1, fps = "{}" }}
          venue = [{{ name = "v1", cameras = 4 }}]
          hub = [{{ name = "a" }}{}]
          network = {{ delay_ms = 40, loss = 0 }}
          production = [{{ name = "home", outputs = 1, delay_ms = {}, survive = "{}" }}]
          event = [{}])",
                                             fps, in_three_hubs ? R"(, { name = "b" }, { name = "c" })" : "",
                                             delay_ms, in_three_hubs ? "hub" : "router", events))) {
    spdlog::set_level(spdlog::level::off);
    cluster.start_events();
    world.run_for(8s);
  }

  /// The answer is filled in when it comes.
  const Answer& send(Action action, const std::string& name = "anna") {
    return send({name, name, {}, show->rate.frame_at(world.now()), {}, kHome, std::move(action)});
  }
  const Answer& send(const Press& press) {
    Answer& answer = answers.emplace_back();
    Desk* desk = cluster.desk(id_of("a/desk"));
    desk->post([=, &answer](MonoTime now) {
      desk->submit(now, press, [&answer](const Answer& given) { answer = given; });
    });
    return answer;
  }

  const std::vector<drill::Row>& rows() const {
    return record.streams.at({kOutput, id_of("a/receiver")}).rows;
  }
  void expect_no_repeat_from(FrameNumber first) const {
    ASSERT_GT(rows().back().frame, first);
    for (const drill::Row& row : rows()) EXPECT_TRUE(row.frame < first || row.picture) << row.frame - first;
  }
};

const Take kOfPreview{{{kOutput, {}}}};

TEST(SlowRate, ATakePressedLateInItsFrameHasAllItsPatience) {
  Stage stage(1, 200);
  stage.world.run_until(stage.show->rate.capture(stage.show->rate.frame_from(stage.world.now())) + 900ms);
  const Answer& take = stage.send(Take{to(1)});
  stage.world.run_for(3s);
  EXPECT_EQ(take.result, Result::kAck) << explain(take.reason);
}

TEST(SlowRate, ATakeLandsThoughItIsPressedJustBeforeAFrameLeaves) {
  const auto answer_to_a_press = [](Duration before) {
    Stage stage(1, 200);
    const Rate rate = stage.show->rate;
    const FrameNumber frame = rate.frame_from(stage.world.now());
    stage.world.run_until(stage.show->productions.at(kHome).due(rate, frame) - before);
    const Answer& take = stage.send(Take{to(1)});
    stage.world.run_for(3s);
    return take;
  };
  ASSERT_EQ(answer_to_a_press(100ms).result, Result::kAck);
  const Answer take = answer_to_a_press(5ms);
  EXPECT_EQ(take.result, Result::kAck) << explain(take.reason);
}

TEST(SlowRate, ATakeThatIsDatedFinelyIsNeverObeyedPastItsPatience) {
  Stage stage(1, 200);
  for (int phase = 0; phase < 10; ++phase) {
    // The desk leaves a numbered command for the routers to judge.
    Press press{"anna", "anna", phase, {}, {}, kHome, Take{to(1)}};
    press.pressed_time = stage.world.now() - 1510ms;
    press.pressed_frame = stage.show->rate.frame_at(*press.pressed_time);
    const Answer& take = stage.send(press);
    stage.world.run_for(3100ms);
    EXPECT_EQ(take.reason, Reason::kHeldUp) << phase;
  }
}

class LongDelayInHubs : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(OneOrThree, LongDelayInHubs, testing::Bool());

TEST_P(LongDelayInHubs, ATakeOfAFreshPreviewLandsOnItsBacklog) {
  for (const Duration pause : {0ms, 7ms, 20ms, 100ms}) {
    Stage stage(50, 1200, "", GetParam());
    stage.send(Preview{to(2)});
    stage.world.run_for(pause);
    const Answer& take = stage.send(kOfPreview);
    stage.world.run_for(3s);
    ASSERT_EQ(take.result, Result::kAck) << explain(take.reason);
    EXPECT_LT(stage.show->productions.at(kHome).due(stage.show->rate, take.frame), stage.world.now() - 2s);
    stage.expect_no_repeat_from(take.frame);
  }
}

TEST_P(LongDelayInHubs, ABacklogVouchesForNoCameraThatIsPreviewedMeanwhile) {
  for (const Duration pause : {0ms, 15ms, 40ms, 80ms}) {
    Stage stage(50, 1200, "", GetParam());
    const FrameNumber first = stage.rows().back().frame;
    stage.send(Preview{to(2)});
    stage.send(kOfPreview);
    stage.world.run_for(pause);
    stage.send(Preview{to(3)}, "ben");
    stage.world.run_for(3s);
    stage.expect_no_repeat_from(first);
  }
}

TEST(LongDelay, AColdTakeWithAWarningIsObeyed) {
  Stage stage(50, 1200, R"({ at_s = 0, do = "camera_off", camera = "v1/cam3" })");
  const Answer& take = stage.send(Take{to(3)});
  stage.world.run_for(3s);
  EXPECT_EQ(take.result, Result::kAck) << explain(take.reason);
}

TEST_P(LongDelayInHubs, ABurstOfColdTakesIsObeyed) {
  Stage stage(50, 1200, "", GetParam());
  const FrameNumber first = stage.rows().back().frame;
  for (int count = 0; count < 20; ++count) stage.send(Take{to(2 + count % 3)});
  stage.world.run_for(4s);
  for (const Answer& take : stage.answers) EXPECT_EQ(take.result, Result::kAck) << explain(take.reason);
  stage.expect_no_repeat_from(first);
}

TEST(LongDelay, APatienceThatIsAskedForBoundsTheLandingToo) {
  Stage stage(50, 1200, R"({ at_s = 0, do = "camera_off", camera = "v1/cam3" })");
  const Answer& take = stage.send({"anna", "anna", {}, {}, 1s, kHome, Take{to(3)}});
  stage.world.run_for(3s);
  EXPECT_EQ(take.reason, Reason::kCameraCold);
}

}  // namespace
}  // namespace framelock::sim
