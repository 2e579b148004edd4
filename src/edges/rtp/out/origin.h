#pragma once

#include "io/interfaces.h"

namespace framelock::rtp {

/// Where a stream leaves this machine, which its SDP must say.
struct Origin {
  Address address;
  std::array<std::uint8_t, 6> mac{};  ///< Zeros for an interface that has none.
};

/// Asks the routing table, and sends nothing. `interface` may be empty. Throws std::system_error.
/// It gives the wildcard where an interface has no address of wide enough scope, as with loopback and a
/// group.
Address routed_source(const Address& destination, const std::string& interface);
/// Likewise, but it then takes the interface's first address.
Origin origin_toward(const Address& destination, const std::string& interface);

}  // namespace framelock::rtp
