// The link emulator. Nodes send to each other's fronts, and it delivers each packet as the links would have.
#pragma once

#include "drill/emulator/crew.h"

namespace framelock {

class Emulator {
 public:
  /// Returns once it is forwarding. Throws if a front cannot be opened.
  explicit Emulator(EmulatorPlan plan);

  /// Sets the events' zero, in `emulator_time`.
  void start(MonoTime zero) { wiring_.network().start(zero); }
  EmulatorReport report();

 private:
  EmulatorPlan plan_;
  Wiring wiring_;
  std::deque<ForwarderCrew> crews_;
};

}  // namespace framelock
