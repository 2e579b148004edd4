// One frame of one of an output's flows, as a replica's plan has it: what it is made of, and who lacks it.
#pragma once

#include "media/worker_kit.h"
#include "router/recipe.h"
#include "router/router_plan.h"

namespace framelock {

inline Id receiver_of(const Route& route) { return route.lanes.empty() ? Id{} : route.lanes.front().peer; }

/// What is at hand of a frame.
struct Layers {
  std::vector<GrainPtr> grains;   ///< Null for each that has not come.
  std::optional<Id> missing;      ///< The source of one of those.
  bool lacks_outgoing = false;    ///< All is here but the sound to fade from.
  std::uint32_t settings = 0;     ///< As in show/packet_settings.h.
  bool may_vary = false;          ///< The other replica may rightly have other grains.
  bool lacks_channels = false;    ///< Some of a shuffle's sounds are here, but not all.
  bool lacks_own_sound = false;   ///< The level's own is not, so a fallback may act.
  std::vector<Id> absent_sounds;  ///< Of the shuffle's, or of the one that it fades from.
  SourceBits awaited = 0;         ///< All that were looked for and have not come.

  /// Keeps the memory.
  void clear() {
    grains.clear();
    *this = {.grains = std::move(grains)};
  }
};

/// One output's part of a plan, which is looked up once for all its frames. The plan must outlive it.
struct PlannedOutput {
  /// The plan has routes for it.
  PlannedOutput(const RouterPlan& plan, Id id);

  FrameTimeline timeline(FrameNumber frame) const { return production->timeline(show->rate, frame); }
  /// The show by whose settings a frame of one of its flows is made, as far as the schedule has said.
  const Show& settings_at(Id flow, FrameNumber frame) const;
  /// Whether both call for the same frames, for the same receivers.
  bool is_like(const PlannedOutput& other) const;

  const Show* show;
  const Output* config;
  const Production* production;
  const std::vector<Route>* routes;
  const CutList* cut_list;
  const OutputCuts* cuts;  ///< Null if the schedule does not have it.
};

bool have_same_receivers(const std::vector<Route>& one, const std::vector<Route>& other);

struct FrameJob {
  Id flow{};
  FrameNumber frame = 0;
  FrameTimeline timeline;
  const PlannedOutput& output;
  const Cut& cut;
  const Cut& before;          ///< In force one frame earlier.
  bool knows_before = false;  ///< If not, `before` is a guess.
  bool is_ahead = false;      ///< Only a lease reaches it.

  /// Empty unless its tick is committed or a lease reaches it.
  static std::optional<FrameJob> of(const PlannedOutput& output, const AirableFrames& airable, Id flow,
                                    FrameNumber frame);

  /// Fills in `layers`, which are empty. The worker is told when a grain that it lacked has come.
  void gather(const Recipe& recipe, const WorkerKit& kit, RouterShared& shared, Layers& layers) const;
};

/// When a replica should start to make a needed frame whole, as in ReceiptBook::when.
ShowTime when_to_fetch(const RouterPlan& plan, const ReceiptBook& receipts, const Need& need,
                       FrameNumber frame);

/// Whether the replica stands by for every receiver that would be sent that frame.
bool waits_for_receipts(const RouterPlan& plan, const ReceiptBook& receipts, const Need& need,
                        FrameNumber frame);

}  // namespace framelock
