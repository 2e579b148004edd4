// Time of day in UTC, as a label for each frame. docs/switching.md has the rules.
#pragma once

#include "time/rate.h"

namespace framelock {

struct Timecode {
  std::chrono::sys_days day;
  std::chrono::seconds second{};  ///< Of that day.
  FrameNumber frame = 0;          ///< Of that second.
  bool drops = false;

  /// "19:30:00:12", or "19:30:00;12" in drop frame.
  std::string label() const;
  /// "2030-06-13".
  std::string date() const;
};

Timecode timecode_of(Rate rate, FrameNumber frame);
/// The day from whose start the frame's label is counted. In drop frame, a few at the start of a day are
/// still of the last one's count.
std::chrono::sys_days day_of_count(Rate rate, FrameNumber frame);

// These throw std::invalid_argument, with the cause.

std::chrono::sys_days parse_date(std::string_view text);
/// The frame that has this label on that day.
FrameNumber frame_labelled(Rate rate, std::string_view label, std::chrono::sys_days day);
/// The same, for the day on which the label next comes round. One that has only just passed is not put off
/// until tomorrow, since it is far likelier to have been typed too late.
FrameNumber frame_labelled_next(Rate rate, std::string_view label, FrameNumber now);

}  // namespace framelock
