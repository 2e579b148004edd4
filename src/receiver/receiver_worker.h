#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>

#include "media/worker.h"
#include "receiver/cascade_sender.h"
#include "receiver/flow_settings.h"
#include "receiver/load_control.h"
#include "receiver/nack_timer.h"
#include "receiver/outlet.h"
#include "receiver/output_merger.h"
#include "receiver/receipt_writer.h"
#include "receiver/sound_fader.h"
#include "receiver/twin_leg.h"
#include "show/window_glide.h"

namespace framelock {

enum class PlayoutResult : std::uint8_t {
  kPicture,
  kMarked,      ///< A repeat, because the replicas had no picture.
  kIncomplete,  ///< A repeat, because too much of the picture was lost on the way.
  kSilent,      ///< A repeat, because nothing came from either replica.
  kSkipped,     ///< Nothing, because this process was held up.
  kLeftToTwin,  ///< Nothing, because it might have differed from what the twin sent.
};

struct PlayoutOutcome {
  Id output{};  ///< Or another of its flows.
  PlayoutResult how{};
  std::uint32_t frames = 1;
  bool misses_twin = false;
  bool lacks_room = false;  ///< The budget is too small for every picture.
  std::string unfit;        ///< What was wrong with sound that came, and could not be played.
  FrameNumber frame = 0;
  bool is_silence = false;
  Buffer sound;                  ///< The grain of PCM that was handed on, while a desk wants it.
  std::string lacking_channels;  ///< Those of a shuffle that were silent, and should not have been.
};

struct ReceiverPlan {
  ShowPtr show;
  WorkerPlacement workers;
  std::map<Id, FrameNumber> windows_from;  ///< By production: the frame from which twins change a window.
};

struct ReceiverShared {
  Latest<ReceiverPlan> plan;
  Latest<std::map<Id, GrainPtr>> slates;  ///< By output.
  Outlet* outlet = nullptr;
  CascadeSender cascades;
  HeldLeases leases;
  std::atomic<bool> is_sound_wanted = false;
  Mailbox<PlayoutOutcome> handed;
  Mailbox<std::pair<Id, Nack>> nacks;  ///< For the control thread to send, each to one replica.
  Mailbox<std::pair<Id, Receipt>> receipts;
  Mailbox<std::pair<Id, Allowances>> allowances;
};

/// Merges the replicas of some of a receiver's outputs, and hands on one frame of each in every period.
class ReceiverWorker final : public MediaWorker {
 public:
  ReceiverWorker(Node& node, int index, WorkerCommons& commons, ReceiverShared& shared);

  Duration longest_holdoff() const override;

 private:
  /// One of an output's flows.
  struct Feed {
    Id id{};
    OutputFlow flow;
    const Output* output = nullptr;
    const Production* production = nullptr;
    WindowGlide window;
    FrameNumber next = 0;
    /// The repeat markers that have come, and from whom.
    boost::container::flat_set<std::pair<FrameNumber, Id>> markers;
    FrameNumber last_picture = 0;
    std::vector<GrainPtr> last_layers;
    GrainPtr slate;  ///< It stands in for those until there has been a picture.
    FrameNumber first_played = 0;
    FlowSettings settings;
    Id standby{};
    bool is_standby_far = false;
    std::array<Duration, 2> ways{};  ///< The usual delay from each of the output's replicas.
    std::optional<ReceiptWriter> receipts;
    /// The frames before this need no other look, by that revision of the leases.
    FrameNumber settled_until = 0;
    std::uint64_t settled_by = 0;
    FrameNumber first_lacking = 0;
    NackTimer nacks;
    ShowTime next_asking;
    std::optional<TwinLeg> twin;
    std::optional<PerLayer> last_packets;  ///< Of `last_layers`, once they have been counted.
    FrameNumber last_played = 0;
    SoundFader fader;

    int markers_of_next() const;
    /// As the settings that were last chosen have it.
    const Output& output_now() const { return settings.show().outputs.at(output->id); }

    LoadControl::Replicas replicas() const;
  };

  void refresh(MonoTime now) override;
  void on_relock() override;
  void on_run(MonoTime now, const PacketRun& run) override;
  MonoTime on_poll(MonoTime now) override;

  Feed* find_feed(Id flow) const;
  Duration window_of(const Feed& feed) const { return feed.window.at(kit_.rate, feed.next); }
  ShowTime hand_on_time(const Feed& feed) const;
  /// How long packets may wait to be read.
  Duration find_patience(ShowTime now) const;
  /// The next frame, or null if it is not whole.
  GrainPtr next_picture(const Feed& feed);
  /// For the next frame. `picture` is null for a stand-in.
  TwinAgreement::Settings choose_settings(Feed& feed, const GrainPtr& picture) const;
  void warn_twin(ShowTime now, Feed& feed);
  void hand_on(ShowTime now, Feed& feed);
  /// Returns false if what is to be played is not known here.
  bool play(Feed& feed, bool is_repeat, PlayoutOutcome& outcome);
  /// These turn what came, or did not, into what is played. They return false if that is not known here.
  GrainPtr cascade_grain(const Feed& feed) const;
  bool finish_picture(Feed& feed, Playout& playout) const;
  bool finish_sound(Feed& feed, Playout& playout, PlayoutOutcome& outcome);
  bool finish_data(Playout& playout) const;
  void give_receipts(ShowTime now, Feed& feed);
  /// Returns when to look again.
  ShowTime ask_for_missing(ShowTime now, Feed& feed);

  void keep_nat_open(ShowTime now);

  /// Gives the feed a leg, or takes it away, as the show has it.
  void pair_up(const Show& show, Feed& feed);
  /// When the twin must be told what this one has of the next frame. ShowTime::max() if there is no need.
  ShowTime warning_time(const Feed& feed) const;

  ReceiverShared& shared_;
  std::shared_ptr<const ReceiverPlan> plan_;
  ShowPtr show_;
  boost::container::flat_map<Id, std::unique_ptr<Feed>> feeds_;
  std::vector<std::reference_wrapper<Feed>>
      in_order_;             ///< A picture comes before the data that depends on it.
  Duration longest_wait_{};  ///< From capture to handing on.
  Duration shortest_window_ = kMaxDelay;
  Duration patience_{};
  Duration last_patience_{};
  FrameWindow window_;
  OutputMerger merger_;
  LoadControl load_{kit_.decryptor};
  std::array<Buffer, 2> sound_parts_;  ///< Kept for their memory.
  MonoTime last_poll_;
  MonoTime wake_ = kNever;  ///< As the last poll asked.
  MonoTime reads_until_;    ///< After a hold-up it asks for nothing until then.
  ShowTime next_due_;
  ShowTime next_asking_;
  ShowTime next_keepalives_;
};

}  // namespace framelock
