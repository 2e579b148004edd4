#pragma once

#include <mutex>

#include "schedule/lease_holder.h"

namespace framelock {

/// A receiver's leases, by production. The control thread promises and the workers play, under one lock, so
/// that no frame is played between the check for a promise and the promise itself.
class HeldLeases {
 public:
  /// Returns the reply, if one is due. `random` is for a production's first message.
  std::optional<HolderMessage> hear(LeaseMessage message, std::uint64_t random);

  // As in LeaseHolder, but they give the salt with which those sources are joined.

  std::optional<std::uint32_t> expected(Id production, Id output, FrameNumber frame) const;
  std::optional<std::uint32_t> play(Id production, Id output, FrameNumber frame);
  bool is_disputed(Id production, Id output, FrameNumber frame) const;

 private:
  mutable std::mutex mutex_;
  std::map<Id, LeaseHolder> holders_;
};

}  // namespace framelock
