// The queue and the thread between a recorder's frames and its disk.
#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "hand_off/frame.h"
#include "node/status.h"

namespace framelock::recorder {

/// Each call may take any time, and throws std::runtime_error if it fails. It may be called again after that.
/// A LostFile says that the disk is well, and will take the next frame in a new file.
class Disk {
 public:
  virtual ~Disk() = default;
  virtual void write(FrameNumber number, const hand_off::Frame& frame) = 0;
  /// All that has been written then outlasts a power cut.
  virtual void sync() = 0;
};

/// The frame that has that RTP timestamp, given a time within six hours of it.
FrameNumber frame_stamped(Rate rate, std::uint32_t timestamp, ShowTime near);

class Spooler {
 public:
  static constexpr Duration kSyncEvery = 250ms;
  /// It raises an alarm while a crash would lose more.
  static constexpr Duration kMostUnsynced = 1s;
  /// A longer queue is dropped whole, since each gap begins a new file.
  static constexpr Duration kLongestQueue = 3s;
  static constexpr Duration kRetryAfter = 1s;
  /// Recording goes on at once after a file is lost, so the alarm must outlast its cause.
  static constexpr Duration kLostFileAlarmLasts = 1min;

  Spooler(MonoTime now, Rate rate, Disk& disk);

  /// Never waits for the disk. What is queued when this object ends is still written.
  void post(MonoTime now, FrameNumber number, hand_off::Frame frame);
  /// Each alarm's text is to follow the recorder's name.
  Status status(MonoTime now, std::uint64_t patched_frames, std::uint64_t missed_frames = 0);

 private:
  struct Queued {
    MonoTime since;
    FrameNumber number = 0;
    hand_off::Frame frame;
  };

  void run(const std::stop_token& stop);

  const Rate rate_;
  Disk& disk_;
  std::mutex mutex_;
  std::condition_variable_any posted_;
  std::deque<Queued> queue_;
  FrameNumber unsynced_ = 0;  ///< Frames that have left the queue.
  FrameNumber saved_ = 0;
  FrameNumber lost_ = 0;
  FrameNumber to_skip_ = 0;  ///< Before a disk that has failed is tried again.
  std::uint64_t patched_ = 0;
  std::uint64_t missed_ = 0;
  std::string failure_;  ///< Until a sync succeeds.
  std::string lost_file_;
  MonoTime lost_file_at_ = MonoTime::min();
  MonoTime posted_at_;
  MonoTime behind_at_ = MonoTime::min();
  MonoTime patched_at_ = MonoTime::min();
  MonoTime missed_at_ = MonoTime::min();
  std::jthread thread_;
};

}  // namespace framelock::recorder
