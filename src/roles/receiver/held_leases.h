#pragma once

#include <atomic>
#include <mutex>

#include "schedule/lease_holder.h"

namespace framelock {

/// A receiver's leases, by production. The control thread promises and the workers play, under one lock, so
/// that no frame is played between the check for a promise and the promise itself.
class HeldLeases {
 public:
  /// Returns the reply, if one is due. `random` is for a production's first message.
  std::optional<HolderMessage> hear(LeaseMessage message, std::uint64_t random);

  /// It changes whenever a salt that `expected` has given may no longer hold.
  std::uint64_t revision() const { return revision_; }

  // As in LeaseHolder, but they give the salt with which those sources are joined.

  std::optional<std::uint32_t> expected(Id production, Id output, FrameNumber frame) const;
  std::optional<std::uint32_t> play(Id production, Id output, FrameNumber frame);
  bool is_disputed(Id production, Id output, FrameNumber frame) const;

 private:
  mutable std::mutex mutex_;
  std::map<Id, LeaseHolder> holders_;
  std::atomic<std::uint64_t> revision_ = 0;
};

}  // namespace framelock
