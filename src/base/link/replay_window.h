#pragma once

#include <algorithm>
#include <bitset>
#include <cstdint>

namespace framelock {

/// The packet counters that one session has used, as in IPsec (RFC 4303, section 3.4.3).
class ReplayWindow {
 public:
  static constexpr std::uint64_t kPackets = 8192;

  /// A counter that is older than the window counts as seen.
  bool seen(std::uint64_t counter) const {
    return counter <= highest_ && (highest_ - counter >= kPackets || bits_[counter % kPackets]);
  }

  void mark(std::uint64_t counter) {
    if (counter > highest_) {
      const std::uint64_t skipped = std::min(counter - highest_, kPackets);
      for (std::uint64_t back = 1; back < skipped; ++back) bits_.reset((counter - back) % kPackets);
      highest_ = counter;
    }
    bits_.set(counter % kPackets);
  }

 private:
  std::uint64_t highest_ = 0;
  std::bitset<kPackets> bits_;
};

}  // namespace framelock
