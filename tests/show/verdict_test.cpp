// Changes that would cost a picture, a booking or a breakaway, though they remove nothing by name.

#include "show/changes/reload.h"
#include "show/output_shape.h"
#include "show/shows.h"

namespace framelock {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::string_view kAccepted = "nothing was refused";

std::string verdict(const std::string& from, const std::string& to) {
  return refusal([&] { check_reload(*parse_show(from), *parse_show(to), nullptr, std::nullopt); });
}

bool is_asked(const std::string& from, const std::string& to) {
  return productions_to_ask(*parse_show(from), *parse_show(to)).contains(id_of("world"));
}

/// The sound levels, from 1, whose breakaways the change would end on the last output.
std::vector<std::size_t> levels_ended(const std::string& from, const std::string& to) {
  const auto marks = [](const std::string& text) {
    const ShowPtr show = parse_show(text);
    return shape_of(show->outputs.at(show->productions.at(id_of("world")).outputs.back())).sound;
  };
  std::vector<std::size_t> ended;
  for (std::size_t place = 0; place < marks(from).size(); ++place) {
    if (!is_same_level(marks(from), marks(to), place)) ended.push_back(place + 1);
  }
  EXPECT_EQ(is_asked(from, to), !ended.empty());
  return ended;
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
  EXPECT_TRUE(is_asked(first, larger));
  EXPECT_FALSE(is_asked(larger, first));
  EXPECT_FALSE(is_asked(first, replaced(replaced(larger, "640x360", "1280x720"), "640x360", "1280x720")));
}

TEST(Verdict, AnOutputLosesAStillThatLeavesItsFallbacks) {
  const std::string bars = with_output(kSent + R"(, fallback = "bars")");
  EXPECT_TRUE(is_asked(bars, with_output(kSent)));
  EXPECT_FALSE(is_asked(bars, with_output(kSent + R"(, fallback = ["black", "bars"])")));
}

std::string level(const std::string& format, int port = 0) {
  const std::string rtp = port == 0 ? "" : fmt::format(R"(, rtp = {{ to = "239.2.2.2:{}" }})", port);
  return fmt::format(R"({{ format = "{}"{} }},)", format, rtp);
}

std::string with_levels(const std::string& levels) {
  return with_output(kSent + ", sound = [" + levels + "]");
}

const std::string kMono = "L24/48000/1";
const std::string kStereo = "L24/48000/2";

TEST(Verdict, ASoundLevelWhoseSettingsChangeOrMoveIsAnotherLevel) {
  const std::string stereo = level(kStereo);
  const std::string mono = level(kMono);
  const auto ended = [](const std::string& from, const std::string& to) {
    EXPECT_EQ(verdict(with_levels(from), with_levels(to)), kAccepted);
    return levels_ended(with_levels(from), with_levels(to));
  };
  EXPECT_THAT(ended(stereo, stereo + mono + stereo), IsEmpty());
  EXPECT_THAT(ended(stereo + mono, mono + stereo), ElementsAre(1, 2));
  EXPECT_THAT(ended(stereo, mono + stereo), ElementsAre(1));
  EXPECT_THAT(ended(stereo + mono, mono + mono), ElementsAre(1));
  EXPECT_THAT(ended(stereo + mono, stereo), ElementsAre(2));
  EXPECT_THAT(ended(stereo + mono, level("L16/48000/1") + level("L16/48000/2")), ElementsAre(1, 2));
  EXPECT_THAT(ended(mono + level(kStereo, 5004), level(kStereo, 5006) + mono), ElementsAre(1, 2));
  EXPECT_THAT(ended(level(kMono, 5004) + level(kStereo, 5006), level(kStereo, 5008) + level(kMono, 5010)),
              ElementsAre(1, 2));
}

TEST(Verdict, ASoundLevelMayGetANewAddressButOneThatTakesAnothersIsAnotherLevel) {
  const std::string before = with_levels(level(kStereo, 5004) + level(kStereo, 5006) + level(kStereo));
  EXPECT_THAT(levels_ended(before, with_levels(level(kStereo, 5008) + level(kStereo) + level(kStereo, 5010))),
              IsEmpty());
  const std::string swapped = with_levels(level(kStereo, 5006) + level(kStereo, 5004) + level(kStereo));
  EXPECT_THAT(levels_ended(before, swapped), ElementsAre(1, 2));
  EXPECT_THAT(verdict(before, swapped), HasSubstr("would move from"));
  EXPECT_THAT(levels_ended(before, with_levels(level(kStereo, 5004) + level(kStereo) + level(kStereo, 5006))),
              ElementsAre(2, 3));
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

TEST_F(VerdictOnTwins, APairCanEndOnEitherTwin) {
  EXPECT_EQ(verdict(pair, second_alone), kAccepted);
  EXPECT_EQ(verdict(pair, first_alone), kAccepted);
}

TEST_F(VerdictOnTwins, APairBeginsOnlyFromItsFirstTwin) {
  EXPECT_EQ(verdict(first_alone, pair), kAccepted);
  EXPECT_THAT(verdict(second_alone, pair), HasSubstr("would restart to join a pair"));
}

TEST_F(VerdictOnTwins, EachHasAKeyOfItsOwnAndSoHasADesk) {
  const auto share_a_key = [](const std::string& text, std::string_view one, std::string_view other) {
    const ShowPtr show = parse_show(text);
    return show->nodes.at(id_of(one)).key() == show->nodes.at(id_of(other)).key();
  };
  ASSERT_FALSE(share_a_key(first_alone, "london/receiver", "london/receiver2"));
  EXPECT_FALSE(share_a_key(pair, "london/receiver", "london/receiver2"));
  EXPECT_FALSE(share_a_key(pair, "london/desk", "london/r1"));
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
