#include "rtp/origin.h"

#include <ifaddrs.h>
#include <netinet/in.h>
#include <netpacket/packet.h>

#include <algorithm>
#include <cstring>
#include <memory>

#include "io/udp.h"
#include "show/address_kind.h"

namespace framelock::rtp {
namespace {

/// An alias is named like "eth0:1".
std::string name_of(const ifaddrs& entry) { return {entry.ifa_name, std::strcspn(entry.ifa_name, ":")}; }

void add_address(Interface& interface, const sockaddr& address) {
  if (address.sa_family == AF_PACKET) {
    const auto& link = reinterpret_cast<const sockaddr_ll&>(address);
    if (link.sll_halen == interface.mac.size())
      std::memcpy(interface.mac.data(), link.sll_addr, interface.mac.size());
  } else if (address.sa_family == AF_INET || address.sa_family == AF_INET6) {
    sockaddr_storage storage{};
    std::memcpy(&storage, &address,
                address.sa_family == AF_INET6 ? sizeof(sockaddr_in6) : sizeof(sockaddr_in));
    interface.addresses.push_back(from_sockaddr(storage));
  }
}

}  // namespace

std::vector<Interface> list_interfaces() {
  ifaddrs* first = nullptr;
  checked(getifaddrs(&first), "cannot list the interfaces");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> list(first, freeifaddrs);
  std::vector<Interface> interfaces;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    auto interface = std::ranges::find(interfaces, name_of(*entry), &Interface::name);
    if (interface == interfaces.end()) interface = interfaces.insert(interface, {name_of(*entry)});
    if (entry->ifa_addr != nullptr) add_address(*interface, *entry->ifa_addr);
  }
  return interfaces;
}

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

std::string interface_with(const Address& address) {
  for (const Interface& interface : list_interfaces()) {
    if (std::ranges::count(interface.addresses, address) > 0) return interface.name;
  }
  return {};
}

}  // namespace framelock::rtp
