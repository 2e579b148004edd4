#include "rtp/out/origin.h"

#include <algorithm>

#include "io/udp.h"
#include "show/address_kind.h"

namespace framelock::rtp {

Address routed_source(const Address& destination, const std::string& interface) {
  const std::string what = "cannot send to " + destination.to_string();
  const UdpSocket probe(Address{.v6 = destination.v6}, {.interface = interface, .broadcast = true});
  sockaddr_storage address = to_sockaddr(destination);
  socklen_t size = sizeof address;
  checked(connect(probe.fd(), reinterpret_cast<const sockaddr*>(&address), size), what);
  checked(getsockname(probe.fd(), reinterpret_cast<sockaddr*>(&address), &size), what);
  Address source = from_sockaddr(address);
  source.port = 0;
  return source;
}

Origin origin_toward(const Address& destination, const std::string& interface) {
  const std::string what = "cannot send to " + destination.to_string();
  Origin origin{routed_source(destination, interface)};
  for (const Interface& device : list_interfaces()) {
    if (!interface.empty() && device.name != interface) continue;
    const auto first = std::ranges::find(device.addresses, destination.v6, &Address::v6);
    if (is_wildcard(origin.address) && first != device.addresses.end()) origin.address = *first;
    if (interface.empty() && std::ranges::count(device.addresses, origin.address) == 0) continue;
    origin.mac = device.mac;
    break;
  }
  if (is_wildcard(origin.address)) throw std::system_error(EADDRNOTAVAIL, std::system_category(), what);
  return origin;
}

}  // namespace framelock::rtp
