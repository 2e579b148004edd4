// One frame of one of an output's flows, as a replica's plan has it: what it is made of, and who lacks it.
#pragma once

#include "media/worker_kit.h"
#include "router/router_plan.h"

namespace framelock {

inline Id receiver_of(const Route& route) { return route.lanes.empty() ? Id{} : route.lanes.front().peer; }

/// What is at hand of a frame.
struct Layers {
  std::vector<GrainPtr> grains;  ///< Null for each that has not come.
  std::optional<Id> missing;     ///< The source of one of those.
  bool lacks_outgoing = false;   ///< All is here but the sound to fade from.
  std::uint32_t settings = 0;    ///< As in show/packet_settings.h.
  std::uint32_t sources = 0;     ///< As in `join_layers`.
  bool may_vary = false;         ///< The other replica may rightly have other grains.
  bool lacks_channels = false;   ///< Some of a shuffle's sounds are here, but not all.
  bool lacks_own_sound = false;  ///< The one that stands on the level is not, so its fallback may act.
};

struct FrameJob {
  Id flow{};
  FrameNumber frame = 0;
  FrameTimeline timeline;
  const std::vector<Route>& routes;
  const CutList& cut_list;
  const Cut& cut;
  const Cut& before;          ///< In force one frame earlier.
  bool knows_before = false;  ///< If not, `before` is a guess.

  /// Empty unless its tick is committed or a lease reaches it.
  static std::optional<FrameJob> of(const RouterPlan& plan, const Output& output, Id flow, FrameNumber frame);

  /// Whether only a lease reaches it.
  bool is_ahead() const { return frame > cut_list.committed; }
  std::uint32_t salt() const { return salt_of(cut.cameras, before.cameras); }
  /// The worker is woken when a grain that it lacked has come.
  Layers gather(const Show& show, const WorkerKit& kit, RouterShared& shared) const;
};

/// The show by whose settings a frame is made, as far as the schedule has said.
const Show& settings_at(const RouterPlan& plan, Id flow, FrameNumber frame);

/// When a replica should start to make a needed frame whole, as in ReceiptBook::when.
ShowTime when_to_fetch(const RouterPlan& plan, const ReceiptBook& receipts, const Need& need,
                       FrameNumber frame);

}  // namespace framelock
