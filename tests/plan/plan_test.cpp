#include "plan/budget.h"
#include "plan/findings.h"
#include "plan/needs.h"
#include "plan/peak_bandwidth.h"
#include "schedule/timing.h"
#include "show/shows.h"

namespace framelock {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

/// A frame of 750 kB fills 541 packets of 1500 bytes, 50 times a second.
constexpr double kOneCopyMbps = 541 * 1500 * 8 * 50 / 1e6;
/// A copy on each of four paths, and one row of 42 packets of parity.
constexpr double kDuplicatedMbps = kOneCopyMbps * (4 + 42.0 / 541);

const Production& world(const ShowPtr& show) { return show->productions.at(id_of("world")); }

TEST(Budget, TheFarthestVenueSetsWhatIsInHand) {
  const ShowPtr show = parse_show(small_show() +
                                  "[network]\ndelay_ms = 20\n[[link]]\nbetween = [\"v2\", \"london\"]\npaths "
                                  "= [2, 3, 4]\ndelay_ms = [70, 90, 150]");
  const Budget budget = budget_of(*show, world(show));
  EXPECT_EQ(show->name_of(budget.farthest_venue), "v2");
  EXPECT_EQ(budget.in_hand, 200ms - 77ms - 20'000'000ns / 3 - 4ms);  // By its second quickest path.
  EXPECT_FALSE(budget.has_time_to_resend());
}

TEST(Budget, HubsEightyMillisecondsApartNeedThreeTimesThatInLead) {
  const ShowPtr show = parse_show(three_hub_show());
  EXPECT_EQ(budget_of(*show, world(show)).lead, 240ms + schedule::kLeadMargin + 20ms);
}

TEST(Budget, AnOperatorInAnotherHubAlsoWaitsForTheirTakeToTravel) {
  const ShowPtr show =
      parse_show(replaced(three_hub_show(), "outputs = 3", "outputs = 3\nsurvive = \"router\""));
  EXPECT_EQ(delay_to_cut_on_sight(*show, world(show), id_of("oslo")) -
                delay_to_cut_on_sight(*show, world(show), id_of("london")),
            80ms);
}

TEST(Bandwidth, CountsProgramAndPreviewOnceForEachHub) {
  const auto sites = peak_bandwidth(*parse_show(small_show() + "[network]\nprotection = \"duplicate\""));
  EXPECT_NEAR(sites.at(id_of("v1")).out_mbps, 4 * kDuplicatedMbps, 1);
  EXPECT_NEAR(sites.at(id_of("london")).in_mbps, 6 * kDuplicatedMbps, 1);
  EXPECT_EQ(sites.at(id_of("london")).out_mbps, 0);
}

TEST(Bandwidth, CountsCarriedCamerasAndOutputsThatCrossBetweenHubs) {
  const auto sites =
      peak_bandwidth(*parse_show(replaced(three_hub_show(), "outputs = 3", "outputs = 3\ncarry = \"all\"") +
                                 "[network]\nprotection = \"duplicate\""));
  EXPECT_NEAR(sites.at(id_of("v1")).out_mbps, 2 * 4 * kDuplicatedMbps, 1);
  EXPECT_NEAR(sites.at(id_of("london")).in_mbps, (8 + 3) * kDuplicatedMbps, 1);
  EXPECT_NEAR(sites.at(id_of("madrid")).out_mbps, 3 * kDuplicatedMbps, 1);
  EXPECT_EQ(sites.at(id_of("oslo")).in_mbps, 0);
}

TEST(Bandwidth, ACameraOfAnySizeIsCarriedOnceForAHub) {
  for (const double mbps : {0.25, 300.0}) {
    const std::string one = small_show() + "carry = \"all\"\n";
    const std::string another = replaced(one.substr(one.find("[[production]]")), "world", "home");
    const auto out_mbps = [&](const std::string& text) {
      return peak_bandwidth(*parse_show(text + fmt::format("[video]\nmbps = {}", mbps)))
          .at(id_of("v1"))
          .out_mbps;
    };
    EXPECT_DOUBLE_EQ(out_mbps(one + another) / out_mbps(one), 1);
  }
}

TEST(Bandwidth, ACodeCostsTwoCopiesOnFourPathsAndMoreOnTwo) {
  const auto copies = [](int paths) {
    const ShowPtr show = parse_show(small_show() + fmt::format("[network]\npaths = {}", paths));
    return peak_bandwidth(*show).at(id_of("v1")).out_mbps / 4 / kOneCopyMbps;
  };
  EXPECT_NEAR(copies(4), 2.01, 0.01);
  EXPECT_NEAR(copies(2), 2.62, 0.01);
}

TEST(Bandwidth, CountsOnlyThePathsThatAreInTime) {
  const auto copies = [](int delay_ms) {
    const ShowPtr show = parse_show(
        small_show() + fmt::format("delay_ms = {}\n[network]\ndelay_ms = [50, 60, 70, 80]", delay_ms));
    return peak_bandwidth(*show).at(id_of("v1")).out_mbps / 4 / kOneCopyMbps;
  };
  EXPECT_NEAR(copies(120), 2.01, 0.01);
  EXPECT_NEAR(copies(85), 2.62, 0.01);
}

TEST(Findings, ASoundShowHasNone) {
  const Findings findings = examine(*parse_show(three_hub_show()));
  EXPECT_THAT(findings.mistakes, IsEmpty());
  EXPECT_THAT(findings.warnings, IsEmpty());
}

TEST(Findings, ADelayShorterThanTheWayIsAMistake) {
  EXPECT_THAT(examine(*parse_show(small_show() + "delay_ms = 90")).mistakes,
              Contains(HasSubstr("need a delay of at least 98 ms")));
}

TEST(Budget, ACamerasOffsetComesOutOfTheTimeInHand) {
  const auto in_hand = [](const std::string& keys) {
    const ShowPtr show = parse_show(
        replaced(small_show(), "cameras = 4",
                 R"(camera = { name = "a", rtp = "239.1.1.1:5004", format = "jpeg 320x180")" + keys + " }"));
    return budget_of(*show, show->productions.begin()->second).in_hand;
  };
  EXPECT_EQ(in_hand("") - in_hand(", offset_ms = 45"), 45ms);
}

TEST(Findings, AnOffsetThatLeavesTooLittleOfTheDelayIsAMistake) {
  const auto mistakes = [](const std::string& keys) {
    const std::string camera =
        R"(camera = { name = "a", rtp = "239.1.1.1:5004", format = "jpeg 320x180", )" + keys + " }";
    return examine(*parse_show(replaced(small_show(), "cameras = 4", camera))).mistakes;
  };
  const auto needs_261_ms =
      Contains(HasSubstr("offset_ms of 150, frames from v1/a need a delay of at least 261 ms"));
  EXPECT_THAT(mistakes(R"(timing = "arrival", offset_ms = 150)"), needs_261_ms);
  EXPECT_THAT(mistakes("offset_ms = 150"), needs_261_ms);
  for (const char* harmless : {"offset_ms = 82", "offset_ms = -37000", "offset_ms = 37000"})
    EXPECT_TRUE(mistakes(harmless).empty());
}

TEST(Findings, NamesEachVenueAndCameraThatWouldLeaveALevelSilent) {
  const auto warnings = [](const std::string& follow, const std::string& second_mix) {
    const auto with_mix = [](const std::string& text, const std::string& venue, const std::string& mix) {
      return replaced(
          text, venue + "\"\ncameras = 4",
          venue + "\"\ncameras = 1\nsound = { format = \"L24/48000/2\", name = \"" + mix + "\" }");
    };
    return examine(*parse_show(with_mix(with_mix(small_show(), "v1", "mix"), "v2", second_mix) +
                               R"(sound = { format = "L24/48000/2", follow = ")" + follow + "\" }"))
        .warnings;
  };
  EXPECT_THAT(warnings("venue", "mix"), IsEmpty());
  EXPECT_THAT(warnings("venue", "Mix"),
              Contains(HasSubstr(R"(silence for v2, which has no sound named "mix")")));
  EXPECT_THAT(warnings("picture", "mix"), Contains(HasSubstr("v1/cam1, which has no sound; for v2/cam1")));
}

TEST(Findings, WarnsOfEachSinglePointOfFailure) {
  const auto warnings = [](const std::string& text) { return examine(*parse_show(text)).warnings; };
  EXPECT_THAT(warnings(replaced(small_show(), "10.2.1.2:7000", "10.2.1.1:7100")),
              Contains(HasSubstr("share the machine 10.2.1.1")));
  EXPECT_THAT(warnings(small_show() + "[network]\npaths = 1"), Contains(HasSubstr("with one path")));
  EXPECT_THAT(warnings(three_hub_show() + "timekeeper = true"),
              Contains(HasSubstr("fewer than three timekeepers")));
  EXPECT_THAT(warnings(replaced(three_hub_show(), "outputs = 3", "outputs = 3\nwindow_ms = 10")),
              Contains(HasSubstr("does not cover the 80 ms from madrid/r1")));
  EXPECT_THAT(warnings(replaced(small_show(), "10.1.1.1", "127.0.0.1")),
              Contains(HasSubstr("v1 has a loopback address")));
}

TEST(Findings, AReceiverIsASinglePointUntilItHasATwinOnAnotherMachine) {
  const auto points = [](const std::string& second) {
    const std::string first = R"({ address = "10.2.1.100:7000" })";
    return examine(*parse_show(replaced(small_show(), first, "[" + first + second + "]"))).single_points;
  };
  EXPECT_THAT(points(""), Contains(HasSubstr("london/receiver has no twin")));
  EXPECT_THAT(points(R"(, { address = "10.2.1.100:8000", twin_of = "receiver" })"),
              Contains(HasSubstr("share the machine 10.2.1.100")));
  EXPECT_THAT(points(R"(, { address = "10.2.1.102:7000", twin_of = "receiver" })"),
              testing::Not(Contains(HasSubstr("london/receiver"))));
}

TEST(Findings, ALevelThatWouldBeGivenAnotherFormatIsNamed) {
  const std::string text = "video.sound_channels = 8\n" + small_show();
  EXPECT_THAT(examine(*parse_show(text + R"(sound.format = "L24/48000/2")")).warnings,
              Contains("world/out1/sound1 is L24/48000/2, and would air silence for v1/cam1/sound, which is "
                       "L24/48000/8, and for 7 more"));
  EXPECT_THAT(examine(*parse_show(text)).warnings, testing::Not(Contains(HasSubstr("silence"))));
}

TEST(Bandwidth, CountsSoundWithItsProtection) {
  const auto sent = [](const std::string& text, const char* site) {
    return peak_bandwidth(*parse_show(text)).at(id_of(site)).out_mbps;
  };
  const double sound_mbps = SoundFormat::parse("L24/48000/8").mbps();
  for (const auto& [site, flows] : {std::pair("v1", 8), std::pair("madrid", 3)}) {
    const double more =
        sent("video.sound_channels = 8\n" + three_hub_show(), site) - sent(three_hub_show(), site);
    EXPECT_GT(more, 2 * flows * sound_mbps) << site;
    EXPECT_LT(more, 5 * flows * sound_mbps) << site;
  }
}

TEST(Needs, GivesPlayoutTimesAndPortRanges) {
  const std::string text = describe_needs(*parse_show(three_hub_show()));
  EXPECT_THAT(text, HasSubstr("capture to playout    310 ms  at london/receiver"));
  EXPECT_THAT(text, HasSubstr("udp 10.2.1.101:7000-7009, tcp 127.0.0.1:8080"));
}

}  // namespace
}  // namespace framelock
