#pragma once

#include <algorithm>
#include <vector>

#include "wire/bytes.h"

namespace framelock::rtp {

/// A sound's latest samples, by RTP timestamp. Packets may be of any size, and come in any order.
class SampleRing {
 public:
  /// `samples` must be a power of two, so that the ring wraps where the timestamps do.
  SampleRing(std::size_t samples, std::size_t sample_bytes)
      : sample_bytes_(sample_bytes), bytes_(samples * sample_bytes), timestamps_(samples, -1) {}

  /// False if it already had the first.
  bool put(std::uint32_t timestamp, Bytes samples) {
    const bool is_new = !has(timestamp);
    for (; samples.size() >= sample_bytes_; samples = samples.subspan(sample_bytes_), ++timestamp) {
      std::copy_n(samples.data(), sample_bytes_, &bytes_[place(timestamp) * sample_bytes_]);
      timestamps_[place(timestamp)] = timestamp;
    }
    return is_new;
  }

  /// False if any is missing.
  bool get(std::uint32_t first, std::uint32_t count, Buffer& samples) const {
    for (std::uint32_t left = count; left > 0; --left) {
      if (!has(first + left - 1)) return false;
    }
    const Bytes all = bytes_;
    const Bytes to_end = all.subspan(place(first) * sample_bytes_);
    const std::size_t bytes = count * sample_bytes_;
    const Bytes head = to_end.first(std::min(bytes, to_end.size()));
    samples.resize(bytes);
    std::ranges::copy(all.first(bytes - head.size()), std::ranges::copy(head, samples.begin()).out);
    return true;
  }

 private:
  std::size_t place(std::uint32_t timestamp) const { return timestamp & (timestamps_.size() - 1); }
  bool has(std::uint32_t timestamp) const { return timestamps_[place(timestamp)] == timestamp; }

  std::size_t sample_bytes_;
  Buffer bytes_;
  std::vector<std::int64_t> timestamps_;
};

}  // namespace framelock::rtp
