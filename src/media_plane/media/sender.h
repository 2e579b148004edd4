// Sends frames: the most urgent first, at an even pace, and never after their time.
#pragma once

#include "media/erasure.h"
#include "media/grain.h"
#include "media/outbox.h"
#include "media/subscription.h"
#include "media/symbol_groups.h"
#include "media/worker_kit.h"

namespace framelock {

struct Transmission {
  PacketKind kind{};
  Id flow{};
  FrameNumber frame = 0;
  GrainPtr grain;  ///< Parity that the groups name, and it lacks, is made when its turn comes.
  std::vector<SymbolGroup> groups;
  Priority priority = Priority::kOnAir;
  MonoTime finish_by;             ///< Sets the pace.
  MonoTime deadline;              ///< Nothing leaves after this.
  std::optional<ShowTime> stamp;  ///< For the packets to bear, if not the time at which they leave.
  Duration run_ahead{};           ///< If its paths can queue more than Sender::kRunAhead.
  std::uint8_t scan = 0;          ///< As in PacketHeader.
  /// If the grain is only a slice, the place in the frame of its first symbol. Groups count from there.
  std::optional<std::uint32_t> slice_at;
  Duration spare{};  ///< It may leave this long after `finish_by`, and no harm is done.
};

class Sender {
 public:
  /// Batches may leave this far ahead of their pace, so that the thread wakes only a few times for a frame.
  static constexpr Duration kRunAhead = 2ms;
  /// A transmission may allow up to this. It is the most that is added to the queue of a path with room.
  static constexpr Duration kLongestRunAhead = 5ms;

  explicit Sender(WorkerKit& kit) : kit_(kit), outbox_(kit) {}

  void add(Transmission transmission);
  /// The groups of a frame that has left, whose memory may serve for the next.
  std::vector<SymbolGroup> spare_groups();
  /// Whether that frame has yet to leave, and would take this one as soon and as surely as it would go alone.
  bool could_take(Id flow, const Transmission& rider) const;
  /// Sends a small frame in the batches of that flow's frame of the same number, one of `rows` in each. It
  /// then costs no system call, and its rows are spaced. False, with nothing sent, if the batches that are
  /// left will not do.
  bool add_rider(Id flow, const Transmission& rider, std::vector<SymbolGroup> rows);

  /// What a step did for one frame.
  struct Step {
    Id flow{};
    FrameNumber frame = 0;
    bool sent = false;
    bool ended = false;
  };
  /// Sends one batch, or a handful of small frames, so that the time is read again before the next.
  /// Call it when `wake()` has come. The result is good until the next step.
  std::span<const Step> step(MonoTime now);
  bool is_sending(Id flow, FrameNumber frame, Id peer) const;
  /// When there is next something to do.
  MonoTime wake(MonoTime now) const;
  /// How long ago the latest of its frames should have left, and the most by which one is beyond its spare.
  std::pair<Duration, Duration> lag(MonoTime now) const;

 private:
  struct Job {
    Transmission transmission;
    std::size_t packets_left = 0;  ///< Counting each lane's.
    std::size_t group = 0;
    std::size_t offset = 0;
    SymbolTable symbols;
    std::optional<Symbols> parity;
    Id placed_as{};
    std::unique_ptr<Job> rider;  ///< Its groups lie beside this job's, and are empty where it has no seat.
  };
  using Jobs = std::vector<std::unique_ptr<Job>>;

  std::unique_ptr<Job> job_for(Transmission transmission);
  /// Lets go of its frame, and keeps its memory for another.
  void retire(std::unique_ptr<Job> job);
  void drop_overdue(MonoTime now, Priority less_urgent_than);
  static bool takes_rider(const Job& job, Id flow, const Transmission& rider);
  /// Behind all that are as urgent.
  Jobs::iterator place_for(const Transmission& transmission);
  bool prepare(Job& job);
  /// As many of the first jobs as may leave together.
  struct Handful {
    std::size_t jobs = 0;
    std::size_t packets = 0;
  };
  Handful handful() const;
  /// Sets when the batch after these packets is due. They still count as left to send.
  void pace(MonoTime now, std::size_t packets);
  Step step_front(MonoTime now, bool is_paced);
  void encrypt(const Job& job, std::span<const std::uint32_t> indexes, std::size_t count);
  std::size_t send_batch(Job& job, ShowTime now, bool is_paced);
  Duration time_for(std::size_t packets, MonoTime from) const;

  WorkerKit& kit_;
  Outbox outbox_;
  Jobs jobs_;  ///< In the order of their turns.
  Jobs retired_;
  std::vector<Step> steps_;
  struct {
    MonoTime at;  ///< By its pace.
    std::size_t packets = 0;
  } last_batch_;
  MonoTime next_batch_;
};

}  // namespace framelock
