#include "srt_in/player.h"

#include <gtest/gtest.h>

namespace framelock::srt_in {
namespace {

/// Every word of a frame's picture, and of its sound, is its number.
class Playing : public testing::Test {
 protected:
  /// The source's clock is fast by `ppm`. Its sound comes 15 frames at a time, as in ffmpeg's MPEG-TS.
  void run(Duration span, double ppm = 0, bool is_held_up = false) {
    for (const MonoTime end = now_ + span; now_ < end; now_ += 2ms) {
      captured_ += 0.1 * (1 + ppm * 1e-6);
      for (; !is_held_up && sent_ < captured_; ++sent_) {
        for (int frame = sent_ - 14; sent_ % 15 == 14 && frame <= sent_; ++frame)
          player_.add_sound(960L * (frame + jumped_), {}, marked(frame, 1920));
        lacks_picture_ ? static_cast<void>(++left_out_) : send_picture();
      }
      player_.poll(now_);
    }
  }

  void send_picture() {
    const int frame = sent_ - left_out_;
    const Passage passage{-1800L * (left_out_ + jumped_)};
    player_.expect_sound(now_, frame * 20ms, passage, 14 * 20ms);
    decoding_.emplace_back(frame, passage, sent_);
    for (; decoding_.size() > decoder_keeps_; decoding_.pop_front()) {
      const auto& [even, its_passage, mark] = decoding_.front();
      player_.add_picture(now_, even, its_passage, marked(mark, target_.picture.raw_bytes()));
    }
  }

  /// How often the sound of a frame did not follow that of the one before.
  int sound_breaks() const {
    return static_cast<int>(std::count_if(std::next(sounds_.begin()), sounds_.end(), [&](const auto& sound) {
      return !sounds_.contains(sound.first - 1) || sounds_.at(sound.first - 1) != sound.second - 1;
    }));
  }

  /// How often a picture did not follow the one before, from that one on. Each must have its own sound.
  int breaks(std::size_t first) {
    int count = 0;
    for (std::size_t index = first + 1; index + 1 < pictures_.size(); ++index) {
      const auto [number, mark] = pictures_[index];
      EXPECT_TRUE(!sounds_.contains(number) || sounds_.at(number) == mark) << index;
      count += pictures_[index - 1] != std::pair(number - 1, mark - 1) || !sounds_.contains(number) ? 1 : 0;
    }
    return count;
  }
  int frames_behind() const { return sent_ - pictures_.back().second; }

  std::vector<std::pair<int, int>> pictures_;  ///< Each one's number by its timestamp, and its mark.
  bool lacks_picture_ = false;
  int jumped_ = 0;  ///< Frames by which both tracks' timestamps have leapt ahead.
  std::size_t decoder_keeps_ = 0;

 private:
  static Buffer marked(int mark, std::size_t size) {
    Buffer bytes;
    while (bytes.size() < size) rtp::append_number<2>(bytes, mark);
    return bytes;
  }

  bool note(const Batch& batch) {
    const rtp::Packet packet = rtp::Packet::parse(batch.bytes.first(batch.packet_bytes)).value();
    const Bytes word = packet.payload.last(2);
    if (batch.peer.port == 1) sounds_[static_cast<int>(packet.timestamp / 960)] = word[0] << 8 | word[1];
    const std::pair picture(static_cast<int>(packet.timestamp / 1800), word[0] << 8 | word[1]);
    if (batch.peer.port == 0 && (pictures_.empty() || pictures_.back() != picture))
      pictures_.push_back(picture);
    return true;
  }

  const Target target_{.picture = VideoFormat::parse("raw 16x16 4:2:2 8-bit"),
                       .sound = SoundFormat{SoundEncoding::kL16, 1},
                       .sound_to = {.port = 1}};
  Player player_{target_, [this](const Batch& batch) { return note(batch); }};
  std::map<int, int> sounds_;
  MonoTime now_{2h};
  double captured_ = 250;  ///< ffmpeg begins with what it has read to learn the stream.
  int sent_ = 0;
  int left_out_ = 0;
  std::deque<std::tuple<int, Passage, int>> decoding_;
};

TEST_F(Playing, ItFollowsAClockThatDriftsWithNoBreak) {
  run(10min, 150);
  EXPECT_LE(frames_behind(), 22);
  run(10min, -150);
  EXPECT_GE(frames_behind(), 16);
  EXPECT_GT(pictures_.size(), 59'850U);
  EXPECT_EQ(breaks(0), 0);
}

TEST_F(Playing, AfterAStallItComesBackToItsUsualDelayInStep) {
  run(10s);
  const int usual = frames_behind();
  run(700ms, 0, true);
  run(4s);
  EXPECT_NEAR(frames_behind(), usual, 1);
  EXPECT_GT(breaks(0), 0);
  const std::size_t mended = pictures_.size();
  run(5s);
  EXPECT_EQ(breaks(mended), 0);
}

TEST_F(Playing, TheSoundGoesOnUnbrokenThroughEachGapInThePicture) {
  decoder_keeps_ = 2;
  run(5s);
  for (const Duration gap : {260ms, 1000ms, 8000ms}) {
    const int usual = frames_behind();
    lacks_picture_ = true;
    run(gap);
    lacks_picture_ = false;
    run(3s);
    EXPECT_NEAR(frames_behind(), usual, 1);
  }
  EXPECT_EQ(sound_breaks(), 0);
  EXPECT_EQ(breaks(0), 3);
}

TEST_F(Playing, TimestampsThatLeapAheadWithNoTimePassingCostNoPicture) {
  run(5s);
  jumped_ = 50;
  run(5s);
  EXPECT_EQ(pictures_.back().first - pictures_.front().first + 1, std::ssize(pictures_));
  EXPECT_EQ(pictures_.back().second - pictures_.front().second + 1, std::ssize(pictures_));
}

}  // namespace
}  // namespace framelock::srt_in
