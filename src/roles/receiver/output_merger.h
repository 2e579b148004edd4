#pragma once

#include <boost/container/flat_set.hpp>

#include "media/leased_copies.h"
#include "media/worker_kit.h"
#include "receiver/held_leases.h"

namespace framelock {

/// Merges the replicas' copies of outputs' frames. One whose tick was committed when it left is final. One
/// that was sent ahead is only as good as the receiver's lease says. From another site, it is an early
/// copy, and counts only once a replica has vouched for it (router/early_copies.h).
class OutputMerger {
 public:
  OutputMerger(WorkerKit& kit, HeldLeases& leases)
      : leases_(leases),
        committed_(kit.pool, kit.decryptor, kit.counters),
        rivals_(kit.pool, kit.decryptor, kit.counters),
        leased_(kit.pool, kit.decryptor, kit.counters),
        early_(kit.pool, kit.decryptor, kit.counters) {}

  static bool is_early(const PacketRun& run) { return is_leased(run.header.version) && run.path != kLan; }
  void vouch(Id flow, FrameNumber frame, std::uint32_t version) { vouched_.emplace(frame, flow, version); }

  // As in Merger.

  Taken take(MonoTime now, const PacketRun& run, FrameWindow window);
  void sweep(FrameWindow window, const std::function<bool(Id flow, FrameSlot& slot)>& is_done);

  bool has_any(Id output, FrameNumber frame);
  /// Whether there is nothing to ask for. It decodes only if told to, since that is better left until late.
  bool has_all(const Output& output, Id flow, FrameNumber frame, bool may_decode);
  /// Whether it has all, and will have until the leases are revised.
  bool is_settled(const Output& output, Id flow, FrameNumber frame);
  struct Whole {
    GrainPtr copy;                      ///< Null if there is none that could be played as things stand.
    std::optional<std::uint32_t> salt;  ///< As in a Receipt.
    bool is_early = false;              ///< It cannot be played yet.
  };
  Whole whole(const Output& output, Id flow, FrameNumber frame);
  Nack nack(Id output, FrameNumber frame);
  /// Whether two routers have named different sources for it. One is wrong, and nothing here says which.
  bool is_disputed(const Output& output, Id flow, FrameNumber frame);
  /// The whole picture that may be handed on, or null. A leased one counts as played from now on.
  GrainPtr play(const Output& output, Id flow, FrameNumber frame);

 private:
  /// The whole early copies of a frame for which replicas have vouched.
  boost::container::small_vector<GrainPtr, 2> vouched(Id flow, FrameNumber frame);

  HeldLeases& leases_;
  Merger committed_;
  Merger rivals_;  ///< The second version, of a frame that the replicas made differently.
  LeasedCopies leased_;
  LeasedCopies early_;
  boost::container::flat_set<std::tuple<FrameNumber, Id, std::uint32_t>> vouched_;
};

}  // namespace framelock
