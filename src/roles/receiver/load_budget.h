// How much a worker lets the replicas send it, in copies: 1 is every picture of its outputs once. The budget
// follows what the port and the thread are seen to take, so that more is never sent than can arrive.
#pragma once

#include <array>

#include "media/allowance.h"
#include "receiver/load_meter.h"

namespace framelock {

class LoadBudget {
 public:
  /// Both replicas at their quickest.
  static constexpr double kOpen = 2 * Allowance::kOpen;

  /// `one_copy` is in bytes a second. Returns false if the standing wait has proved to be no queue.
  [[nodiscard]] bool update(const LoadSample& load, double one_copy, Duration period);
  /// Part of a frame has not come when it should have.
  void on_gap() { has_gap_ = true; }
  /// Part of a frame never came, or came too late. `may_be_overflow` is false if its sender is to blame.
  void on_broken_frame(bool may_be_overflow) {
    has_broken_frame_ = true;
    may_have_overflowed_ |= may_be_overflow;
  }

  double copies() const { return copies_; }
  /// Bursts have lately overflowed the queue, so frames must be spread out.
  bool is_smooth() const { return periods_since_overflow_ < kSmoothPeriods; }
  /// Frames have broken there, or less than one copy comes through while it is busy or loses packets, or a
  /// queue has grown and it has no room for two. Without such proof the budget is never under kCatchingUp.
  bool is_port_short() const { return is_port_short_; }
  bool is_open() const { return copies_ >= kOpen; }

 private:
  /// Only a burst can show whether the queue has room again, and each such trial may cost two periods.
  static constexpr int kSmoothPeriods = 50;

  struct Period {
    double burst_copies = kOpen;
    double copies = kOpen;
    Duration standing{};
    bool was_sudden = false;
  };

  double usual_copies() const;
  void drain(Duration way);
  void follow_bursts(Duration period);

  double copies_ = kOpen;
  std::array<Period, 3> recent_;  ///< The newest first.
  bool is_port_short_ = false;
  bool has_gap_ = false;
  bool has_broken_frame_ = false;
  bool may_have_overflowed_ = false;
  /// Set while overloaded: the first period in which the queue was as long as it is now.
  std::optional<Period> steady_;
  double capacity_ = kOpen;  ///< While overloaded.
  Duration overrun_{};       ///< Of the window, by a burst. It is drained as a queue would be.
  int periods_since_overflow_ = kSmoothPeriods;
  unsigned periods_drained_ = 0;
  double step_ = 0;  ///< By which share it last grew.
};

}  // namespace framelock
