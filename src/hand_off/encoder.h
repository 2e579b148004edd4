// One run of ffmpeg: frames in, and a stream of H.264 out.
#pragma once

#include <functional>
#include <thread>

#include "hand_off/frame.h"
#include "hand_off/streams.h"
#include "io/child.h"
#include "io/child_pipe.h"

namespace framelock::hand_off {

/// What `ffmpeg -codecs` prints. Throws InputError if there is no ffmpeg.
std::string list_codecs();

class Encoder {
 public:
  /// An ffmpeg that reads nothing for this long has hung.
  static constexpr Duration kPatience = 5s;
  /// The `destination` that gives the stream to the sink.
  static constexpr const char* kToSink = "pipe:1";

  /// `sink` is called on a thread of the encoder's own, with a multiple of 188 bytes.
  Encoder(Streams streams, const std::string& video_rate, const std::string& destination,
          std::function<void(Bytes)> sink);
  ~Encoder();

  /// Waits until ffmpeg has read it. Throws if ffmpeg has ended or hung.
  void add(const Frame& frame, const std::stop_token& stop);

 private:
  void write(Bytes bytes, const std::stop_token& stop);
  void read(const std::function<void(Bytes)>& sink) const;

  Streams streams_;
  ChildPipe pipe_{SOCK_STREAM};  ///< Both its input and its output.
  Child ffmpeg_;
  Buffer bytes_;
  std::jthread reader_;
};

}  // namespace framelock::hand_off
