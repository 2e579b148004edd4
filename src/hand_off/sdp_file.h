// The SDP file that a receiver keeps for a sidecar.
#pragma once

#include "hand_off/streams.h"
#include "show/setting.h"

namespace framelock::hand_off {

class SdpFile {
 public:
  /// Throws InputError, as `has_changed` may.
  SdpFile(std::filesystem::path path, const Address& listen)
      : path_(std::move(path)), listen_(listen), streams_(read()) {}

  /// As they were at first.
  const Streams& streams() const { return streams_; }
  bool has_changed() {
    std::error_code is_gone;
    const auto written = std::filesystem::last_write_time(path_, is_gone);
    return !is_gone && std::exchange(read_at_, written) != written && read() != streams_;
  }

 private:
  Streams read() const { return read_streams(read_text_file(path_), listen_); }

  std::filesystem::path path_;
  Address listen_;
  Streams streams_;
  std::filesystem::file_time_type read_at_;
};

}  // namespace framelock::hand_off
