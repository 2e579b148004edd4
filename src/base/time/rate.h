// Frame numbers, and their exact relation to show time.
#pragma once

#include <limits>
#include <optional>
#include <string>
#include <string_view>

#include "time/time.h"

namespace framelock {

/// Frame n is captured n periods after the SMPTE epoch.
using FrameNumber = std::int64_t;

/// The open end of a range of frames. It leaves room for arithmetic, but has no capture time.
inline constexpr FrameNumber kForever = std::numeric_limits<FrameNumber>::max() / 2;

/// Frames a second, as a fraction: 60000/1001 has no whole period in nanoseconds.
struct Rate {
  std::int64_t frames = 50;
  std::int64_t seconds = 1;

  /// Reads "50" or "60000/1001", from 1 to 240. A rounded NTSC rate, such as "59.94" or "2997/100", stands
  /// for the exact one. Any other decimal must be whole.
  static std::optional<Rate> parse(std::string_view text);
  std::string to_string() const;

  /// The first whole nanosecond that is not before the frame's instant.
  ShowTime capture(FrameNumber frame) const;
  /// The last frame captured at or before `time`.
  FrameNumber frame_at(ShowTime time) const;
  /// The first frame captured at or after `time`.
  FrameNumber frame_from(ShowTime time) const { return frame_at(time - 1ns) + 1; }
  /// The number of periods that cover `span`.
  FrameNumber frames_in(Duration span) const { return frame_from(ShowTime(span)); }
  /// Rounded, so fit for margins but not for finding a frame's time.
  Duration period() const { return capture(1).time_since_epoch(); }
  double per_second() const { return static_cast<double>(frames) / static_cast<double>(seconds); }

  bool operator==(const Rate&) const = default;
};

/// The kernel's figure, or that of 2017 on a host where no time daemon has given it one.
std::chrono::seconds tai_ahead_of_utc();

}  // namespace framelock
