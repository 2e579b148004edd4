// The least Matroska (RFC 9559) that takes an output's pictures and sound, with their times, down one pipe,
// or into a file.
#pragma once

#include <map>

#include "hand_off/frame.h"
#include "hand_off/streams.h"

namespace framelock::hand_off {

/// What a file has, and a pipe has not. Places are bytes from the file's start.
struct MatroskaFile {
  std::map<std::string, std::string> tags;
  Ticks duration = 0;
  std::vector<std::pair<Ticks, std::uint64_t>> index;  ///< The times and places of some frames.
  std::uint64_t index_at = 0;                          ///< Zero until that is written.
};

/// Its size does not change with the duration or the index, so it can be written over.
Buffer matroska_header(const Streams& streams, const MatroskaFile* file = nullptr);
Buffer matroska_index(const MatroskaFile& file);
/// Replaces `bytes`. Each field of JPEG XS goes as a picture of its own.
void write_matroska(const Streams& streams, const Frame& frame, Buffer& bytes);

}  // namespace framelock::hand_off
