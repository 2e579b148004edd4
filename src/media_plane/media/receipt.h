#pragma once

#include <optional>

#include "time/rate.h"
#include "wire/id.h"

namespace framelock {

/// A receiver's word to an output's standby that it has one frame whole. Topic::kReceipts is a list of them.
struct Receipt {
  Id flow{};
  FrameNumber frame = 0;
  /// It stands only while the standby's own schedule gives the frame this `salt_of`.
  std::optional<std::uint32_t> salt;
  /// Unless 0, it has only an early copy, of this version. Both replicas are told (router/early_copies.h).
  std::uint32_t early = 0;
};

}  // namespace framelock
