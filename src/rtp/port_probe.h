// Asks an encoder's machine whether the port that it was sending from has been closed.
#pragma once

#include <optional>

#include "io/udp.h"
#include "time/time.h"

namespace framelock::rtp {

/// It sends an empty datagram there, which a closed port answers with ICMP. An open one says nothing, and nor
/// does a firewall.
class PortProbe {
 public:
  /// Never waits, so call it again for the answer. `interface` may be empty.
  bool is_closed(MonoTime now, const Address& port, const std::string& interface);

 private:
  std::optional<UdpSocket> socket_;  ///< Connected to `port_`.
  Address port_;
  MonoTime asked_at_ = MonoTime::min();
  bool is_closed_ = false;
};

}  // namespace framelock::rtp
