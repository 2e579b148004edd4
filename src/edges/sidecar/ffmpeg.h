// One run of ffmpeg, between two pipes.
#pragma once

#include <functional>
#include <thread>

#include "io/child.h"
#include "io/child_pipe.h"
#include "sidecar/confinement.h"
#include "wire/bytes.h"

namespace framelock::sidecar {

/// What `ffmpeg -codecs` prints. Throws InputError if there is no ffmpeg.
std::string list_codecs(const Confinement* confinement = nullptr);
/// Whether one of those lines has that start and that word.
bool has_line(const std::string& codecs, std::string_view start, std::string_view word);

class Ffmpeg {
 public:
  /// One that reads nothing for this long has hung.
  static constexpr Duration kPatience = 5s;

  /// Is given the output so far, on a thread of this object's own. Returns how much of it it has used up.
  using Sink = std::function<std::size_t(Bytes)>;

  /// With no sink, its output is this process's.
  Ffmpeg(const std::vector<std::string>& command, Sink sink, const Confinement* confinement = nullptr);
  ~Ffmpeg();

  /// Waits until ffmpeg has read it. Throws std::runtime_error if ffmpeg has ended or hung.
  void write(Bytes bytes, const std::stop_token& stop);

 private:
  void read(const Sink& sink) const;

  ChildPipe pipe_{SOCK_STREAM};  ///< Both its input and its output.
  Child ffmpeg_;
  std::jthread reader_;
};

}  // namespace framelock::sidecar
