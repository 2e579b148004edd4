#include <gmock/gmock.h>

#include "rtp/free_venue.h"

namespace framelock::rtp {
namespace {

TEST(HalfRate, EachPictureIsTwoFramesAndRaisesNothing) {
  for (const Rate rate : {Rate{50}, Rate{60'000, 1001}}) {
    Venue venue(kRaw, Timing::kSt2110, rate);
    venue.reload([](RtpInput& setting) { setting.is_half_rate = true; });
    Recorder camera(kRaw, {rate.frames / 2, rate.seconds});
    for (FrameNumber frame = kToday; frame < kToday + 1200; frame += 2) {
      venue.receive(frame, camera.play(frame / 2, {noise_picture(kRaw, frame)}));
      ASSERT_EQ(venue.pictures[frame], noise_picture(kRaw, frame));
      if (frame == kToday) continue;  // One picture shows no rate.
      ASSERT_EQ(venue.pictures[frame + 1], noise_picture(kRaw, frame));
    }
    EXPECT_THAT(venue.alarms(), testing::IsEmpty());
  }
}

TEST(HalfRate, ACameraAtTheFullRateIsNamed) {
  Venue venue(kRaw);
  venue.reload([](RtpInput& setting) { setting.is_half_rate = true; });
  for (FrameNumber frame = kToday; frame < kToday + 40; ++frame) venue.receive(frame, frame_of(kRaw, frame));
  EXPECT_THAT(
      venue.alarms(),
      testing::ElementsAre("rtp_rate: v1/cam1 sends 50 frames a second, but `half_rate` calls for 25"));
}

TEST(HalfRate, TwinsGiveNoFrameTwoPicturesThroughSlipsAndLoss) {
  for (const double drift : {-1000e-6, 1000e-6}) {
    // With one period, the key is a mistake.
    for (const int periods : {2, 1}) {
      SCOPED_TRACE(testing::Message() << drift << " " << periods);
      FreeVenue venue({}, 2, 1);
      venue.is_set_to_half_rate = true;
      venue.periods_apart = periods;
      for (const int twin : {0, 1}) venue.start(twin);
      venue.drift = drift;
      venue.ways[1].loss = {0.1, 0.1, 0};
      venue.run_for(61s);
      std::map<FrameNumber, std::int64_t> shots;
      for (const auto& [shot, frames] : venue.frames[FreeVenue::kFill]) {
        for (const FrameNumber frame : frames) ASSERT_TRUE(shots.emplace(frame, shot).second) << shot;
      }
      EXPECT_GT(shots.size(), 3000U);
      EXPECT_LE(shots.rbegin()->first - shots.begin()->first + 1 - std::ssize(shots), drift > 0 ? 3 : 0);
    }
  }
}

}  // namespace
}  // namespace framelock::rtp
