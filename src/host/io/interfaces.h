// What the kernel says of this machine's networks. Asking sends nothing.
#pragma once

#include <vector>

#include "wire/address.h"

namespace framelock {

struct Interface {
  std::string name;
  std::array<std::uint8_t, 6> mac{};
  std::vector<Address> addresses;

  bool operator==(const Interface&) const = default;
};

/// In the kernel's order. Throws std::system_error.
std::vector<Interface> list_interfaces();
/// The name of the interface that has this address, whatever its port, or nothing.
std::string interface_with(const Address& address, const std::vector<Interface>& all = list_interfaces());
/// The index of the interface that the routing table gives, or 0 if there is no route.
unsigned routed_interface(const Address& to, const std::optional<Address>& from = {});
/// Whether the machine has several networks that could carry a group, and no route to that address but the
/// default. The plant's own route may then have yet to come. Throws std::system_error.
bool is_route_a_guess(const Address& to);

}  // namespace framelock
