#pragma once

#include <vector>

#include "media/packet_run.h"

namespace framelock {

/// Tells a packet from a second delivery of it on the same path, as a bonding box may make. It remembers
/// about the last 16,000, and takes one that it has forgotten for new.
class DuplicateFilter {
 public:
  /// How many of the run's packets have not come before.
  std::uint32_t count_new(const PacketRun& run) {
    std::uint32_t count = 0;
    for (std::size_t at = 0; at < run.size; ++at) {
      const std::uint32_t mark = mark_of(run, PacketHeader::at(run.bytes_of(at).data()).counter);
      count += std::exchange(marks_[mark % kMarks], mark) != mark ? 1 : 0;
    }
    return count;
  }
  /// The marks are seldom in cache, so they are fetched while the run is dealt with.
  void expect(const PacketRun& run) const {
    constexpr std::size_t kInLine = 16;
    for (std::size_t at = 0; at < run.size + kInLine - 1; at += kInLine)
      __builtin_prefetch(&marks_[mark_of(run, run.header.counter + at) % kMarks]);
  }

 private:
  static constexpr std::size_t kMarks = 16'384;

  static std::uint32_t mark_of(const PacketRun& run, std::uint64_t counter) {
    constexpr std::uint64_t kGoldenRatio = 0x9e37'79b9'7f4a'7c15;
    return static_cast<std::uint32_t>(((run.header.session + run.path) * kGoldenRatio >> 32U) + counter);
  }

  std::vector<std::uint32_t> marks_ = std::vector<std::uint32_t>(kMarks);
};

}  // namespace framelock
