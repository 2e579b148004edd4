// Plays what ffmpeg has decoded, which comes in bursts, as the even RTP of a camera that runs free. Each
// picture goes with the sound that has its timestamps, so they stay in step whatever is skipped or waited
// for.
#pragma once

#include <deque>

#include "rtp/out/level_output.h"
#include "srt_in/conform.h"
#include "srt_in/even_time.h"
#include "srt_in/sound_store.h"

namespace framelock::srt_in {

class Player {
 public:
  /// Each frame is played this long after the latest of the last second would have come.
  static constexpr Duration kMargin = 60ms;
  static constexpr Duration kWindow = 1s;
  /// It skips ahead once it is this much later than it need be. Less is made up for by its pace.
  static constexpr Duration kMostExcess = 150ms;
  static constexpr double kMostSlew = 200e-6;
  /// Beside its sound's lag, a picture is not held for longer at the start, or for twice as long later.
  static constexpr Duration kLongestWait = 1s;

  Player(const Target& target, const rtp::Output::Send& send);

  /// For each new call.
  void restart() { run_ = {SoundStore(target_.sound.value_or(SoundFormat{}))}; }
  // As ffmpeg makes them, each in its track's even time.
  void add_picture(MonoTime now, FrameNumber frame, Passage passage, Bytes picture);
  void add_sound(std::int64_t sample, Passage passage, Bytes samples);
  /// The picture of that even time has just come, still coded, and its sound is to come within `lag`.
  void expect_sound(MonoTime now, Duration time, Passage passage, Duration lag);
  /// Returns when it is next due.
  MonoTime poll(MonoTime now);

  std::uint64_t frames() const { return frames_; }

 private:
  struct Decoded {
    FrameNumber frame = 0;
    Passage passage;
    Buffer bytes;
  };
  /// The last picture to have come, still coded.
  struct Newest {
    MonoTime came;
    Passage passage;
  };
  /// Frames are counted in the picture's even time, with the gaps opened again that took real time. So the
  /// sound keeps its pace through them.
  struct Run {
    SoundStore sound;
    std::deque<Decoded> pictures;
    Passage passage;  ///< Of the last that was played. The sound goes on by it if pictures stop.
    std::optional<Newest> newest;
    FrameNumber gaps = 0;         ///< The frames in those before the newest's passage.
    FrameNumber gaps_before = 0;  ///< Likewise, for the passage before.
    Duration sound_lag{};
    std::optional<MonoTime> window_ends;
    MonoTime needed_origin = MonoTime::min();  ///< For all that has come in this window to be in time.
    std::optional<MonoTime> origin;            ///< When frame 0 would be played.
    Duration slew{};                           ///< Added to that with each frame.
    FrameNumber first_number = 0;              ///< Frame 0's, in RTP.
    FrameNumber next = 0;
    FrameNumber next_sound = 0;
  };

  void open_gap(MonoTime now, Passage passage);
  void steer(MonoTime now);
  void move_origin(MonoTime now, MonoTime origin);
  void play_picture(MonoTime start);
  void play_sound(MonoTime start);
  Duration time_of(std::int64_t frame) const { return target_.rate.capture(frame).time_since_epoch(); }

  Target target_;
  rtp::Output pictures_;
  std::optional<rtp::SoundOutput> sound_;
  MonoTime pictures_due_ = kNever;
  MonoTime sound_due_ = kNever;
  std::optional<MonoTime> zero_;  ///< When RTP's frame 0 would have been played.
  Run run_{SoundStore({})};
  std::uint64_t frames_ = 0;
};

}  // namespace framelock::srt_in
