#pragma once

#include <deque>
#include <set>
#include <variant>

#include "media/sender.h"
#include "media/test_tone.h"
#include "media/worker.h"
#include "venue/backlog_pacer.h"
#include "venue/intake.h"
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
              Mailbox<Signal>& signals);

  Duration longest_holdoff() const override;

  // Any thread may call these.

  void deliver(Id flow, FrameNumber frame, Bytes bytes);
  void deliver(Id flow, FrameNumber frame, GrainPtr grain);
  void deliver_pieces(Id flow, FrameNumber frame, const Pieces& pieces);
  /// Cuts one frame into slices, from `next` on.
  SliceSink slice_sink(Slice next);
  void resend(Resend request);

 private:
  struct Captured {
    Id flow{};
    FrameNumber frame = 0;
    GrainPtr grain;
    std::vector<Copy> copies;
    std::set<Id> resent_to;  ///< Hubs.
    Pieces unbuilt;          ///< In place of `grain`, until the frame is first sent.
  };

  /// All that is to leave of one frame at one pace, which is coded and encrypted together.
  struct Load {
    Transmission transmission;
    std::vector<Route> routes;  ///< One for each copy.
    std::vector<RowShare> top_ups;
    bool has_room = true;  ///< As in all its orders.
  };

  void refresh(MonoTime now) override;
  void on_relock() override;
  void on_run(MonoTime now, const PacketRun& run) override;
  MonoTime on_poll(MonoTime now) override;

  void find_synthetic();
  void capture_synthetic(MonoTime now);
  void scan_synthetic(Captured captured);
  void take_scanned(MonoTime now);
  void take(MonoTime now, Captured captured);
  MonoTime wait_for_picture(MonoTime now, const Captured& captured) const;
  MonoTime release_sounds(MonoTime now);
  void keep(MonoTime now, Captured captured);
  /// Gives the frame its grain, if it has none yet. False if the pool has no room.
  bool build(Captured& captured);
  void fill_late_orders(MonoTime now, Id flow);
  void fill_orders(MonoTime now, Captured& captured, bool is_late = false);
  std::uint64_t turn_of(Id flow, FrameNumber frame) const;
  void send(Load load);
  void send_in_turn(MonoTime now, Captured& captured, const SendOrder& order, ShowTime held_until);
  void serve(MonoTime now, Resend request);
  MonoTime due(const SendOrder& order, FrameNumber frame) const;
  static Transmission transmission(const Captured& captured, MonoTime finish_by);

  const Latest<VenuePlan>& shared_plan_;
  Mailbox<Signal>& signals_;
  Mailbox<Captured> delivered_;
  Mailbox<Slice> slices_;
  Mailbox<Resend> resends_;

  std::shared_ptr<const VenuePlan> plan_;
  std::vector<Camera> synthetic_;               ///< The test signals.
  std::vector<std::pair<Id, TestTone>> tones_;  ///< Likewise, each with its camera if it has one.
  /// What test signals that scan have yet to deliver, and frames that came ahead of their time, by when.
  std::multimap<ShowTime, std::variant<Slice, Captured>> scanning_;
  Sender sender_;
  Sender backlog_sender_;  ///< Apart, so that its pace never hurries the other's frames.
  BacklogPacer pacer_;
  std::map<Id, MonoTime> next_turns_;  ///< Of the flows that have frames waiting.
  SliceSender slice_sender_{kit_, sender_};
  bool awaits_sliced_frame_ = false;
  std::map<Id, Captured> early_sounds_;  ///< Each waits a little for its picture, to ride with it.
  std::map<Id, std::deque<Captured>> history_;
  FrameNumber next_capture_ = 0;
  double resend_credit_packets_ = 0;
};

}  // namespace framelock
