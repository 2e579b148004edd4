#include <gmock/gmock.h>

#include "hand_off/health.h"
#include "sidecar/process.h"
#include "support/command.h"
#include "wire/codec.h"

namespace framelock::sidecar {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::vector<std::string> alarms_of(const Status& status) {
  std::vector<std::string> alarms;
  alarms.reserve(status.alarms.size());
  for (const Alarm& alarm : status.alarms) alarms.push_back(alarm.kind + ": " + alarm.text);
  return alarms;
}

/// A shell stands for the sidecar. Time passes only when the test says so.
class Supervision : public testing::Test {
 protected:
  void run(const std::string& script) {
    process_ = std::make_unique<Process>(std::vector<std::string>{"sh", "-c", script}, "sh");
  }

  Status poll() {
    Status status;
    process_->poll(now_, "p/out/bbc", status);
    return status;
  }

  double metric(std::string_view name) {
    const Status status = poll();
    const auto found = std::ranges::find(status.metrics, name, &Metric::name);
    return found != status.metrics.end() ? found->value : -1;
  }

  Scratch folder_;
  std::unique_ptr<Process> process_;
  MonoTime now_{1h};
};

TEST_F(Supervision, OneThatKeepsEndingIsStartedLessAndLessOftenUnderAnAlarmWithItsLastWords) {
  run("echo first >&2; echo no such codec >&2; exit 2");
  double restarts = 0;
  for (const Duration pause : {250ms, 500ms, 1000ms, 2000ms, 4000ms, 8000ms, 8000ms}) {
    ++restarts;
    ASSERT_TRUE(eventually([&] { return metric("sidecar_restarts_total") == restarts; }));
    now_ += pause - 1ms;
    EXPECT_THAT(alarms_of(poll()), ElementsAre("sidecar_down: The process of p/out/bbc ended with status 2, "
                                               "after \"no such codec\". It will be started again."));
    now_ += 1ms;
    EXPECT_THAT(alarms_of(poll()), ElementsAre(HasSubstr("has been started again")));
  }
}

TEST_F(Supervision, ItsReportIsTheNodesUntilItFallsSilent) {
  const Buffer report =
      encode(Status{{{"hand_off_frames_total", {}, 7}}, {{"hand_off_slow", "", "is slow"}}});
  run("cat " + folder_.write("report", std::string(report.begin(), report.end())).string() +
      "; exec sleep 600");
  ASSERT_TRUE(eventually([&] { return metric("hand_off_frames_total") == 7; }));
  EXPECT_THAT(alarms_of(poll()), ElementsAre("hand_off_slow: p/out/bbc is slow"));
  EXPECT_EQ(poll().alarms.at(0).subject, "p/out/bbc");

  now_ += Process::kPatience + 1ms;
  EXPECT_THAT(alarms_of(poll()), ElementsAre(HasSubstr("stopped answering")));
  EXPECT_EQ(metric("sidecar_up"), 0);
}

TEST_F(Supervision, OneThatWillNotRetireIsKilled) {
  run("trap '' TERM; touch " + (folder_ / "ready").string() + "; exec sleep 600");
  poll();
  ASSERT_TRUE(eventually([&] { return exists(folder_ / "ready"); }));
  EXPECT_FALSE(process_->retire(now_));
  EXPECT_TRUE(eventually([&] { return process_->retire(now_ + 2 * Process::kTimeToHangUp); }));
}

TEST(HandOffHealth, EachTroubleRaisesItsAlarmForAsLongAsItLasts) {
  MonoTime now{1h};
  hand_off::Health health(now);
  hand_off::Readings readings{.why_no_taker = "far:9000 does not answer"};
  const auto after = [&](Duration wait, std::uint64_t frames = 50) {
    readings.frames += frames;
    return alarms_of(health.judge(now += wait, readings));
  };
  EXPECT_THAT(after(1s, 0), IsEmpty());
  EXPECT_THAT(after(3s), ElementsAre("hand_off_no_taker: has no taker: far:9000 does not answer"));
  readings.why_no_taker.clear();
  EXPECT_THAT(after(1s), IsEmpty());
  EXPECT_THAT(after(2s, 0), ElementsAre(HasSubstr("hand_off_input: gets no frames")));
  readings.link.dropped_packets = 1;
  readings.patched_frames = readings.skipped_frames = 1;
  EXPECT_THAT(after(1s), ElementsAre(HasSubstr("lacks packets"), HasSubstr("hand_off_slow"),
                                     HasSubstr("hand_off_loss")));
  EXPECT_THAT(after(3s), IsEmpty());
}

}  // namespace
}  // namespace framelock::sidecar
