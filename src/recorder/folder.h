// One source's folder of files. None has a gap, so a frame's place in its file gives its number.
#pragma once

#include <filesystem>

#include "io/descriptor.h"
#include "io/kept_file.h"
#include "node/channel.h"
#include "recorder/container.h"
#include "recorder/spooler.h"

namespace framelock::recorder {

class Folder final : public Disk {
 public:
  struct Settings {
    std::filesystem::path path;
    std::string source;
    Duration file_length{};
    double keep_free_gb = 0;
  };

  Folder(hand_off::Streams streams, Settings settings)
      : streams_(std::move(streams)), settings_(std::move(settings)) {
    rename(settings_.path, settings_.source);
  }
  ~Folder() override { abandon(); }

  void write(FrameNumber number, const hand_off::Frame& frame) override;
  void sync() override;
  /// From the next frame on, files are that source's, in that folder. Any thread may call it.
  void rename(std::filesystem::path path, std::string source) {
    name_.publish({std::move(path), std::move(source)});
  }
  /// As of the last sync. Any thread may ask.
  double free_bytes() const { return free_bytes_; }

 private:
  void check_room();
  void begin(FrameNumber number);
  void write_at(std::uint64_t place, Bytes bytes);
  void save_header(std::uint64_t index_at = 0);
  /// Cuts off any part of a frame, and adds the index.
  void finish();
  /// The same, as far as the disk allows.
  void abandon();
  std::pair<std::chrono::sys_days, std::int64_t> turn_of(FrameNumber number) const;

  const hand_off::Streams streams_;
  Settings settings_;
  Latest<std::pair<std::filesystem::path, std::string>> name_;  ///< The path and source that are wanted.
  std::atomic<double> free_bytes_ = 0;

  // Of the open file, if there is one.
  Descriptor file_;
  std::filesystem::path path_;
  std::optional<KeptFile> kept_;
  std::unique_ptr<Container> container_;
  Buffer coding_;
  FrameNumber first_ = 0;
  FrameNumber next_ = 0;
  std::uint64_t size_ = 0;
};

}  // namespace framelock::recorder
