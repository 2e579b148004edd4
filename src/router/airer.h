// Airs outputs: each frame in the last period before it is due, from the cameras that the schedule names.
#pragma once

#include "media/sender.h"
#include "node/host.h"
#include "router/air_plan.h"

namespace framelock {

class Airer {
 public:
  Airer(Host& host, Port& port, Sealer& sealer, Counters& counters, RouterShared& shared)
      : host_(host), port_(port), sealer_(sealer), shared_(shared), sender_(port, sealer, counters) {}

  /// Sets the outputs that this worker makes.
  void assign(const std::vector<Id>& outputs);
  void restart();
  MonoTime poll(MonoTime now, const Timebase& timebase, const AirPlan& plan);

 private:
  struct Channel {
    FrameNumber next = 0;
    std::optional<ShowTime> last_packet;  ///< Of the picture that is leaving, by the judge's clock.
  };

  /// Returns when to try this output again.
  ShowTime air(MonoTime now, const Timebase& timebase, const AirPlan& plan, Id id, Channel& channel);
  void send_marker(ShowTime now, const AirPlan& plan, Id output, FrameNumber frame);
  void send_batch(MonoTime now, const Timebase& timebase, const Show& show);

  Host& host_;
  Port& port_;
  Sealer& sealer_;
  RouterShared& shared_;
  Sender sender_;
  std::map<Id, Channel> channels_;
  ShowTime next_try_;
};

}  // namespace framelock
