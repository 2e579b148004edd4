// Keeps what is sent to one of a receiver's workers within what it can take. It measures the load, sets the
// budget, and shares that out between each output's replicas.
//
// A measure alone may delay a frame within its slack, and never costs one. So until the port has proved
// short, no replica's pace is under Allowance::kCatchingUp. The one exception is for standbys after several
// routers have stopped at once, which is more than one fault.
#pragma once

#include "media/decryptor.h"
#include "receiver/load_budget.h"
#include "receiver/replica_watch.h"

namespace framelock {

class LoadControl {
 public:
  using Replicas = ReplicaWatch::Replicas;

  explicit LoadControl(Decryptor& decryptor) : decryptor_(&decryptor) {}

  /// Packets of a picture in the frame window, from one of its replicas. Unless the frame has taken some as
  /// new, they may be forged or replayed.
  void on_run(ShowTime arrived, const PacketRun& run, Replicas replicas, bool is_new);
  /// That run was the last that its frame needed.
  void on_whole_frame(const PacketHeader& header) { replicas_.on_whole_frame(header.flow, header.sender); }
  /// Part of a picture has come, and the rest has been asked for again.
  void on_gap() { budget_.on_gap(); }
  /// A frame of that flow was repeated, though part of it had come.
  void on_broken_frame(Id id, FrameNumber frame);
  /// Returns what to tell each replica. Call it after reading packets, and at least once a period.
  std::map<Id, Allowances> poll(ShowTime now, Duration period, Duration patience = {});

  /// How much further apart than usual a frame's packets may come, with none lost.
  Duration spacing(ShowTime now, Duration period) const;
  bool lacks_room() const { return budget_.copies() < 1; }
  /// Whether what seems to be missing may only be waiting to be read.
  bool is_behind(ShowTime now) const { return now < behind_until_; }
  /// Whether any replica is being told to send less.
  bool is_limiting() const { return !limited_.empty(); }

 private:
  /// What one replica sends for each frame, parity included.
  struct Cost {
    FrameNumber newest = 0;
    double bytes_since = 0;  ///< Since that one began to come.
    double mean = 0;         ///< Of the last few frames.

    void on_batch(const PacketRun& first);
  };
  struct Flow {
    Replicas replicas;
    Cost of_first;
    Cost of_standby;
    ShowTime heard;                ///< When a packet last arrived.
    std::uint32_t shed_turns = 0;  ///< As in Allowance.

    double frame_bytes() const { return of_first.mean > 0 ? of_first.mean : of_standby.mean; }
    /// The bytes of the standby's copy, in frames. From another hub it has parity too.
    double standby_dearer() const { return std::max(of_standby.mean / std::max(frame_bytes(), 1.0), 1.0); }
  };

  void on_load(ShowTime now, Duration period, const LoadSample& load);
  void take_back_false_queue(ShowTime now, const LoadSample& load);
  bool watch_replicas(ShowTime now, Duration period);
  bool is_full_of_backlog(ShowTime now) const;
  void deal_shed_turns(Duration period);
  bool is_in_load(const Flow& flow) const;
  double one_copy(Duration period) const;
  Duration queue(ShowTime now) const { return std::max(queue_ - (now - measured_), 0ns); }
  std::map<Id, Allowances> share_out(ShowTime now) const;

  Decryptor* decryptor_;
  LoadMeter meter_;
  LoadBudget budget_;
  std::set<Id> held_up_;  ///< The senders whose packets all waited long in the last period.
  LoadBudget budget_before_wait_;
  ReplicaWatch replicas_;
  std::map<Id, Flow> flows_;
  /// Of the batch that is being read: its sender, flow, stamp and arrival.
  std::tuple<Id, Id, std::uint32_t, ShowTime> batch_;
  Cost* batch_cost_ = nullptr;  ///< What that batch adds to.
  ShowTime last_arrival_;
  ShowTime last_read_;
  ShowTime behind_until_;
  /// Those whose packets have waited. One that has not may be the only sound replica, and is left free.
  std::set<Id> limited_;
  double bytes_to_shed_ = 0;
  Id last_to_shed_{};
  Duration queue_{};
  Duration last_wait_{};  ///< At the end of the period before.
  ShowTime measured_;
  ShowTime told_;
  ShowTime tell_until_;
};

}  // namespace framelock
