// The lines that a node writes for a drill's judge. Times are the judge's, in whole ns.
//
// A receiver writes a row of frames.csv for each frame that it hands on and each replica's copy that it gets,
// less the first column. In a copy's row, the time is when it arrived, and the kind is `leased` if it was
// sent ahead on a lease. The frame's Fingerprint follows, which is all zeros for a copy.
//   frame,FROM,OUTPUT,FRAME,KIND,CAMERAS,NUMBERS,CAPTURED_NS,INTACT,AT_NS,AGE,BYTES,NUMBERING
// A copy that proves not to be intact when its frame is handed on gets a second row, which says so.
// It also writes each frame with which it tried the standby, by withholding its receipt.
//   withheld,OUTPUT,FRAME
// A router writes when the last packet of a picture or repeat marker has left it,
//   sent,OUTPUT,FRAME,KIND,AT_NS
// when it has made a camera's frame whole,
//   merged,CAMERA,FRAME
// and, when it lets go of one that is not, how many rows rebuild a block and which it had. For each run of
// blocks that had the same, that is a bit for each row, and the length of the run.
//   held,CAMERA,FRAME,VERSION,DATA_ROWS,ROWS*BLOCKS+ROWS*BLOCKS...
#pragma once

#include <fmt/core.h>

#include <span>
#include <string>

#include "drill/record/fingerprint.h"
#include "media/shape.h"
#include "time/rate.h"

namespace framelock {

/// What the layers of a synthetic picture say of themselves, each list joined with '+'.
struct Evidence {
  std::string cameras;
  std::string numbers;
  std::string captured_ns;
  bool intact = true;
  bool leased = false;  ///< A copy that was sent ahead on a lease.
};

/// `picture` is null for a repeat, and `from` is empty for a frame handed on.
inline std::string frame_line(std::string_view from, std::string_view output, FrameNumber frame,
                              const Evidence* picture, ShowTime at, Fingerprint print = {}) {
  const auto contents =
      picture == nullptr
          ? "repeat,,,,1"
          : fmt::format("{},{},{},{},{:d}", picture->leased ? "leased" : "picture", picture->cameras,
                        picture->numbers, picture->captured_ns, picture->intact);
  return fmt::format("frame,{},{},{},{},{},{},{},{}\n", from, output, frame, contents,
                     at.time_since_epoch().count(), print.age, print.bytes, print.numbering);
}

inline std::string withheld_line(std::string_view output, FrameNumber frame) {
  return fmt::format("withheld,{},{}\n", output, frame);
}

inline std::string sent_line(std::string_view output, FrameNumber frame, bool picture, ShowTime at) {
  return fmt::format("sent,{},{},{},{}\n", output, frame, picture ? "picture" : "repeat",
                     at.time_since_epoch().count());
}

inline std::string merged_line(std::string_view camera, FrameNumber frame) {
  return fmt::format("merged,{},{}\n", camera, frame);
}

inline std::string held_line(std::string_view camera, FrameNumber frame, std::uint32_t version,
                             std::uint32_t data_rows, std::span<const Rows> blocks) {
  std::string line = fmt::format("held,{},{},{},{},", camera, frame, version, data_rows);
  for (auto run = blocks.begin(); run != blocks.end();) {
    const auto end = std::find_if(run, blocks.end(), [&](Rows rows) { return rows != *run; });
    fmt::format_to(std::back_inserter(line), "{}*{}{}", *run, end - run, end == blocks.end() ? '\n' : '+');
    run = end;
  }
  return line;
}

}  // namespace framelock
