#pragma once

#include "sim/show/storm_stage.h"

namespace framelock::sim {

/// In a storm of changes, they cut, book, break away and lock, and tell the checker of it.
class StormOperators {
 public:
  explicit StormOperators(StormStage& stage) : stage_(stage) {}

  void press();
  /// Takes that source, or locks or books that output, if the desk has it.
  void use(Id thing);
  /// Gives the checker what the schedules hold in the end.
  void audit();

 private:
  /// Null if the one that it picks is not running.
  Desk* any_desk();
  Take take(Id output, Sources sources, bool is_booked);
  void submit(Desk& desk, const Output& output, const Action& action);

  StormStage& stage_;
};

}  // namespace framelock::sim
