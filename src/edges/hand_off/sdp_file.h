// The SDP file that a receiver keeps for a sidecar.
#pragma once

#include "hand_off/streams.h"
#include "show/setting.h"

namespace framelock::hand_off {

class SdpFile {
 public:
  /// Throws InputError, as `has_same_formats` may.
  SdpFile(std::filesystem::path path, const Address& listen)
      : path_(std::move(path)), listen_(listen), streams_(read()) {}

  const Streams& streams() const { return streams_; }
  /// Looks at the file. While its formats are the first ones, `streams` follows the rest, such as its legs.
  bool has_same_formats() {
    std::error_code is_gone;
    const auto written = std::filesystem::last_write_time(path_, is_gone);
    if (is_gone || std::exchange(read_at_, written) == written) return true;
    Streams fresh = read();
    if (formats_of(fresh) != formats_of(streams_)) return false;
    streams_ = std::move(fresh);
    return true;
  }

 private:
  static Streams formats_of(Streams streams) {
    for (Streams::Layer& layer : streams.layers) layer = {layer.format};
    for (Streams::Sound& sound : streams.sounds) sound = {sound.format};
    return streams;
  }
  Streams read() const { return read_streams(read_text_file(path_), listen_); }

  std::filesystem::path path_;
  Address listen_;
  Streams streams_;
  std::filesystem::file_time_type read_at_;
};

}  // namespace framelock::hand_off
