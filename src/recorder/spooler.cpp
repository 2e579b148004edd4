#include "recorder/spooler.h"

#include <functional>
#include <mutex>
#include <optional>
#include <utility>

#include "io/kept_file.h"
#include "rtp/media_clock.h"

namespace framelock::recorder {

FrameNumber frame_stamped(Rate rate, std::uint32_t timestamp, ShowTime near) {
  const Duration ahead = rtp::span_of(rtp::ticks_between(rtp::timestamp_at(near), timestamp));
  return rate.frame_at(near + ahead + rate.period() / 2);
}

Spooler::Spooler(MonoTime now, Rate rate, Disk& disk)
    : rate_(rate), disk_(disk), posted_at_(now), thread_(std::bind_front(&Spooler::run, this)) {}

void Spooler::post(MonoTime now, FrameNumber number, hand_off::Frame frame) {
  const std::scoped_lock lock(mutex_);
  posted_at_ = now;
  if (to_skip_ > 0) {
    --to_skip_;
    ++lost_;
    return;
  }
  // A recorder that was held up posts many at once, and the disk must have its chance with them.
  const auto is_behind = [&](FrameNumber frames, Duration span) {
    return frames >= rate_.frames_in(span) && !queue_.empty() && now - queue_.front().since >= span / 2;
  };
  if (is_behind(std::ssize(queue_) + unsynced_, kMostUnsynced)) behind_at_ = now;
  if (is_behind(std::ssize(queue_), kLongestQueue)) lost_ += std::ssize(std::exchange(queue_, {}));
  queue_.push_back({now, number, std::move(frame)});
  posted_.notify_one();
}

void Spooler::run(const std::stop_token& stop) {
  for (std::unique_lock lock(mutex_); !stop.stop_requested() || !queue_.empty() || unsynced_ > 0;) {
    std::optional<Queued> next;
    if (posted_.wait_for(lock, stop, kSyncEvery, [&] { return !queue_.empty(); })) {
      next = std::move(queue_.front());
      queue_.pop_front();
      ++unsynced_;
    }
    const bool syncs = unsynced_ >= (next ? rate_.frames_in(kSyncEvery) : 1);
    std::string failure;
    std::string lost_file;
    lock.unlock();
    try {
      if (next) disk_.write(next->number, next->frame);
      if (syncs) disk_.sync();
    } catch (const LostFile& error) {
      lost_file = error.what();
    } catch (const std::runtime_error& error) {
      failure = error.what();
    }
    lock.lock();
    if (!lost_file.empty()) {
      lost_ += std::exchange(unsynced_, 0);
      lost_file_ = lost_file;
      lost_file_at_ = posted_at_;
    } else if (!failure.empty()) {
      lost_ += std::exchange(unsynced_, 0) + std::ssize(std::exchange(queue_, {}));
      to_skip_ = rate_.frames_in(kRetryAfter);
      failure_ = failure;
    } else if (syncs) {
      saved_ += std::exchange(unsynced_, 0);
      failure_.clear();
    }
  }
}

Status Spooler::status(MonoTime now, std::uint64_t patched_frames, std::uint64_t missed_frames) {
  constexpr Duration kHold = 3s;
  const std::scoped_lock lock(mutex_);
  if (std::exchange(patched_, patched_frames) < patched_frames) patched_at_ = now;
  if (std::exchange(missed_, missed_frames) < missed_frames) missed_at_ = now;
  Status status;
  status.add("record_frames_total", {}, static_cast<double>(saved_));
  status.add("record_lost_frames_total", {}, static_cast<double>(lost_ + missed_));
  status.add("record_patched_frames_total", {}, static_cast<double>(patched_));
  if (!failure_.empty()) {
    status.alarm("record_failing", {}, "is not recording: " + failure_);
  } else if (now < lost_file_at_ + kLostFileAlarmLasts) {
    status.alarm("record_failing", {},
                 "has lost the file that it was writing, and begun another: " + lost_file_);
  }
  if (now < behind_at_ + kHold)
    status.alarm("record_slow", {}, "has a disk that is over a second behind; at three, frames are lost");
  if (now > posted_at_ + kHold) {
    status.alarm("record_input", {}, "gets no frames from its receiver");
  } else if (now < missed_at_ + kHold) {
    status.alarm("record_input", {}, "has missed frames from its receiver");
  } else if (now < patched_at_ + kHold) {
    status.alarm("record_input", {},
                 "lacks packets from its receiver, and records repeats or silence for them");
  }
  return status;
}

}  // namespace framelock::recorder
