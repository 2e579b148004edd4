#pragma once

#include <array>
#include <string>
#include <vector>

#include "wire/address.h"

namespace framelock::rtp {

/// Where a stream leaves this machine, which its SDP must say.
struct Origin {
  Address address;
  std::array<std::uint8_t, 6> mac{};  ///< Zeros for an interface that has none.
};

struct Interface {
  std::string name;
  std::array<std::uint8_t, 6> mac{};
  std::vector<Address> addresses;

  bool operator==(const Interface&) const = default;
};

/// This machine's, in the kernel's order. Throws std::system_error.
std::vector<Interface> list_interfaces();
/// Asks the routing table, and sends nothing. `interface` may be empty. Throws std::system_error.
/// It gives the wildcard where an interface has no address of wide enough scope, as with loopback and a
/// group.
Address routed_source(const Address& destination, const std::string& interface);
/// Likewise, but it then takes the interface's first address.
Origin origin_toward(const Address& destination, const std::string& interface);
/// The name of the interface that has this address, or nothing.
std::string interface_with(const Address& address);

}  // namespace framelock::rtp
