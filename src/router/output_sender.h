// Sends each frame of an output as soon as its layers are whole, and its tick is committed or a lease reaches
// it. It sends again what a receiver misses, or a cut withdraws, until the frame is due. As a standby it
// waits for a receipt first (router/receipt_book.h).
#pragma once

#include "router/frame_job.h"
#include "router/rationed_sender.h"
#include "router/twin_witness.h"
#include "show/packet_settings.h"

namespace framelock {

class OutputSender {
 public:
  OutputSender(WorkerKit& kit, RouterShared& shared) : kit_(kit), shared_(shared), sender_(kit) {}

  /// Sets the outputs' flows that this worker makes.
  void assign(const std::vector<Id>& outputs);
  /// A frame that it was waiting for may have come.
  void look_again() { next_look_ = {}; }
  /// Show time has stepped.
  void restart();
  void resend(MonoTime now, const RouterPlan& plan, Id receiver, Nack nack);
  void allow(MonoTime now, Id receiver, const Allowance& allowance) {
    sender_.allow(now, receiver, allowance);
  }
  MonoTime poll(MonoTime now, const RouterPlan& plan);

 private:
  struct Frame {
    std::map<Id, GrainPtr> copies;  ///< What each receiver has been sent.
    std::uint32_t salt = 0;         ///< Of those.
    bool is_spared = false;         ///< A receiver has it from the other replica.
    bool is_done = false;           ///< Its outcome has been posted.

    /// If nothing more is sent.
    std::optional<SendResult> result() const;
  };
  struct Progress {
    FrameNumber oldest = 0;               ///< The first that is not yet due.
    std::map<FrameNumber, Frame> frames;  ///< From `oldest` on.
    ShowTime busy_until;                  ///< When all that it has sent will have left.
    PacketSettingsCache settings;
    TwinWitness witness;
    FrameNumber vouched = 0;  ///< The last frame of which the witness was asked.
  };

  /// The receivers that may be sent a frame, and have neither been sent it nor given a receipt.
  struct Lacking {
    std::vector<const Route*> now;
    ShowTime later = ShowTime::max();  ///< When the wait for the first of the others ends.
  };

  /// Returns when to look at this flow again.
  ShowTime advance(MonoTime now, const RouterPlan& plan, Id id, Progress& progress);
  ShowTime send_frames(ShowTime now, const RouterPlan& plan, const Output& output, Id id, Progress& progress);
  /// Gives twin receivers its word on the frame that has just had its last chance. Returns when to look
  /// again.
  ShowTime vouch(ShowTime now, const RouterPlan& plan, const Output& output, Id id, Progress& progress);
  void pass_due_frames(ShowTime now, const Show& show, const Output& output, Id id, Progress& progress);
  /// Returns when to look at this frame again, or ShowTime::max() once it is done with.
  ShowTime work_on(ShowTime now, const RouterPlan& plan, const FrameJob& job, Progress& progress);
  void withdraw_if_changed(const FrameJob& job, Progress& progress);
  Lacking find_lacking(ShowTime now, const FrameJob& job, Frame& frame) const;
  void join_and_send(ShowTime now, const FrameJob& job, const Layers& layers,
                     const std::vector<const Route*>& routes, Progress& progress);
  /// It is paced as if it began at `start`.
  void send_picture(ShowTime start, const FrameTimeline& timeline, Id flow, FrameNumber frame,
                    GrainPtr picture, std::vector<SymbolGroup> groups);
  void send_marker(ShowTime now, const RouterPlan& plan, Id flow, FrameNumber frame, std::uint32_t settings);
  void send_small(ShowTime now, const Route& route, const PacketHeader& header, Bytes payload);

  WorkerKit& kit_;
  RouterShared& shared_;
  RationedSender sender_;
  std::map<Id, Progress> outputs_;
  ShowTime next_look_;
};

}  // namespace framelock
