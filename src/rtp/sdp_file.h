// One SDP file of a receiver. Another thread writes it, so that no picture waits for a disk.
#pragma once

#include <filesystem>
#include <future>
#include <string>

#include "io/service_thread.h"
#include "wire/id.h"

namespace framelock::rtp {

class SdpFile {
 public:
  /// Does nothing if that text has been written, or is being written.
  void write(MonoTime now, ServiceThread& disk, const std::filesystem::path& file, const std::string& text,
             Id writer);
  /// Why the file lacks its text, if a write has failed or hangs. After a failure, `write` tries again.
  std::string error(MonoTime now);

 private:
  std::filesystem::path file_;
  std::string text_;
  std::future<std::string> outcome_;  ///< Of the latest write: its error, if it has one.
  MonoTime asked_at_;
  std::string error_;
};

}  // namespace framelock::rtp
