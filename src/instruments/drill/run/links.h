#pragma once

#include "drill/emulator/process.h"
#include "drill/link_layer/board.h"
#include "drill/run/run.h"
#include "drill/run/usage.h"

namespace framelock::drill {

/// A drill's link emulator, in either of its forms.
class EmulatedLinks {
 public:
  /// Throws if the form that is asked for cannot play the plan.
  EmulatedLinks(const EmulatorPlan& plan, std::optional<EmulatorForm> form,
                const std::filesystem::path& plan_file);

  bool is_layer() const { return board_ != nullptr; }
  /// For Faults::link_board.
  int board_handle() const { return board_ ? board_->handle() : 0; }
  void start(ShowTime zero);
  EmulatorReport report() { return board_ ? board_->report() : process_->report(); }

  /// What it has used outside the nodes' processes, and inside each node's.
  Usage own_usage() const { return board_ ? Usage() : Usage::of(process_->pid()); }
  std::map<Id, Duration> times_in_nodes() const {
    return board_ ? board_->times_spent() : std::map<Id, Duration>();
  }

 private:
  std::unique_ptr<Board> board_;
  std::unique_ptr<EmulatorProcess> process_;
};

}  // namespace framelock::drill
