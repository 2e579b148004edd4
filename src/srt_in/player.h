// Plays what ffmpeg has decoded, which comes in bursts, as the even RTP of a camera that runs free. Picture
// and sound are played by one clock, so they stay in step whatever is skipped or waited for.
#pragma once

#include <deque>

#include "rtp/level_output.h"
#include "srt_in/conform.h"

namespace framelock::srt_in {

class Player {
 public:
  /// Each frame is played this long after the latest of the last second would have come.
  static constexpr Duration kMargin = 60ms;
  static constexpr Duration kWindow = 1s;
  /// It skips ahead once it is this much later than it need be. Less is made up for by its pace.
  static constexpr Duration kMostExcess = 150ms;
  static constexpr double kMostSlew = 200e-6;
  /// A sound that is further behind the picture is not waited for, and no more than twice this is kept.
  static constexpr Duration kLongestWait = 1s;

  Player(const Target& target, const rtp::Output::Send& send);

  /// For each new run of ffmpeg.
  void restart() { run_ = {}; }
  /// Takes ffmpeg's output so far, and returns how much of it it has used up.
  std::size_t read(MonoTime now, Bytes avi);
  /// Returns when it is next due.
  MonoTime poll(MonoTime now);

  std::uint64_t frames() const { return frames_; }

 private:
  /// Frames and samples are counted from the run's start.
  struct Run {
    std::deque<Buffer> pictures;  ///< The last that have come.
    std::int64_t picture_count = 0;
    std::deque<std::uint8_t> sound;
    std::int64_t sample_count = 0;
    std::optional<MonoTime> window_ends;
    MonoTime needed_origin = MonoTime::min();  ///< For all that has come in this window to be in time.
    std::optional<MonoTime> origin;            ///< When frame 0 would be played.
    Duration slew{};                           ///< Added to that with each frame.
    FrameNumber first_number = 0;              ///< Frame 0's, in RTP.
    std::int64_t next = 0;
  };

  void add_picture(MonoTime now, Bytes picture);
  void add_sound(MonoTime now, Bytes samples);
  void steer(MonoTime now);
  void move_origin(MonoTime now, MonoTime origin);
  void play(MonoTime start);
  Duration time_of(std::int64_t frame) const { return target_.rate.capture(frame).time_since_epoch(); }

  Target target_;
  rtp::Output pictures_;
  std::optional<rtp::SoundOutput> sound_;
  MonoTime pictures_due_ = kNever;
  MonoTime sound_due_ = kNever;
  std::optional<MonoTime> zero_;  ///< When RTP's frame 0 would have been played.
  Run run_;
  std::uint64_t frames_ = 0;
};

}  // namespace framelock::srt_in
