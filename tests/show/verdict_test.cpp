// Changes that would cost a picture, a booking or a breakaway, though they remove nothing by name.
#include <gtest/gtest-spi.h>

#include "show/reload.h"
#include "show/shows.h"

namespace framelock {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

constexpr std::string_view kAccepted = "nothing was refused";

std::string verdict(const std::string& from, const std::string& to) {
  return refusal([&] { check_reload(*parse_show(from), *parse_show(to), nullptr, std::nullopt); });
}

DroppedSources dropped(const std::string& from, const std::string& to) {
  return sources_dropped(*parse_show(from), *parse_show(to));
}

/// With two real cameras at v1, and an output that has these keys beside one that has none.
std::string with_output(const std::string& keys) {
  const std::string cameras = R"(camera = [{ name = "a", rtp = "239.1.1.1:5004", format = "jpeg 640x360" },
                                           { name = "b", rtp = "239.1.1.2:5004", format = "jpeg 640x360" }])";
  return replaced(replaced(small_show(), "cameras = 4", cameras), "outputs = 3",
                  R"(output = [{ name = "any" }, { name = "main", initial = "v1/a", )" + keys + "}]");
}

const std::string kSent = R"(format = "jpeg 640x360", rtp = { to = "239.2.2.1:5004" })";

TEST(Verdict, OnlyOneOfAProductionsRoutersRestartsAtATime) {
  const std::string one = replaced(small_show(), "10.2.1.1:", "10.2.1.7:");
  const std::string two = replaced(one, "10.2.1.2:", "10.2.1.8:");
  EXPECT_EQ(verdict(small_show(), one), kAccepted);
  EXPECT_EQ(verdict(one, two), kAccepted);
  EXPECT_THAT(verdict(small_show(), two), HasSubstr("world needs two of its routers to run on"));
}

TEST(Verdict, AnOutputLosesACameraWhoseFormatIsNoLongerItsOwn) {
  const std::string first = with_output(kSent);
  const std::string larger =
      replaced(first, R"(2:5004", format = "jpeg 640x360)", R"(2:5004", format = "jpeg 1280x720)");
  EXPECT_THAT(dropped(first, larger), ElementsAre(Pair(id_of("world/main"), ElementsAre(id_of("v1/b")))));
  EXPECT_THAT(dropped(larger, first), IsEmpty());
  EXPECT_THAT(dropped(first, replaced(replaced(larger, "640x360", "1280x720"), "640x360", "1280x720")),
              IsEmpty());
}

TEST(Verdict, AnOutputLosesAStillThatLeavesItsFallbacks) {
  const std::string bars = with_output(kSent + R"(, fallback = "bars")");
  EXPECT_THAT(dropped(bars, with_output(kSent)),
              ElementsAre(Pair(id_of("world/main"), ElementsAre(id_of("still/bars")))));
  EXPECT_THAT(dropped(bars, with_output(kSent + R"(, fallback = ["black", "bars"])")), IsEmpty());
}

TEST(Verdict, ASoundLevelWithNoAddressKeepsItsNumber) {
  const auto with = [](const std::string& levels) { return small_show() + "sound = [" + levels + "]"; };
  const std::string stereo = R"({ format = "L24/48000/2" },)";
  const std::string mono = R"({ format = "L24/48000/1" },)";
  EXPECT_THAT(verdict(with(stereo + mono), with(mono + stereo)), HasSubstr("level 1 of world/out"));
  EXPECT_THAT(verdict(with(stereo), with(mono + stereo)), HasSubstr("would become level 2"));
  EXPECT_EQ(verdict(with(stereo), with(stereo + mono + stereo)), kAccepted);
  EXPECT_EQ(verdict(with(stereo + mono), with(mono + mono)), kAccepted);
}

TEST(Verdict, SoundLevelsThatAreSwappedAndEditedAreRefused) {
  const auto with = [](const std::string& first, const std::string& second) {
    return small_show() + fmt::format(R"(sound = [{{ format = "{}" }}, {{ format = "{}" }}])", first, second);
  };
  const std::string before = with("L24/48000/2", "L24/48000/1");
  ASSERT_NE(verdict(before, with("L24/48000/1", "L24/48000/2")), kAccepted);
  EXPECT_NE(verdict(before, with("L16/48000/1", "L16/48000/2")), kAccepted);
}

TEST(Verdict, ASoundLevelWithNoAddressDoesNotSwapWithOneThatGetsANewAddress) {
  const auto sent = [](int port) {
    return fmt::format(R"({{ format = "L24/48000/2", rtp = {{ to = "239.2.2.2:{}" }} }},)", port);
  };
  const auto with = [](const std::string& levels) {
    return with_output(kSent + ", sound = [" + levels + "]");
  };
  const std::string unsent = R"({ format = "L24/48000/1" },)";
  EXPECT_EQ(verdict(with(unsent + sent(5004)), with(unsent + sent(5006))), kAccepted);
  EXPECT_THAT(verdict(with(unsent + sent(5004)), with(sent(5006) + unsent)),
              HasSubstr("would become level 2"));
}

TEST(Verdict, SoundLevelsDoNotSwapAsBothGetNewAddresses) {
  const auto with = [](int first_channels, int second_channels, int port) {
    constexpr auto kLevel = R"({{ format = "L24/48000/{}", rtp = {{ to = "239.2.2.2:{}" }} }})";
    return with_output(fmt::format("{}, sound = [{}, {}]", kSent, fmt::format(kLevel, first_channels, port),
                                   fmt::format(kLevel, second_channels, port + 2)));
  };
  ASSERT_EQ(verdict(with(1, 2, 5004), with(1, 2, 5008)), kAccepted);
  EXPECT_THAT(verdict(with(1, 2, 5004), with(2, 1, 5008)), HasSubstr("would become level 2"));
}

TEST(Verdict, ASoundLevelThatIsEditedKeepsAnAddressOrChangesAlone) {
  const auto level = [](const std::string& format, int port) {
    const std::string rtp = port == 0 ? "" : fmt::format(R"(, rtp = {{ to = "239.2.2.2:{}" }})", port);
    return fmt::format(R"({{ format = "{}"{} }},)", format, rtp);
  };
  const auto from_two = [&](int first_port, const std::string& levels) {
    const std::string before = level("L24/48000/1", first_port) + level("L24/48000/2", 5006);
    return verdict(with_output(kSent + ", sound = [" + before + "]"),
                   with_output(kSent + ", sound = [" + levels + "]"));
  };
  EXPECT_EQ(from_two(5004, level("L16/48000/1", 5004) + level("L16/48000/2", 5006)), kAccepted);
  EXPECT_EQ(from_two(5004, level("L16/48000/1", 5008) + level("L16/48000/2", 5006)), kAccepted);
  EXPECT_EQ(from_two(5004, level("L16/48000/1", 5008) + level("L24/48000/2", 5010)), kAccepted);
  for (const int first_port : {0, 5004}) {
    for (const std::string& levels :
         {level("L16/48000/2", 5008) + level("L16/48000/1", 0),
          level("L16/48000/2", 0) + level("L16/48000/1", 0),
          level("L24/48000/2", 5008) + level("L24/48000/1", 5006),
          level("L24/48000/1", 0) + level("L16/48000/8", 5008) + level("L24/48000/2", 5010)})
      EXPECT_THAT(from_two(first_port, levels), HasSubstr("would become level")) << first_port << levels;
  }
}

/// The hub has two receivers.
class VerdictOnTwins : public testing::Test {
 protected:
  static std::string with(const std::string& twin_of, const std::string& rtp) {
    return replaced(with_output("format = \"jpeg 640x360\", rtp = { to = \"239.2.2.1:5004\", " + rtp + " }"),
                    R"({ address = "10.2.1.100:7000" })",
                    R"([{ address = "10.2.1.100:7000" }, { address = "10.2.1.99:7000")" + twin_of + "}]");
  }

  const std::string pair = with(R"(, twin_of = "receiver")", R"(twin.to = "239.2.2.2:5004")");
  const std::string first_alone = with("", R"(receiver = "london/receiver")");
  const std::string second_alone = with("", R"(receiver = "london/receiver2")");
};

TEST_F(VerdictOnTwins, APairDoesNotEndOnTheTwinWhoseSecretWouldChange) {
  EXPECT_THAT(verdict(pair, second_alone), HasSubstr("need another secret"));
  EXPECT_EQ(verdict(pair, first_alone), kAccepted);
  EXPECT_EQ(verdict(first_alone, pair), kAccepted);
}

TEST_F(VerdictOnTwins, KnownBugAPairCanEndOnItsSecondTwin) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(verdict(pair, second_alone), kAccepted), "another secret");
}

TEST_F(VerdictOnTwins, KnownBugEachHasAKeyOfItsOwnAndSoHasADesk) {
  const auto share_a_key = [](const std::string& text, std::string_view one, std::string_view other) {
    const ShowPtr show = parse_show(text);
    return show->nodes.at(id_of(one)).key() == show->nodes.at(id_of(other)).key();
  };
  ASSERT_FALSE(share_a_key(first_alone, "london/receiver", "london/receiver2"));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(share_a_key(pair, "london/receiver", "london/receiver2")),
                          "receiver2");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(share_a_key(pair, "london/desk", "london/r1")), "desk");
}

TEST(Verdict, TheDigestCoversWhatOnlyOneNodeActsOn) {
  const std::string first = with_output(kSent);
  for (const std::string& other :
       {replaced(first, "239.2.2.1", "239.2.2.9"),
        replaced(first, R"(name = "b",)", R"(name = "b", offset_ms = 40,)"),
        replaced(first, R"(name = "b",)", R"(name = "b", label = "Goal",)"), "as_run_days = 5\n" + first})
    EXPECT_NE(parse_show(other)->digest, parse_show(first)->digest) << other;
  EXPECT_EQ(parse_show(first, "/one/show.toml")->digest, parse_show(first, "/other/show.toml")->digest);
}

}  // namespace
}  // namespace framelock
