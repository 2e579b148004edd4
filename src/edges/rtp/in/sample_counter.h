// Steadies the timestamps of a free-running sound whose sender reads each from its wall clock.
#pragma once

#include <cstdint>
#include <optional>

namespace framelock::rtp {

/// Such timestamps *wobble*: they are a few samples either side of a count, though no sample is missing. A
/// jump or a wrong format errs to one side only, and is left as it is.
class SampleCounter {
 public:
  /// Of the step from one packet to the next, in samples.
  static constexpr int kMostWobble = 96;
  /// A source wobbles for this many packets after it has erred to both sides.
  static constexpr int kMemory = 256;

  /// The timestamp that a count of the samples gives to the packet.
  std::uint32_t count(std::uint16_t sequence, std::uint32_t timestamp, int samples);

 private:
  struct Counted {
    std::uint16_t sequence = 0;
    std::uint32_t timestamp = 0;
    std::uint32_t count = 0;
    int samples = 0;
  };

  std::optional<Counted> last_;
  int since_early_ = kMemory;
  int since_late_ = kMemory;
};

}  // namespace framelock::rtp
