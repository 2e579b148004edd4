// Sends each frame of an output as soon as its layers are whole, and its tick is committed or a lease reaches
// it. It sends again what a receiver misses, or a cut withdraws, until the frame is due. As a standby it
// waits for a receipt first (router/receipt_book.h).
#pragma once

#include <boost/container/small_vector.hpp>

#include "router/early_copies.h"
#include "router/frame_job.h"
#include "router/rationed_sender.h"
#include "router/twin_witness.h"
#include "show/packet_settings.h"

namespace framelock {

/// A poll looks only at the flows that have news, or whose time has come. News is a tick of their production,
/// a frame that they were waiting for, or a plan that calls for other frames or receivers.
class OutputSender {
 public:
  OutputSender(WorkerKit& kit, RouterShared& shared) : kit_(kit), shared_(shared), sender_(kit) {}

  /// It makes the outputs that the plan places on this worker.
  void follow(const Ticks& ticks);
  /// Frames of these sources have come.
  void note_come(SourceBits sources);
  /// Whether a standby waits may have changed.
  void look_again();
  /// Show time has stepped.
  void restart();
  void resend(MonoTime now, Id receiver, Nack nack);
  void allow(MonoTime now, Id receiver, const Allowance& allowance) {
    sender_.allow(now, receiver, allowance);
  }
  MonoTime poll(MonoTime now);

 private:
  struct Copy {
    Id receiver{};
    GrainPtr picture;
  };
  struct Frame {
    boost::container::small_vector<Copy, 2> copies;  ///< What each receiver has been sent.
    std::uint32_t salt = 0;                          ///< Of those.
    bool is_spared = false;                          ///< A receiver has it from the other replica.
    bool is_done = false;                            ///< Its outcome has been posted.
    ShowTime rests_until;  ///< Only its tick or a new plan can change anything before then.

    GrainPtr copy_for(Id receiver) const;
    /// If nothing more is sent.
    std::optional<SendResult> result() const;
  };
  /// One of an output's flows.
  struct Stream {
    Id flow;
    PlannedOutput output;
    FrameNumber oldest = 0;  ///< The first that is not yet due.
    FrameMap<Frame> frames;  ///< From `oldest` on.
    ShowTime busy_until;     ///< When all that it has sent will have left.
    RecipeCache recipe;
    PacketSettingsCache settings;
    bool has_twins = false;         ///< Among its receivers.
    std::vector<Id> far_receivers;  ///< Those in other sites to which this replica sends first.
    EarlyCopies early;
    TwinWitness witness;
    FrameNumber vouched = 0;                 ///< The last frame of which the witness was asked.
    std::map<Id, FrameNumber> absent_since;  ///< Each sound that its shuffle has been going without.
  };
  /// What calls for a look at a stream. These lie apart from the streams, since all of them are read often.
  struct Trigger {
    ShowTime time;
    SourceBits awaited = 0;
    Id production{};
    AirableFrames airable;  ///< As of the last tick.
  };

  /// The receivers that may be sent a frame, and have neither been sent it nor given a receipt.
  struct Lacking {
    boost::container::small_vector<const Route*, 4> now;
    ShowTime later = ShowTime::max();  ///< When the wait for the first of the others ends.
  };

  void assign(const RouterPlan& plan);
  void look_again_at(std::size_t stream);
  void advance(ShowTime now, Stream& stream, Trigger& trigger);
  /// Returns when to look at this flow again.
  ShowTime send_frames(ShowTime now, Stream& stream, Trigger& trigger);
  void send_early(ShowTime now, Stream& stream, Trigger& trigger, const Route& route);
  /// False if that receiver must be sent the picture.
  bool vouch_for_early(ShowTime now, const FrameJob& job, Stream& stream, const Route& route,
                       const Grain& picture);
  /// Gives twin receivers its word on the frame that has just had its last chance. Returns when to look
  /// again.
  ShowTime vouch(ShowTime now, Stream& stream);
  void pass_due_frames(ShowTime now, Stream& stream);
  /// Returns when to look at this frame again, or ShowTime::max() once it is done with. What it finds of the
  /// frame is left in `layers_`.
  ShowTime work_on(ShowTime now, const FrameJob& job, Stream& stream, Frame& frame);
  /// Whether the frame lacks only sounds that have stopped, for which it must not spend its slack.
  bool lacks_only_dead_sounds(const Stream& stream) const;
  Lacking find_lacking(ShowTime now, const FrameJob& job, Frame& frame) const;
  GrainPtr join_and_send(ShowTime now, const FrameJob& job, std::span<const Route* const> routes,
                         Stream& stream);
  /// It is paced as if it began at `start`.
  void send_picture(ShowTime start, const FrameTimeline& timeline, Stream& stream, FrameNumber frame,
                    GrainPtr picture, std::vector<SymbolGroup> groups);
  void queue(ShowTime start, const FrameTimeline& timeline, Id flow, FrameNumber frame, GrainPtr picture,
             std::vector<SymbolGroup> groups);
  void send_marker(ShowTime now, const FrameJob& job, std::uint32_t settings);
  void send_small(ShowTime now, const Route& route, const PacketHeader& header, Bytes payload);

  WorkerKit& kit_;
  RouterShared& shared_;
  const Duration period_ = kit_.rate.period();
  RationedSender sender_;
  std::shared_ptr<const RouterPlan> plan_;
  std::vector<Stream> streams_;    ///< In order of flow.
  std::vector<Trigger> triggers_;  ///< One for each of those.
  Layers layers_;
  ShowTime next_look_;
};

}  // namespace framelock
