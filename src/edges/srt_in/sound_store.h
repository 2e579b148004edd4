#pragma once

#include <deque>

#include "show/sound_format.h"
#include "wire/bytes.h"

namespace framelock::srt_in {

/// Keeps decoded sound by the stream's own timestamps, in samples, until a picture asks for its share.
/// After a jump back, two sounds may have one timestamp, and the laps tell them apart.
class SoundStore {
 public:
  explicit SoundStore(SoundFormat format) : sample_bytes_(static_cast<std::int64_t>(format.sample_bytes())) {}

  void add(std::int64_t first, int lap, Bytes samples);
  /// Silence stands for those that it lacks. Empty if it has none.
  Buffer take(std::int64_t first, std::int64_t end, int lap);

 private:
  struct Piece {
    std::int64_t first = 0;
    std::int64_t end = 0;
    int lap = 0;
    Buffer bytes;
  };

  void drop_oldest();

  std::int64_t sample_bytes_;
  std::deque<Piece> pieces_;  ///< In the order of their coming.
  std::int64_t held_ = 0;
  std::int64_t end_ = 0;        ///< Of the last that came.
  int laps_ahead_ = 0;          ///< Of the picture, since one track may jump alone.
  std::int64_t other_lap_ = 0;  ///< For how many samples another lap has been taken.
};

}  // namespace framelock::srt_in
