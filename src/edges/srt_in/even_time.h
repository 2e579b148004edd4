#pragma once

#include <deque>

#include "rtp/formats/media_clock.h"

namespace framelock::srt_in {

/// In ticks of 90 kHz.
constexpr std::int64_t stamp_ticks(Duration span) { return span * rtp::kTicksPerSecond / 1s; }

/// A part of a track in which its timestamps do not jump.
struct Passage {
  std::int64_t offset = 0;  ///< From its timestamps to even time.
  int lap = 0;              ///< How often they have gone back before it.
};

/// A track's timestamps with their jumps and gaps closed. ffmpeg sees only this time, so it has nothing to
/// guess at or to fill, and each thing that it makes gets its own timestamp back.
class EvenTime {
 public:
  /// Far from zero, and on a frame at each of broadcasting's rates.
  static constexpr std::int64_t kStart = stamp_ticks(1001s);

  /// From the latest timestamp so far.
  std::int64_t step_to(std::int64_t decoded) const { return has_begun() ? decoded - stamp() : 0; }
  /// Begins a passage with the unit that has these timestamps, `step` after all that came before.
  void jump(std::int64_t decoded, std::int64_t shown, std::int64_t step);
  /// For every unit. Returns its offset.
  std::int64_t add(std::int64_t decoded, std::int64_t shown);

  bool has_begun() const { return !passages_.empty(); }
  // Of the latest unit's decoding.
  std::int64_t time() const { return decoded_; }
  std::int64_t stamp() const { return decoded_ - passages_.back().second.offset; }
  Passage passage() const { return passages_.back().second; }
  Passage passage_at(std::int64_t time) const;

 private:
  std::deque<std::pair<std::int64_t, Passage>> passages_;  ///< Each from that time on.
  std::int64_t decoded_ = 0;
  std::int64_t shown_ = 0;
};

}  // namespace framelock::srt_in
