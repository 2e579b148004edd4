// Which lamps a routing lights, where one output takes another.
#include "tally/lamps.h"

#include "show/shows.h"

namespace framelock {
namespace {

const Id kFeed = id_of("world/out1");
const Id kProgram = id_of("es/out1");

Id cam(int number) { return id_of(fmt::format("v1/cam{}", number)); }

class LampsOfACascade : public testing::Test {
 protected:
  /// A letter for each camera, when `frame` is leaving the routers of es and 20 more have been captured.
  std::string lamps_at(FrameNumber frame) const {
    const Lamps lamps =
        lit_sources(*show_, show_->production_order, routing, show_->rate.capture(frame) + 401ms);
    std::string letters;
    for (int number = 1; number <= 4; ++number)
      letters += "-RG"[lamps.contains(cam(number)) ? static_cast<int>(lamps.at(cam(number))) : 0];
    return letters;
  }

  Routing routing{{kFeed, {{{0, {cam(1)}}, {1010, {cam(2)}}}, {cam(3)}}}};

 private:
  ShowPtr show_ =
      parse_show(small_show() +
                 "on_air = false\n[[production]]\nname = \"es\"\noutputs = 1\ndelay_ms = 400\non_air = true");
};

TEST_F(LampsOfACascade, AreDarkForAFeedThatNobodyAirsAndGreenForOneOnPreview) {
  routing[kProgram] = {{{0, {cam(4)}}}};
  EXPECT_EQ(lamps_at(900), "---R");
  routing[kProgram].preview = {kFeed};
  EXPECT_EQ(lamps_at(900), "G--R");
}

TEST_F(LampsOfACascade, StayRedUntilTheLastFrameHasLeftDownstream) {
  routing[kProgram] = {{{0, {kFeed}}}};
  EXPECT_EQ(lamps_at(989), "R-G-");
  EXPECT_EQ(lamps_at(990), "RRG-");
  EXPECT_EQ(lamps_at(1009), "RRG-");
  EXPECT_EQ(lamps_at(1010), "-RG-");
}

TEST_F(LampsOfACascade, CountOnlyTheFramesOfTheFeedThatAreAired) {
  routing[kProgram] = {{{0, {kFeed}}, {1010, {cam(4)}}}};
  EXPECT_EQ(lamps_at(1000), "R-GR");
  routing[kProgram] = {{{0, {cam(4)}}, {1010, {kFeed}}}};
  EXPECT_EQ(lamps_at(1000), "-RGR");
}

TEST_F(LampsOfACascade, SurviveALoop) {
  routing[kProgram] = {{{0, {kFeed}}}};
  routing[kFeed] = {{{0, {kProgram, cam(1)}}}};
  EXPECT_EQ(lamps_at(1000), "R---");
}

}  // namespace
}  // namespace framelock
