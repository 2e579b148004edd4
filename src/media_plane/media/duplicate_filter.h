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
    constexpr std::uint64_t kGoldenRatio = 0x9e37'79b9'7f4a'7c15;
    const std::uint64_t origin = (run.header.session + run.path) * kGoldenRatio >> 32U;
    std::uint32_t count = 0;
    for (std::size_t at = 0; at < run.size; ++at) {
      const auto mark =
          static_cast<std::uint32_t>(origin + PacketHeader::at(run.bytes_of(at).data()).counter);
      count += std::exchange(marks_[mark % kMarks], mark) != mark ? 1 : 0;
    }
    return count;
  }

 private:
  static constexpr std::size_t kMarks = 16'384;

  std::vector<std::uint32_t> marks_ = std::vector<std::uint32_t>(kMarks);
};

}  // namespace framelock
