// What all the processes of a drill share, when the link emulator is a layer inside them.
#pragma once

#include <atomic>
#include <map>
#include <memory>

#include "drill/emulator/plan.h"
#include "io/descriptor.h"

namespace framelock::drill {

/// One thread of one machine, which has a socket on each path.
struct NodeThread {
  const EmulatedNode* node = nullptr;
  int lane = 0;
};

/// The plan, a timer for each thread, and a table of numbers in shared memory, which all start at 0. Nothing
/// here has a lock, since any process may be stopped or killed at any moment.
class Board {
 public:
  /// What a number is. The comments say what tells those of one kind apart.
  enum class Kind : std::uint8_t {
    kZero,      ///< The events' zero.
    kDropped,   ///< See EmulatorReport.
    kModel,     ///< By a key of NetworkModel's.
    kAlarm,     ///< By thread: the state of its Doorbell.
    kInbox,     ///< By thread: a UDP port.
    kLine,      ///< By thread and line: a UDP port.
    kSpentNs,   ///< By thread: its time in the layer.
    kReturned,  ///< By thread and chunk: see Loans.
    kBytes,     ///< By link, as are the rest.
    kDuplicated,
    kCorrupted,
    kPackets,  ///< And by Drop.
  };

  /// For the drill. Its children must inherit every descriptor up to `handle()`.
  explicit Board(EmulatorPlan plan);
  /// For such a child.
  explicit Board(int handle);
  Board(const Board&) = delete;
  Board& operator=(const Board&) = delete;

  int handle() const { return handle_; }
  const EmulatorPlan& plan() const { return contents_.plan; }
  const std::vector<NodeThread>& threads() const { return threads_; }
  int timer(std::size_t thread) const { return static_cast<int>(contents_.timers[thread]); }
  std::atomic<std::int64_t>& number(Kind kind, std::uint64_t first = 0, std::uint64_t second = 0) const;

  /// Both are in `emulator_time`.
  void start(MonoTime zero) const { number(Kind::kZero) = zero.time_since_epoch().count(); }
  MonoTime zero() const;
  EmulatorReport report() const;
  /// The part of each node's processor time that was the layer's.
  std::map<Id, Duration> times_spent() const;

  struct Contents {
    EmulatorPlan plan;
    std::uint32_t memory = 0;  ///< A descriptor, as each of the timers is.
    std::vector<std::uint32_t> timers;
  };

 private:
  struct Cell {
    std::atomic<std::uint64_t> key;
    std::atomic<std::int64_t> number;
  };

  void lay_out();

  Contents contents_;
  std::vector<Descriptor> owned_;
  int handle_ = -1;
  std::vector<NodeThread> threads_;
  std::size_t cell_count_ = 0;
  std::shared_ptr<Cell> cells_;
};

/// Names the link by which packets come to a thread.
inline std::uint64_t line_from(Id site, Path path) { return static_cast<std::uint64_t>(site) << 8 | path; }

}  // namespace framelock::drill
