#include "receiver/sound_fader.h"

#include <gmock/gmock.h>

#include "media/sound_bundle.h"

namespace framelock {
namespace {

using testing::Each;

constexpr std::size_t kSamples = 960;
constexpr std::size_t kFade = 192;
constexpr Id kOne{1};
constexpr Id kOther{2};

class Fader : public testing::TestWithParam<SoundFormat> {
 protected:
  static Buffer steady(Id source, std::int32_t value, SoundFormat format = GetParam(),
                       std::size_t samples = kSamples) {
    Buffer bytes(samples * format.sample_bytes());
    for (std::size_t word = 0; word < samples * format.channels; ++word)
      write_word(format, bytes, word, value);
    return write_sound({source, format, bytes});
  }
  /// The last channel's words.
  std::vector<std::int32_t> play(const Buffer& incoming, const Buffer& outgoing = {}) {
    played = fader.play(GetParam(), kSamples, incoming, outgoing);
    const SoundFrame sound = read_sound(played.grain.empty() ? incoming : played.grain).value();
    EXPECT_EQ(sound.format, GetParam());
    std::vector<std::int32_t> words;
    for (std::size_t sample = 1; sample <= kSamples; ++sample)
      words.push_back(read_word(sound.format, sound.samples, sample * sound.format.channels - 1));
    return words;
  }
  /// A straight line over the first 4 ms, and then exactly `to`.
  static std::vector<std::int32_t> ramp(int from, int to) {
    std::vector<std::int32_t> words(kSamples, to);
    for (std::size_t at = 0; at < kFade; ++at)
      words[at] = from + (to - from) / int{kFade} * static_cast<int>(at + 1);
    return words;
  }

  SoundFader fader;
  SoundFader::Played played;
};

TEST_P(Fader, CrossesFromTheOldSoundsOwnSamplesAtACut) {
  EXPECT_EQ(play(steady(kOne, 1920)), ramp(0, 1920));
  EXPECT_THAT(play(steady(kOne, -7)), Each(-7));
  EXPECT_EQ(play(steady(kOther, -19200), steady(kOne, 3840)), ramp(3840, -19200));
  EXPECT_FALSE(played.is_lacking);
}

TEST_P(Fader, FadesFromTheLastSampleIfTheOldSoundIsDead) {
  play(steady(kOne, 1920));
  EXPECT_EQ(play(steady(kOther, -1920)), ramp(1920, -1920));
}

TEST_P(Fader, FadesToSilenceAndNeverRepeats) {
  play(steady(kOne, 1920));
  EXPECT_EQ(play({}), ramp(1920, 0));
  EXPECT_TRUE(played.is_lacking);
  EXPECT_THAT(play({}), Each(0));
  EXPECT_EQ(play(steady(kOne, 1920)), ramp(0, 1920));
  EXPECT_EQ(play(write_sound({}), steady(kOne, 3840)), ramp(3840, 0));
  EXPECT_FALSE(played.is_lacking) << "a camera may have no sound";
}

TEST_P(Fader, SaysWhatItCouldNotPlay) {
  EXPECT_THAT(play(steady(kOne, 1920, {SoundEncoding::kL24, 6})), Each(0));
  EXPECT_EQ(std::pair(played.unfit, played.found), std::pair(kOne, std::string("L24/48000/6")));
  EXPECT_THAT(play(steady(kOne, 1920, GetParam(), 882)), Each(0));
  EXPECT_EQ(played.found, "882 samples in a frame of 960");
  EXPECT_THAT(play({1, 2, 3}), Each(0));
  EXPECT_TRUE(played.is_lacking);
}

TEST_P(Fader, AShuffleOfACascadeMakesTheSameFadeAtACutUpstream) {
  const auto pool = std::make_shared<SymbolPool>(1280, 0, 1 << 24);
  const auto shuffled = [&](const Buffer& upstream) {
    constexpr Id kCascade{3};
    Buffer grain;
    bundle_sounds(pool, Id{4}, std::vector<ChannelPick>(GetParam().channels, {kCascade, 0}),
                  {{kCascade, make_grain(pool, 0, {{upstream}})}})
        ->copy_to(grain);
    for (std::size_t length = 0; length < grain.size(); length += 97) {
      Buffer cut_short(grain.begin(), grain.begin() + static_cast<std::ptrdiff_t>(length));
      EXPECT_TRUE(!pick_channels(cut_short, GetParam().encoding, kSamples).empty() || !read_sound(cut_short));
    }
    EXPECT_TRUE(pick_channels(grain, GetParam().encoding, kSamples).empty());
    return grain;
  };
  play(shuffled(steady(kOne, 1920)));
  EXPECT_EQ(play(shuffled(SoundFader::for_cascade(steady(kOther, -19200), steady(kOne, 3840)))),
            ramp(3840, -19200));
  EXPECT_EQ(play(SoundFader::for_cascade(steady(kOne, 0), shuffled(steady(kOther, 1920)))), ramp(1920, 0));
}

INSTANTIATE_TEST_SUITE_P(Pcm, Fader,
                         testing::Values(SoundFormat{SoundEncoding::kL16, 1},
                                         SoundFormat{SoundEncoding::kL24, 8}));

TEST(Am824, IsNeverFaded) {
  const SoundFormat format{SoundEncoding::kAm824, 2};
  const auto grain = [&](Id source) { return write_sound({source, format, Buffer(kSamples * 8, 0x5a)}); };
  SoundFader fader;
  EXPECT_TRUE(fader.play(format, kSamples, grain(kOne), {}).grain.empty());
  EXPECT_TRUE(fader.play(format, kSamples, grain(kOther), grain(kOne)).grain.empty());
  EXPECT_EQ(fader.play(format, kSamples, {}, {}).grain, write_sound({Id{}, format, Buffer(kSamples * 8)}));
}

}  // namespace
}  // namespace framelock
