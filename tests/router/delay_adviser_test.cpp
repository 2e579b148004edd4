#include "router/delay_adviser.h"

#include <gmock/gmock.h>

namespace framelock {
namespace {

using testing::DoubleNear;
using testing::Pointwise;

TEST(DelayAdviser, EachFigureKeepsTheWorstFrameForItsOwnWindow) {
  DelayAdviser adviser;
  Show show;
  show.outputs[Id{1}].name = "home/out1";
  Duration now{};
  /// The slack, and the clean delay over a minute and over an hour.
  const auto expect_at = [&](Duration time, const std::vector<double>& expected) {
    for (; now < time; now += 100ms)
      adviser.add(MonoTime(now), Id{1}, 200ms, now == 10s ? Advice{250ms, 260ms} : Advice{100ms, 100ms});
    Status status;
    adviser.report(MonoTime(now), show, status);
    std::vector<double> figures;
    for (const Metric& metric : status.metrics) figures.push_back(metric.value);
    EXPECT_THAT(figures, Pointwise(DoubleNear(1e-9), expected)) << to_seconds(time);
  };
  expect_at(10s, {0.1, 0.1, 0.1});
  expect_at(11s, {-0.05, 0.26, 0.26});
  expect_at(69s, {0.1, 0.26, 0.26});
  expect_at(80s, {0.1, 0.1, 0.26});
  expect_at(60min, {0.1, 0.1, 0.26});
  expect_at(66min, {0.1, 0.1, 0.1});
  now = 70min;  // Nothing has come for a while.
  expect_at(now, {0.1});
}

TEST(DelayAdviser, SaysNothingOfAnOutputThatHasLeftTheShow) {
  DelayAdviser adviser;
  adviser.add(MonoTime(), Id{1}, 200ms, Advice{100ms, 100ms});
  Status status;
  adviser.report(MonoTime(), Show{}, status);
  EXPECT_THAT(status.metrics, testing::IsEmpty());
}

}  // namespace
}  // namespace framelock
