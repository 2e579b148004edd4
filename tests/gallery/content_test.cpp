#include <gtest/gtest.h>

#include "proxy/content_judge.h"
#include "proxy/content_monitor.h"

namespace framelock::proxy {
namespace {

using enum ContentFault;

constexpr ContentWatch kWatch{1s, 2s, 3s};

/// The first frame from `first` on that has the fault, or -1.
int first_with(ContentFault fault, const auto& judge, int first = 0) {
  for (int frame = first; frame < first + 500; ++frame) {
    if (judge(frame) == fault) return frame;
  }
  return -1;
}

/// A flat picture with an encoder's noise, and a white run of samples.
Tile tile_of(FrameNumber frame, int level, int white_from = 0, int whites = 0) {
  Tile tile(320, 180);
  std::ranges::fill(tile.planes[0], level + frame % 2 * 6);
  std::fill_n(tile.planes[0].begin() + white_from, whites, 255);
  return tile;
}

TEST(Content, BlackIsFoundUnderALogoAndEndsAtOnce) {
  ContentJudge judge({}, kWatch);
  EXPECT_EQ(first_with(kBlack, [&](int frame) { return judge.see(frame, tile_of(frame, 4, 0, 500)); }), 50);
  EXPECT_EQ(judge.see(51, tile_of(51, 40)), kNone);
}

TEST(Content, NoiseIsFrozenButASmallThingThatCreepsIsNot) {
  ContentJudge judge({}, kWatch);
  EXPECT_EQ(first_with(kFrozen, [&](int frame) { return judge.see(frame, tile_of(frame, 90, frame, 60)); }),
            -1);
  EXPECT_EQ(first_with(
                kFrozen, [&](int frame) { return judge.see(frame, tile_of(frame, 90)); }, 500),
            601);
}

TEST(Content, ACheckOfZeroIsOff) {
  ContentJudge judge({}, {0s, 2s});
  EXPECT_EQ(first_with(kBlack, [&](int frame) { return judge.see(frame, tile_of(frame, 0)); }), -1);
}

TEST(Content, TheSameCodestreamIsFrozenAndABreakStartsTheWaitAgain) {
  ContentJudge judge({}, kWatch);
  const auto same = [&](int frame) { return judge.see_coded(frame, Buffer(99, 1)); };
  EXPECT_EQ(first_with(kFrozen, same), 101);
  EXPECT_EQ(first_with(kFrozen, same, 1000), 1100);
  EXPECT_EQ(judge.see_coded(1101, Buffer(99, 2)), kNone);
}

TEST(Content, HissIsSilentButOneSampleOfOneChannelIsNotAndNorIsData) {
  ContentJudge judge({}, kWatch);
  const Buffer hiss{0xff, 0xf0, 0x00, 0x00, 0x10, 0xff};
  EXPECT_EQ(first_with(kSilent, [&](int frame) { return judge.hear(frame, {}, hiss); }), 150);
  EXPECT_EQ(judge.hear(151, {}, Buffer{0, 0, 0, 0xff, 0xc0, 0}), kNone);
  EXPECT_EQ(
      first_with(kSilent, [&](int frame) { return judge.hear(frame, {SoundEncoding::kAm824}, Buffer(8)); }),
      -1);
}

TEST(IdleSources, LoseOnlyTheAlarmsOfTheirSilence) {
  Status status;
  status.add("source_idle", {{"camera", "v/cam1"}}, 1);
  for (const char* subject : {"v/cam1", "v/cam1/data", "v/cam10"}) status.alarm("rtp_no_signal", subject, "");
  status.alarm("rtp_format", "v/cam1", "");
  drop_alarms_of_idle_sources(status);
  ASSERT_EQ(status.alarms.size(), 2U);
  EXPECT_EQ(status.alarms[0].subject, "v/cam10");
  EXPECT_EQ(status.alarms[1].kind, "rtp_format");
}

}  // namespace
}  // namespace framelock::proxy
