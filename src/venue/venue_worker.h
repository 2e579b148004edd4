#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <variant>

#include "media/sender.h"
#include "media/worker.h"
#include "venue/backlog_pacer.h"
#include "venue/frame_dealer.h"
#include "venue/intake.h"
#include "venue/recent_frames.h"
#include "venue/slice_sender.h"

namespace framelock {

/// A frame of this flow has reached the gateway, this long after its capture.
struct Signal {
  Id flow{};
  FrameNumber frame = 0;
  Duration latency{};
};

/// Keeps its share of the recent frames of a venue's flows, and sends each to wherever it is ordered.
class VenueWorker final : public MediaWorker {
 public:
  VenueWorker(Node& node, int index, WorkerCommons& commons, const Latest<VenuePlan>& plan,
              FrameDealer& dealer, Mailbox<Signal>& signals);

  Duration longest_holdoff() const override;

  // Any thread may call these.

  void deliver(Id flow, FrameNumber frame, Bytes bytes);
  void deliver(Id flow, FrameNumber frame, GrainPtr grain);
  void deliver_pieces(Id flow, FrameNumber frame, const Pieces& pieces);
  /// Cuts one frame into slices, from `next` on.
  SliceSink slice_sink(Slice next);
  void resend(Resend request);

 private:
  /// All that the frames of one flow need on their way.
  struct Source {
    RecentFrames frames;
    std::span<const SendOrder> orders;  ///< In the plan.
    const Flow* config = nullptr;       ///< In its show. Null if it has been removed.
    Id placed_as{};
  };

  /// All that is to leave of one frame at one pace, which is coded and encrypted together.
  struct Load {
    Transmission transmission;
    boost::container::small_vector<const Route*, 4> routes;  ///< One for each copy.
    std::vector<RowShare> top_ups;
    bool has_room = true;  ///< As in all its orders.
  };

  void refresh(MonoTime now) override;
  void on_relock() override;
  void on_run(MonoTime now, const PacketRun& run) override;
  MonoTime on_poll(MonoTime now) override;

  /// Good until it is called for a flow that is new.
  Source& source_of(Id flow);
  void configure(Id flow, Source& source) const;
  void forget_old_frames(MonoTime now);
  void find_synthetic();
  void capture_synthetic(MonoTime now);
  void scan_synthetic(CapturedFrame captured, std::size_t bytes);
  void take_scanned(MonoTime now);
  void take(MonoTime now, CapturedFrame&& captured);
  MonoTime wait_for_picture(MonoTime now, const CapturedFrame& captured) const;
  MonoTime release_sounds(MonoTime now);
  void keep(MonoTime now, CapturedFrame&& captured);
  /// Gives the frame its grain, if it has none yet. False if the pool has no room.
  bool build(CapturedFrame& captured);
  void fill_late_orders(MonoTime now, Id flow);
  void fill_orders(MonoTime now, CapturedFrame& captured, bool is_late = false);
  std::uint64_t turn_of(const Load& load);
  std::vector<SymbolGroup> deal(const Load& load, const Shape& shape, std::uint64_t turn);
  void send(Load& load);
  void send_in_turn(MonoTime now, CapturedFrame& captured, const SendOrder& order, ShowTime held_until);
  void serve(MonoTime now, Resend request);
  MonoTime due(const SendOrder& order, FrameNumber frame) const;
  static Transmission transmission(const CapturedFrame& captured, MonoTime finish_by);

  const Latest<VenuePlan>& shared_plan_;
  FrameDealer& dealer_;
  Mailbox<Signal>& signals_;
  Mailbox<CapturedFrame> delivered_;
  Mailbox<Slice> slices_;
  Mailbox<Resend> resends_;

  std::shared_ptr<const VenuePlan> plan_;
  std::vector<Camera> synthetic_;  ///< The test signals.
  /// Likewise, each with its camera if it has one.
  std::vector<std::pair<Id, std::shared_ptr<const TestTone>>> tones_;
  /// What test signals that scan have yet to deliver, and frames that came ahead of their time, by when.
  std::multimap<ShowTime, std::variant<Slice, CapturedFrame>> scanning_;
  Sender sender_;
  Sender backlog_sender_;  ///< Apart, so that its pace never hurries the other's frames.
  BacklogPacer pacer_;
  std::map<Id, MonoTime> next_turns_;  ///< Of the flows that have frames waiting.
  SliceSender slice_sender_{kit_, sender_};
  bool awaits_sliced_frame_ = false;
  /// Each waits a little for its picture, to ride with it.
  std::vector<CapturedFrame> early_sounds_;
  boost::unordered_flat_map<Id, Source> sources_;
  // These serve each frame in turn.
  std::vector<Route> narrowed_;  ///< By order.
  std::vector<RowShare> shares_;
  FrameNumber next_capture_ = 0;
  double resend_credit_packets_ = 0;
};

}  // namespace framelock
