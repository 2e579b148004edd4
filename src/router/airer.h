// Airs outputs: each frame in the last period before it is due, from the cameras that the schedule names.
#pragma once

#include "media/sender.h"

#include "router/air_plan.h"

namespace framelock {

class Airer {
 public:
  Airer(WorkerKit& kit, RouterShared& shared) : kit_(kit), shared_(shared), sender_(kit) {}

  /// Sets the outputs that this worker makes.
  void assign(const std::vector<Id>& outputs);
  void restart();
  MonoTime poll(MonoTime now, const AirPlan& plan);

 private:
  /// For the record, of an output's picture that is leaving. A reload may remove the output meanwhile.
  struct Departure {
    std::string output;
    std::optional<ShowTime> last_packet;  ///< By the judge's clock.
  };

  /// Returns when to try this output again.
  ShowTime air(MonoTime now, const AirPlan& plan, Id id, FrameNumber& next);
  void send_marker(ShowTime now, const AirPlan& plan, Id output, FrameNumber frame);
  void send_batch(MonoTime now);

  WorkerKit& kit_;
  RouterShared& shared_;
  Sender sender_;
  std::map<Id, FrameNumber> next_frames_;  ///< Of each output that it makes.
  std::map<Id, Departure> departures_;     ///< Only when recording.
  ShowTime next_try_;
};

}  // namespace framelock
