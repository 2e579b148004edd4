// The bytes of one recorded file.
#pragma once

#include "hand_off/frame.h"
#include "hand_off/streams.h"

namespace framelock::recorder {

class Container {
 public:
  virtual ~Container() = default;

  virtual std::string_view extension() const = 0;
  /// For the start of a file of that many frames. Its size never changes. `index_at` is zero if there is no
  /// index.
  virtual Buffer header(FrameNumber /*frames*/, std::uint64_t /*index_at*/) { return {}; }
  /// The bytes of the next frame, which go at `place`. They last until the next call.
  virtual Bytes add(const hand_off::Frame& frame, std::uint64_t place) = 0;
  /// Of the frames that begin before `end`.
  virtual Buffer index(std::uint64_t /*end*/) { return {}; }
};

/// Matroska, but for JPEG XS, which FFmpeg knows only in a transport stream. `streams` must outlive it.
std::unique_ptr<Container> make_container(const hand_off::Streams& streams, const std::string& source,
                                          FrameNumber first);

}  // namespace framelock::recorder
