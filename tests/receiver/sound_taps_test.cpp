#include "receiver/sound_taps.h"

#include "receiver/air_record.h"
#include "show/shows.h"

namespace framelock {
namespace {

using testing::ElementsAre;

constexpr SoundFormat kThreeChannels{SoundEncoding::kL24, 3};
constexpr Id kDesk{1};
constexpr Id kFlow{2};

Buffer pcm(SoundFormat format, const std::vector<std::int32_t>& words) {
  Buffer samples(words.size() * format.word_bytes());
  for (std::size_t at = 0; at < words.size(); ++at) write_word(format, samples, at, words[at]);
  return samples;
}

TEST(SoundTaps, MetersHoldEachChannelsPeakSinceTheLastReport) {
  SoundTaps taps;
  taps.on_request({}, kDesk, {.metered = {kFlow}});
  taps.note(kFlow, 1, {{}, kThreeChannels, pcm(kThreeChannels, {-0x800000, 9, 0, 5, 0x100000, 0})});
  taps.note(kFlow, 2, {{}, kThreeChannels, pcm(kThreeChannels, {0, 0x400000, 0})});
  taps.note(Id{3}, 2, {{}, kThreeChannels, pcm(kThreeChannels, {1, 1, 1})});
  const auto reports = taps.poll({});
  ASSERT_EQ(reports.size(), 1);
  EXPECT_THAT(reports[0].second.peaks, ElementsAre(testing::Pair(kFlow, ElementsAre(0, 6, kSilenceDb))));
  EXPECT_TRUE(taps.poll(MonoTime(200ms)).empty());
}

TEST(SoundTaps, GiveAPairOfChannelsInSixteenBitsUntilTheRequestLapses) {
  SoundTaps taps;
  EXPECT_FALSE(taps.is_wanted());
  taps.on_request({}, kDesk, {.taps = {{kFlow, 0}, {kFlow, 2}}});
  taps.note(kFlow, 7, {{}, kThreeChannels, pcm(kThreeChannels, {0x100, -0x200, 0x300, 0x400, 0x500, 0x600})});
  const auto reports = taps.poll({});
  ASSERT_EQ(reports.size(), 2);
  EXPECT_EQ(reports[0].second.tapped.at(0).samples, pcm({SoundEncoding::kL16, 2}, {1, -2, 4, 5}));
  EXPECT_EQ(reports[1].second.tapped.at(0).samples, pcm({SoundEncoding::kL16, 2}, {3, 3, 6, 6}));
  EXPECT_TRUE(taps.is_wanted());
  taps.poll(MonoTime(kSoundRequestLife));
  EXPECT_FALSE(taps.is_wanted());
}

TEST(Silence, IsZerosOrDitherAndNotAQuietRoom) {
  const auto is_silent = [](SoundFormat format, const std::vector<std::int32_t>& words) {
    return is_silence({{}, format, pcm(format, words)});
  };
  EXPECT_TRUE(is_silent(kThreeChannels, {0, 0, 0}));
  EXPECT_TRUE(is_silent({SoundEncoding::kL16, 2}, {0, 1, -1, 0}));
  EXPECT_FALSE(is_silent({SoundEncoding::kL16, 2}, {0, 0, 0, 10}));
  EXPECT_FALSE(is_silent(kThreeChannels, {0, 0, 0, 0, 0, -2600}));
}

TEST(Silence, OnEveryLevelForHalfASecondMakesAnOutputSilent) {
  const ShowPtr show = parse_show(
      replaced(small_show(), "name = \"small\"\n", "name = \"small\"\n[video]\nsound_channels = 2\n") +
      R"(sound = [{ format = "L24/48000/2" }, { format = "L24/48000/2" }])");
  const Output& output = show->outputs.at(id_of("world/out1"));
  AirRecord record;
  MonoTime now;
  const auto state_after = [&](Duration span, std::array<bool, 2> are_silent) {
    for (const MonoTime end = now + span; now < end;) {
      record.note(now += 20ms, {.output = output.id, .frame = 1});
      for (const int level : {0, 1})
        record.note(now,
                    {.output = output.sound.at(level).flow, .frame = 1, .is_silence = are_silent.at(level)});
    }
    const Air air = record.judge(now, *show, output, {});
    return std::pair(air.state, air.is_partial);
  };
  const std::pair on_air(Air::State::kOnAir, false);
  const std::pair in_part(Air::State::kSilent, true);
  EXPECT_EQ(state_after(1s, {false, false}), on_air);
  EXPECT_EQ(state_after(480ms, {false, true}), on_air);
  EXPECT_EQ(state_after(5s, {false, true}), in_part);
  EXPECT_EQ(state_after(480ms, {true, true}), in_part);
  EXPECT_EQ(state_after(20ms, {true, true}), std::pair(Air::State::kSilent, false));
  EXPECT_EQ(state_after(20ms, {true, false}), in_part);
  EXPECT_EQ(state_after(20ms, {false, false}), on_air);
}

}  // namespace
}  // namespace framelock
