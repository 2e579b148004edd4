#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <string_view>

namespace framelock {

enum class Count : std::uint8_t {
  kPacketsSent,
  kPacketsResent,
  kPacketsMerged,
  kCopies,        ///< Packets that were no longer needed.
  kUntimely,      ///< Packets of a frame that is long past or far ahead.
  kOtherVersion,  ///< Packets of a second making of a frame.
  kMalformed,
  kForged,  ///< Packets that failed authentication, or whose sender may not send that flow.
  kFramesMerged,
  kFramesTooLate,      ///< Frames that were not sent, or not to the end, because their time had passed.
  kFramesRefused,      ///< Frames that came from a camera twice, or too large.
  kFramesWithdrawn,    ///< Frames that were sent ahead on a lease, and then changed by a cut.
  kFramesShed,         ///< Frames for which a receiver had no room.
  kFramesDisputed,     ///< Frames that were not played, because two routers named different sources.
  kPacketsPushed,      ///< Those of kPacketsSent that a router passed on unasked to a replica in its hub.
  kPacketsKeptSealed,  ///< At a router. Those that it opens later are counted again.
  kPacketsOverLimit,   ///< Packets that were dropped, since a path's limit had no room for them in time.
};

inline constexpr std::array<std::string_view, 17> kCountNames{
    "packets_sent",          "packets_resent",    "packets_merged", "packets_surplus", "packets_untimely",
    "packets_other_version", "packets_malformed", "packets_forged", "frames_merged",   "frames_too_late",
    "frames_refused",        "frames_withdrawn",  "frames_shed",    "frames_disputed", "packets_pushed",
    "packets_kept_sealed",   "packets_over_limit"};

/// One worker's counts. Only it adds to them, so no addition needs a lock, and any thread may read.
class Counters {
 public:
  void add(Count count, std::uint64_t amount = 1) {
    auto& value = values_[static_cast<std::size_t>(count)];
    value.store(value.load(std::memory_order_relaxed) + amount, std::memory_order_relaxed);
  }
  std::uint64_t operator[](Count count) const {
    return values_[static_cast<std::size_t>(count)].load(std::memory_order_relaxed);
  }

 private:
  std::array<std::atomic<std::uint64_t>, kCountNames.size()> values_{};
};

}  // namespace framelock
