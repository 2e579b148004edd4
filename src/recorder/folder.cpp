#include "recorder/folder.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "hand_off/coding.h"
#include "show/private_file.h"
#include "time/timecode.h"
#include "time/utc.h"

namespace framelock::recorder {

void Folder::write(FrameNumber number, const hand_off::Frame& frame) try {
  const Buffer coding_before = std::exchange(coding_, coding_of(streams_, frame));
  if (file_ && (number != next_ || coding_ != coding_before || turn_of(number) != turn_of(first_))) finish();
  if (const auto name = name_.get(); name->second != settings_.source) {
    if (file_) finish();
    std::tie(settings_.path, settings_.source) = *name;
  }
  if (!file_) begin(number);
  const Bytes bytes = container_->add(frame, size_);
  write_at(size_, bytes);
  size_ += bytes.size();
  next_ = number + 1;
} catch (const std::runtime_error&) {
  abandon();
  throw;
}

void Folder::sync() try {
  if (!file_) return;
  save_header();
  // Otherwise it would push all else out of the machine's memory.
  posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED);
  check_room();
} catch (const std::runtime_error&) {
  abandon();
  throw;
}

/// Every recorder with that length begins its files on the same frames, at round times of UTC. Drop frame
/// starts its count afresh each day, and a file's timecode cannot, so a file also begins on that very frame.
std::pair<std::chrono::sys_days, std::int64_t> Folder::turn_of(FrameNumber number) const {
  const std::chrono::sys_days day = day_of_count(streams_.rate, number);
  const UtcTime time = std::min<UtcTime>(utc_of(streams_.rate.capture(number)), day + 24h - 1ns);
  return {day, time.time_since_epoch() / settings_.file_length};
}

void Folder::check_room() {
  free_bytes_ = static_cast<double>(std::filesystem::space(settings_.path).available);
  if (free_bytes_ < settings_.keep_free_gb * 1e9) {
    throw std::runtime_error(fmt::format("the disk of {} is full, but for the {:g} GB of `keep_free_gb`",
                                         settings_.path.string(), settings_.keep_free_gb));
  }
}

void Folder::begin(FrameNumber number) {
  std::filesystem::create_directories(settings_.path);
  check_room();
  container_ = make_container(streams_, settings_.source, number);
  const Timecode timecode = timecode_of(streams_.rate, number);
  std::string name =
      fmt::format("{}_{}_{}.{}", timecode.date(), timecode.label(), number, container_->extension());
  // ffmpeg takes what comes before a colon for a protocol.
  std::ranges::replace_if(
      name, [](char letter) { return letter == ':' || letter == ';'; }, '.');
  path_ = settings_.path / name;
  first_ = next_ = number;
  const Buffer header = container_->header(0, 0);
  size_ = header.size();
  file_ = Descriptor(checked(open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666), path_));
  kept_.emplace(path_);
  write_at(0, header);
  sync_folders_above(path_);
}

void Folder::write_at(std::uint64_t place, Bytes bytes) {
  while (!bytes.empty()) {
    const auto write = [&] {
      return pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(place));
    };
    const ssize_t done = checked(kept_->write(write), path_);
    bytes = bytes.subspan(done);
    place += done;
  }
}

void Folder::save_header(std::uint64_t index_at) {
  write_at(0, container_->header(next_ - first_, index_at));
  checked(fdatasync(file_.get()), path_);
  if (kept_->is_lost()) throw LostFile(path_);
}

void Folder::finish() {
  if (next_ == first_) {
    std::filesystem::remove(path_);
  } else {
    checked(kept_->write([&] { return ftruncate(file_.get(), static_cast<off_t>(size_)); }, size_), path_);
    write_at(0, container_->header(next_ - first_, 0));  // There may be no room for the index.
    write_at(size_, container_->index(size_));
    save_header(size_);
  }
  file_ = {};
}

void Folder::abandon() try {
  if (file_) finish();
} catch (const LostFile&) {
  file_ = {};
} catch (const std::runtime_error& error) {
  spdlog::warn("a file is left with no index: {}", error.what());
  file_ = {};
}

}  // namespace framelock::recorder
