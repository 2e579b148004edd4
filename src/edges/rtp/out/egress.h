// A receiver's RTP out: sockets and threads around a Destination for each stream.
#pragma once

#include "receiver/outlet.h"
#include "rtp/service.h"

namespace framelock::rtp {

/// It has a thread for each of the receiver's workers.
class Egress : public Service, public Outlet {
 public:
  explicit Egress(const Setup& setup);

  void hand_on(const Playout& playout) override;
  PerLayer count_packets(const Show& show, const framelock::Output& output,
                         std::span<const GrainPtr> layers) const override;
  void report(Status& status) const override { Service::report(status); }
};

}  // namespace framelock::rtp
