#pragma once

#include "wire/bytes.h"

namespace framelock {

/// What a port may offer besides sending: memory from which it can send a batch without copying it.
class BatchRoom {
 public:
  virtual ~BatchRoom() = default;
  /// kMaxBatchBytes for the next batch. Once sent it must not be written to, but it may be sent again until
  /// the next call.
  virtual MutableBytes room() = 0;
  /// So much of the room has been written, and will not change.
  virtual void note_written(std::size_t bytes) = 0;
};

}  // namespace framelock
