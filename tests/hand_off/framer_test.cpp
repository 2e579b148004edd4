#include "hand_off/framer.h"

#include <gtest/gtest.h>

#include "rtp/formats/fields.h"
#include "rtp/out/level_output.h"

namespace framelock::hand_off {
namespace {

constexpr SoundFormat kStereo;

/// Every byte of a frame's picture, and of its sound, is the low byte of its number.
class Framing : public testing::TestWithParam<std::pair<const char*, const char*>> {
 protected:
  /// What becomes of a packet on one leg: its delay, or nothing if it is lost.
  using Way = std::function<std::optional<Duration>(int frame, std::size_t stream, std::size_t leg)>;

  /// Plays the frames as a receiver does, with `step` added to their numbers.
  void play(int first, int end, const Way& way, FrameNumber step = 0) {
    int frame = first;
    MonoTime now;
    const auto send = [&](const Batch& batch) {
      batch.for_each_packet([&](Bytes packet) {
        for (const std::size_t leg : {0, 1}) {
          if (const auto delay = way(frame, batch.peer.port, leg))
            packets_.insert({now + *delay, {batch.peer.port, leg, {packet.begin(), packet.end()}}});
        }
      });
      return true;
    };
    rtp::Output pictures(sender_, format_, {Address{}}, rate_, 1400, send);
    rtp::SoundOutput sound(sender_ + "/sound1", {.port = 1}, rate_, send, kStereo, 48);
    for (; frame < end; ++frame) {
      const FrameNumber number = base_ + step + frame;
      const auto mark = static_cast<std::uint8_t>(frame);
      now = MonoTime(1h) + frame * rate_.period();
      const Buffer picture = rtp::still_picture(format_, Buffer(format_.field().raw_bytes(), mark));
      pictures.play(now, number, false, std::array{Bytes(picture)});
      sound.play(now, number, Buffer(samples_in(rate_, number) * kStereo.sample_bytes(), mark));
      for (const MonoTime next = now + rate_.period(); now < next; now += 200us) {
        pictures.poll(now);
        sound.poll(now);
        deliver(now);
      }
    }
  }

  /// The marks of the frames whose picture and sound are whole, and belong together.
  std::vector<int> whole_frames() const {
    std::vector<int> marks;
    for (const Frame& frame : frames_) {
      const std::uint8_t mark = frame.layers.at(0)->at(0).at(0);
      if (*frame.layers[0] == Picture(format_.fields(), Buffer(format_.field().raw_bytes(), mark)) &&
          frame.sounds.at(0) == Buffer(frame.sounds[0].size(), mark))
        marks.push_back(mark);
    }
    return marks;
  }

  bool has_all(int first, int last) const {
    const std::vector<int> marks = whole_frames();
    return std::ranges::is_sorted(marks) && std::ranges::count_if(marks, [&](int mark) {
                                              return mark >= first && mark <= last;
                                            }) == last - first + 1;
  }

  static std::optional<Duration> one_leg(int /*frame*/, std::size_t /*stream*/, std::size_t leg) {
    return leg == 0 ? std::optional(0ns) : std::nullopt;
  }

  const Rate rate_ = Rate::parse(GetParam().first).value();
  const VideoFormat format_ = VideoFormat::parse(GetParam().second);
  /// The picture's timestamp wraps 20 frames on.
  const FrameNumber base_ = (std::int64_t{36'000} << 32) / 9'000 * rate_.frames / rate_.seconds / 10 - 20;
  std::vector<Frame> frames_;
  std::string sender_ = "out";
  bool is_held_up_ = false;
  Framer framer_{
      {rate_, {{format_}}, {{kStereo}}}, "out", [this](Frame frame) { frames_.push_back(std::move(frame)); }};

 private:
  void deliver(MonoTime now) {
    if (is_held_up_) return;
    for (; !packets_.empty() && packets_.begin()->first <= now; packets_.erase(packets_.begin())) {
      const auto& [stream, leg, bytes] = packets_.begin()->second;
      framer_.receive(packets_.begin()->first, stream, leg, bytes);
    }
    framer_.poll(now);
  }

  std::multimap<MonoTime, std::tuple<std::size_t, std::size_t, Buffer>> packets_;
};

TEST_P(Framing, EachPictureGetsItsOwnSamplesOnAnEvenClock) {
  play(0, 100, one_leg);
  EXPECT_TRUE(has_all(2, 98));
  EXPECT_EQ(framer_.patched_frames(), 0U);
  for (std::size_t index = 2; index < frames_.size(); ++index)
    ASSERT_EQ(frames_[index].time - frames_[index - 1].time, period_of(rate_));
}

TEST_P(Framing, AnotherOutputThatIsGivenThePortsIsPassedOver) {
  play(0, 50, one_leg);
  sender_ = "other";
  play(50, 100, one_leg);
  EXPECT_TRUE(has_all(2, 48));
  EXPECT_LE(frames_.size(), 50U);
}

TEST_P(Framing, EitherTwinMakesUpForTheOther) {
  play(0, 100,
       [count = 0](int frame, std::size_t /*stream*/, std::size_t leg) mutable -> std::optional<Duration> {
         if (leg == 1) return frame < 70 ? std::optional(15ms) : std::nullopt;
         const bool is_lost = (frame >= 10 && frame < 30 && ++count % 3 == 0) || (frame >= 40 && frame < 60);
         return is_lost ? std::nullopt : std::optional(0ms);
       });
  EXPECT_TRUE(has_all(2, 98));
  EXPECT_EQ(framer_.patched_frames(), 0U);
}

TEST_P(Framing, ATwinThatIsFarBehindDoesNoHarm) {
  play(0, 200, [](int /*frame*/, std::size_t /*stream*/, std::size_t leg) {
    return std::optional<Duration>(leg == 1 ? 1200ms : 0ms);
  });
  EXPECT_TRUE(has_all(2, 198));
  EXPECT_EQ(framer_.patched_frames(), 0U);
  EXPECT_EQ(framer_.missed_frames(), 0U);
}

TEST_P(Framing, WhatIsLostIsRepeatedOrSilentAndCounted) {
  play(0, 100, [](int frame, std::size_t stream, std::size_t leg) {
    return frame == (stream == 0 ? 30 : 60) ? std::nullopt : one_leg(frame, stream, leg);
  });
  EXPECT_TRUE(has_all(2, 29) && has_all(31, 58) && has_all(62, 98));
  EXPECT_EQ(frames_.back().time - frames_.front().time, (std::ssize(frames_) - 1) * period_of(rate_));
  EXPECT_EQ(framer_.patched_frames(), frames_.size() - whole_frames().size());
  EXPECT_GE(framer_.patched_frames(), 2U);
}

TEST_P(Framing, ItGoesOnInStepAfterABreakAndAfterAStepOfTheClock) {
  play(0, 30, one_leg);
  play(130, 170, one_leg);
  play(175, 250, one_leg, -100'001);
  EXPECT_TRUE(has_all(133, 168));
  EXPECT_TRUE(has_all(178, 248));
  EXPECT_TRUE(std::ranges::is_sorted(frames_, {}, &Frame::time));
  EXPECT_LT(frames_.size(), 160U);
  EXPECT_NEAR(framer_.missed_frames(), 100, 1);
}

TEST_P(Framing, WhatWaitedWhileItWasHeldUpIsKept) {
  play(0, 200, [this](int frame, std::size_t stream, std::size_t leg) {
    is_held_up_ = frame >= 30 && frame < 180;
    return one_leg(frame, stream, leg);
  });
  EXPECT_TRUE(has_all(2, 198));
  EXPECT_EQ(framer_.patched_frames() + framer_.missed_frames(), 0U);
}

INSTANTIATE_TEST_SUITE_P(Rates, Framing,
                         testing::Values(std::pair("50", "raw 128x72 4:2:2 8-bit"),
                                         std::pair("59.94", "raw 128x72 4:2:2 10-bit"),
                                         std::pair("29.97", "raw 128x72i 4:2:2 8-bit")),
                         [](const auto& info) { return std::string(info.param.first, 2); });

}  // namespace
}  // namespace framelock::hand_off
