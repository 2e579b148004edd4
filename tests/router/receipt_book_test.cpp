#include "router/receipt_book.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "drill/file/drill_file.h"
#include "drill/plan/staging.h"
#include "show/placement.h"

namespace framelock {
namespace {

ShowPtr show_with(const std::string& productions) {
  const drill::Drill drill = drill::parse_drill(R"(
      venue = [{ name = "v1", cameras = 4 }]
      hub = [{ name = "a", receivers = 2 }, { name = "b" }, { name = "c" }]
      production = [)" + productions + "]");
  const drill::Staging staging(drill);
  return staging.whole_show(staging.opening());
}

class StandingBy : public testing::Test {
 protected:
  static constexpr FrameNumber kFrame = 89'955'000'000;
  static constexpr ShowTime kAtOnce = ShowTime::min();
  static constexpr ShowTime kLater{1s};
  static constexpr ShowTime kNotAtAll = ShowTime::max();

  void hear(FrameNumber frame, Duration before_due, std::optional<std::uint32_t> salt = {}) {
    receipts.hear(show->rate.capture(frame) + 200ms - before_due, *show, self, receiver,
                  {{output, frame, salt}});
  }
  ShowTime when(FrameNumber frame, std::uint32_t salt = 0) const {
    return receipts.when({output, receiver, frame, salt}, kLater);
  }

  ShowPtr show = show_with(R"({ name = "p", hub = "a", outputs = 1, survive = "router" })");
  const Id output = id_of("p/out1");
  Id receiver = id_of("a/receiver");
  Id self = standby_of(*show, show->outputs.at(output), id_of("a"));
  ReceiptBook receipts;
};

TEST_F(StandingBy, WaitsOnlyWhileReceiptsComeInTime) {
  EXPECT_EQ(when(kFrame), kAtOnce);
  hear(kFrame, 44ms);
  EXPECT_EQ(when(kFrame), kNotAtAll);
  EXPECT_EQ(when(kFrame + 1), kAtOnce);
  hear(kFrame + 1, 46ms);
  EXPECT_EQ(when(kFrame + 16), kLater);
  EXPECT_EQ(when(kFrame + 17), kAtOnce);
}

TEST_F(StandingBy, HoldsAFrameBackWhileReceiptsComeTooLateToSpareItsFetch) {
  const auto due = [&](FrameNumber frame) { return show->rate.capture(frame) + 200ms; };
  const auto sent_at = [&](FrameNumber frame) {
    return receipts.when_to_send({output, receiver, frame, 0}, FrameTimeline(show->rate, frame, 200ms));
  };
  hear(kFrame, 19ms);
  EXPECT_EQ(sent_at(kFrame + 1), kAtOnce) << "it was too late to spare anything";
  hear(kFrame + 1, 30ms);
  EXPECT_EQ(sent_at(kFrame + 1), kNotAtAll);
  EXPECT_EQ(when(kFrame + 2), kAtOnce);
  EXPECT_EQ(sent_at(kFrame + 2), due(kFrame + 2) - 20ms);
  EXPECT_EQ(sent_at(kFrame + 5), due(kFrame + 3) - 20ms) << "two in a row will have had no receipt";
  receipts.set_hub_whole(false);
  EXPECT_EQ(sent_at(kFrame + 2), kAtOnce);
  receipts.set_hub_whole(true);
  hear(kFrame + 20, 60ms);
  EXPECT_EQ(sent_at(kFrame + 21), due(kFrame + 21) - 45ms) << "with time in hand it keeps its slack";
}

TEST_F(StandingBy, InAnotherHubStopsWaitingAfterTwoFramesWithNoReceipt) {
  show = show_with(R"({ name = "p", hub = "a", outputs = 1, survive = "hub" })");
  self = standby_of(*show, show->outputs.at(output), id_of("a"));
  const auto last_moment = [&](FrameNumber frame) { return show->rate.capture(frame) + 180ms; };
  const auto start_of = [&](FrameNumber frame) {
    return receipts.when({output, receiver, frame, 0}, last_moment(frame));
  };
  hear(kFrame, 40ms);
  EXPECT_EQ(start_of(kFrame + 1), last_moment(kFrame + 1));
  EXPECT_EQ(start_of(kFrame + 6), last_moment(kFrame + 2));
  hear(kFrame + 2, 40ms);
  hear(kFrame - 1, 0ms);
  EXPECT_EQ(start_of(kFrame + 6), last_moment(kFrame + 4)) << "one was withheld, and an old one came late";
}

TEST_F(StandingBy, DoesNotWaitWhileARouterOfItsHubIsDown) {
  hear(kFrame, 80ms);
  receipts.set_hub_whole(false);
  EXPECT_EQ(when(kFrame), kNotAtAll);
  EXPECT_EQ(when(kFrame + 1), kAtOnce);
}

TEST_F(StandingBy, ACutVoidsTheReceiptForACopyThatWasSentAhead) {
  hear(kFrame, 80ms, 7);
  EXPECT_EQ(when(kFrame, 7), kNotAtAll);
  EXPECT_EQ(when(kFrame, 8), kLater);
  hear(kFrame, 60ms, 8);
  EXPECT_EQ(when(kFrame, 8), kNotAtAll);
  EXPECT_EQ(when(kFrame, 7), kLater);
}

TEST_F(StandingBy, EachTwinSpeaksOnlyForItself) {
  hear(kFrame, 80ms);
  receiver = id_of("a/receiver2");
  EXPECT_EQ(when(kFrame), kAtOnce);
}

TEST_F(StandingBy, IgnoresAReceiptThatIsNotForIt) {
  hear(kFrame, 1s);
  EXPECT_EQ(when(kFrame), kAtOnce) << "the frame was not yet captured";
  const auto [one, other] = show->outputs.at(output).replicas;
  self = self == one ? other : one;
  hear(kFrame, 80ms);
  EXPECT_EQ(when(kFrame), kAtOnce) << "it is the first replica";
}

TEST(ChoiceOfStandby, IsTheFartherReplica) {
  const ShowPtr show = show_with(R"({ name = "p", hub = "a", survive = "hub", deliver = ["a", "b"] })");
  for (const auto& [id, output] : show->outputs) {
    EXPECT_EQ(standby_of(*show, output, id_of("a")), id_of("b/r1"));
    EXPECT_EQ(standby_of(*show, output, id_of("b")), id_of("a/r1"));
  }
}

TEST(ChoiceOfStandby, SpreadsTheSendingOverAHubsRouters) {
  for (int outputs = 1; outputs <= 13; ++outputs) {
    const ShowPtr show =
        show_with(fmt::format(R"({{ name = "p", hub = "a", outputs = {}, survive = "router" }})", outputs));
    for (const Id router : show->sites.at(id_of("a")).routers) {
      const auto firsts = std::ranges::count_if(show->outputs, [&](const auto& entry) {
        return std::ranges::count(entry.second.replicas, router) > 0 &&
               standby_of(*show, entry.second, id_of("a")) != router;
      });
      EXPECT_GE(firsts, outputs / 3);
      EXPECT_LE(firsts, (outputs + 2) / 3);
    }
  }
}

}  // namespace
}  // namespace framelock
