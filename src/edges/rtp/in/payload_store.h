#pragma once

#include <optional>

#include "media/pool.h"

namespace framelock::rtp {

/// The payloads of one frame, in the order in which they came. They never move, so a picture can be views of
/// them for as long as it holds this.
class PayloadStore {
 public:
  /// With a pool, they go straight to its memory and leave the cache alone, since most cameras' frames are
  /// never read. Without, they go on the heap.
  explicit PayloadStore(const std::shared_ptr<SymbolPool>& pool);

  /// Returns the copy, or nothing at the pool's limit.
  std::optional<Bytes> keep(Bytes payload);
  /// After this, other threads may read what has been kept.
  static void flush();

 private:
  std::optional<Symbols> pages_;
  MutableBytes room_;  ///< What is left of the last page.
  std::vector<Buffer> unpooled_;
};

}  // namespace framelock::rtp
