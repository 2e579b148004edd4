#include <gmock/gmock.h>

#include "show/changes/reload.h"
#include "shows.h"

namespace framelock {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

/// v1 has a camera with real sound and data, and a mix. v2 has neither.
std::string show_text(const std::string& output) {
  return "name = \"cup\"\n" + venue_text(1, 2) + R"(
    [[venue.camera]]
    name = "cam1"
    sound = { rtp = "239.10.2.1:5004", format = "L24/48000/2" }
    data = { rtp = "239.10.3.1:5004" }
    [[venue.sound]]
    name = "mix"
    format = "L24/48000/8"
  )" + venue_text(2, 2) +
         hub_text("london", 1) +
         "[[production]]\nname = \"world\"\n[[production.output]]\nname = \"out1\"\n" + output;
}

TEST(SoundFormat, ReadsWhatSdpWrites) {
  for (const char* text : {"L16/48000/1", "L24/48000/64", "AM824/48000/2"})
    EXPECT_EQ(SoundFormat::parse(text).to_string(), text);
  EXPECT_EQ(SoundFormat::parse("L24/48000/8").sample_bytes(), 24);
  for (const char* text : {"", "L24", "L24/44100/2", "L24/48000/0", "L24/48000/65", "AM824/48000/3"})
    EXPECT_THROW(SoundFormat::parse(text), std::invalid_argument) << text;
}

TEST(SoundFormat, FramesShareOutTheSamplesWithNoGap) {
  EXPECT_EQ(samples_in({50}, 89'955'000'123), 960);
  const Rate ntsc{60000, 1001};
  const FrameNumber frame = 107'838'000'000;
  std::array<std::size_t, 5> counts{};
  for (int step = 0; step < 5; ++step) counts.at(step) = samples_in(ntsc, frame + step);
  EXPECT_THAT(counts, ElementsAre(800, 801, 801, 801, 801));
  EXPECT_EQ(first_sample(ntsc, frame), frame / 5 * 4004);
}

TEST(SoundInTheShowFile, FollowsThePictureUnlessToldOtherwise) {
  const ShowPtr show =
      parse_show(show_text(R"(sound = { format = "L24/48000/2", rtp = { to = "239.30.2.1:5004" } })"));
  const Camera& camera = show->cameras.at(id_of("v1/cam1"));
  EXPECT_EQ(show->sounds.at(camera.sound).rtp->listen.to_string(), "239.10.2.1:5004");
  EXPECT_EQ(show->flows.at(camera.sound).essence, Essence::kSound);
  EXPECT_EQ(show->flows.at(camera.data->flow).source, camera.id);
  const SoundLevel& level = show->outputs.at(id_of("world/out1")).sound.at(0);
  EXPECT_EQ(level.follow, Follow::kPicture);
  EXPECT_EQ(show->outputs.at(id_of("world/out1")).deliveries[0].rtp.at(0).layers[0].to_string(),
            "239.30.2.1:5004");
}

/// The schedule knows a level by its number, so what one was broken away to would be heard on another.
TEST(SoundInTheShowFile, ALevelKeepsItsNumberOnAir) {
  const auto show_with = [](const std::vector<int>& groups) {
    std::string levels;
    for (const int group : groups)
      levels += fmt::format(R"({{ format = "L24/48000/2", rtp.to = "239.30.2.{}:5004" }},)", group);
    return parse_show(show_text("sound = [" + levels + "]"));
  };
  const auto verdict = [&](const std::vector<int>& groups) {
    return refusal([&] { check_reload(*show_with({1, 2}), *show_with(groups), nullptr, std::nullopt); });
  };
  EXPECT_EQ(verdict({1, 2, 3}), "nothing was refused");
  EXPECT_EQ(verdict({1, 9}), "nothing was refused");
  EXPECT_THAT(verdict({3, 1, 2}), HasSubstr("would move from world/out1/sound1 to world/out1/sound2"));
  EXPECT_THAT(verdict({2, 1}), HasSubstr("would move"));
  EXPECT_THAT(verdict({2}), HasSubstr("would move from world/out1/sound2 to world/out1/sound1"));
  EXPECT_THAT(productions_to_ask(*show_with({1, 2}), *show_with({1})), testing::ElementsAre(id_of("world")));
}

TEST(SoundInTheShowFile, AShowWithRealCamerasHasNoTestToneUnasked) {
  const auto verdict = [](const std::string& tables) {
    return refusal([&] {
      parse_show(small_show() + venue_text(3, 0) + tables + "\n" + venue_text(4, 0) +
                 R"(camera = { name = "a", rtp = "239.10.0.1:5004", format = "jpeg 64x64" })");
    });
  };
  const std::string camera = R"(camera = { name = "b", sound = { format = "L24/48000/2" } })";
  EXPECT_EQ(verdict(camera), "nothing was refused");
  for (const std::string& slip :
       {replaced(camera, "sound", R"(rtp = "239.10.0.2:5004", format = "jpeg 64x64", sound)"),
        std::string(R"(sound = { name = "mix", format = "L24/48000/2" })")}) {
    const auto with = [&](const std::string& keys) { return replaced(slip, "/2\"", "/2\", " + keys); };
    EXPECT_THAT(verdict(slip), HasSubstr("for a test tone, write test_tone = true"));
    EXPECT_EQ(verdict(with("test_tone = true")), "nothing was refused");
    EXPECT_EQ(verdict(with(R"(rtp = "239.10.2.1:5004")")), "nothing was refused");
    EXPECT_THAT(verdict(with(R"(rtp = "239.10.2.1:5004", test_tone = true)")), HasSubstr("cannot also be"));
  }
}

TEST(SoundInTheShowFile, SaysWhatIsWrong) {
  const auto error = [](const std::string& sound) {
    return refusal([&] { parse_show(show_text("sound = { " + sound + " }")); });
  };
  EXPECT_THAT(error(R"(format = "L24/96000/2")"), HasSubstr("must be 48000"));
  EXPECT_THAT(error(R"(format = "L24/48000/2", initial = "v1/mix")"), HasSubstr("v1/mix is L24/48000/8"));
  EXPECT_THAT(error(R"(format = "L24/48000/2", initial = "v2/cam1")"), HasSubstr("no sound \"v2/cam1\""));
  EXPECT_THAT(error(R"(format = "L24/48000/8", follow = "venue", mix = "crowd")"),
              HasSubstr("named \"crowd\""));
}

}  // namespace
}  // namespace framelock
