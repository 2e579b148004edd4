// Copies of outputs' frames that were sent ahead on a lease. A cut may withdraw one, so a frame can have
// several versions, and the first does not win.
#pragma once

#include <deque>

#include "media/merger.h"

namespace framelock {

class LeasedCopies {
 public:
  /// Of one frame. Each tick of a lease may change it once, and each replica may be a tick behind.
  static constexpr std::size_t kMostVersions = 12;

  LeasedCopies(std::shared_ptr<SymbolPool> pool, Decryptor& decryptor, Counters& counters)
      : pool_(std::move(pool)), decryptor_(decryptor), counters_(counters) {}

  /// As Merger::take.
  Taken take(MonoTime now, const PacketRun& run, FrameWindow window);
  /// The `preferred` whole version of the frame, of those that were joined with `salt` if one is given. Or
  /// null.
  GrainPtr find(Id flow, FrameNumber frame, std::optional<std::uint32_t> salt, bool may_decode);
  /// The merger that has the version which began to arrive last, or null.
  Merger* newest(Id flow, FrameNumber frame);

  /// The nth has the nth version of each frame.
  std::deque<Merger>& mergers() { return mergers_; }

 private:
  std::shared_ptr<SymbolPool> pool_;
  Decryptor& decryptor_;
  Counters& counters_;
  std::deque<Merger> mergers_;
};

}  // namespace framelock
