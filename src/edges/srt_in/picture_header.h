// What H.264 and HEVC say of their pictures, and ffmpeg's filters cannot ask.
#pragma once

#include <optional>

#include "wire/bytes.h"

namespace framelock::srt_in {

/// Of a sequence parameter set.
struct SequenceHeader {
  bool is_hd = false;
  bool states_colour = false;
  bool is_fields = false;  ///< HEVC codes each field as a picture, and ffmpeg does not weave them.
};

struct PictureHeader {
  std::optional<SequenceHeader> sequence;
  bool is_top_field = false;
  bool has_slice = false;  ///< So there are no more headers.
};

/// `type` is the program map's, and `start` is the beginning of an access unit.
PictureHeader read_picture_header(std::uint8_t type, Bytes start);

}  // namespace framelock::srt_in
