#pragma once

#include <functional>
#include <memory>

#include "media/pieces.h"
#include "media/pool.h"
#include "show/show.h"
#include "venue/twins/pairing.h"

namespace framelock {

/// Is shown all that has come so far of one frame, each time that grows.
using SliceSink = std::function<void(Bytes so_far)>;

/// Where frames enter a venue. media/essence.h says what those of sound and data hold. Any thread may call
/// it.
class Intake {
 public:
  virtual ~Intake() = default;
  /// Copies a whole frame in. One whose number has been delivered before is counted and dropped.
  virtual void deliver(Id flow, FrameNumber frame, Bytes bytes) = 0;
  /// The same for a frame that holds its own bytes. They are neither copied nor read unless it is sent.
  virtual void deliver_pieces(Id flow, FrameNumber frame, const Pieces& pieces) {
    deliver(flow, frame, pieces.joined());
  }
  /// Where such frames' bytes are best kept, since it has room for all of them. It may be null.
  virtual std::shared_ptr<SymbolPool> pool() const { return nullptr; }
  /// Offers a frame that has begun to come, and should have about that many `bytes` and be whole `latency`
  /// after its capture. Empty if there is time to wait for it. All of this is only a guess: nothing is aired
  /// unless `deliver` then gives the same number and bytes.
  virtual SliceSink begin_slices(Id /*flow*/, FrameNumber /*frame*/, Duration /*latency*/,
                                 std::size_t /*bytes*/) {
    return {};
  }
  /// For the one input that makes this flow from RTP.
  virtual std::shared_ptr<Pairing> pairing(Id flow, Essence essence) = 0;
  /// Whether anyone is asking for the flow. Cameras are delivered regardless, to show that they have
  /// signal.
  virtual bool is_wanted(Id flow) const = 0;
};

}  // namespace framelock
