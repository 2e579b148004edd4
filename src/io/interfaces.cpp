#include "io/interfaces.h"

#include <ifaddrs.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <netinet/in.h>
#include <netpacket/packet.h>

#include <algorithm>
#include <cstring>
#include <memory>

#include "io/udp.h"

namespace framelock {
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

/// As `ip route get` asks. A source of zeros stands for any.
template <std::size_t kIpBytes>
bool ask_for_route(const Descriptor& kernel, const Address& to, const Address& from, unsigned flags) {
  struct Attribute {
    rtattr header;
    std::array<std::uint8_t, kIpBytes> ip;
  };
  struct Request {
    nlmsghdr header{.nlmsg_len = sizeof(Request), .nlmsg_type = RTM_GETROUTE, .nlmsg_flags = NLM_F_REQUEST};
    rtmsg route{kIpBytes == sizeof(in_addr) ? AF_INET : AF_INET6, 8 * kIpBytes, 8 * kIpBytes};
    Attribute to{{sizeof(Attribute), RTA_DST}};
    Attribute from{{sizeof(Attribute), RTA_SRC}};
  } request;
  request.route.rtm_flags = flags;
  std::copy_n(to.ip.begin(), kIpBytes, request.to.ip.begin());
  std::copy_n(from.ip.begin(), kIpBytes, request.from.ip.begin());
  return send(kernel.get(), &request, sizeof request, 0) > 0;
}

struct Route {
  unsigned interface = 0;
  int bits = 0;  ///< Of the entry in the table, with RTM_F_FIB_MATCH.
};

/// It is empty if there is none.
Route find_route(const Address& to, const Address& from, unsigned flags) {
  const Descriptor kernel(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE));
  const auto ask = to.v6 ? ask_for_route<sizeof(in6_addr)> : ask_for_route<sizeof(in_addr)>;
  struct {
    nlmsghdr header;
    rtmsg route;
    std::array<char, 1024> attributes;
  } answer{};
  if (!ask(kernel, to, from, flags) || recv(kernel.get(), &answer, sizeof answer, 0) < 0 ||
      answer.header.nlmsg_type != RTM_NEWROUTE)
    return {};
  struct {
    rtattr header;
    unsigned value;
  } attribute{};
  for (std::size_t at = 0; at + sizeof attribute <= answer.attributes.size();
       at += RTA_ALIGN(attribute.header.rta_len)) {
    std::memcpy(&attribute, &answer.attributes.at(at), sizeof attribute);
    if (attribute.header.rta_type == RTA_OIF) return {attribute.value, answer.route.rtm_dst_len};
    if (attribute.header.rta_len == 0) break;
  }
  return {};
}

using InterfaceList = std::unique_ptr<ifaddrs, void (*)(ifaddrs*)>;

InterfaceList all_interfaces() {
  ifaddrs* first = nullptr;
  checked(getifaddrs(&first), "cannot list the interfaces");
  return {first, freeifaddrs};
}

}  // namespace

std::vector<Interface> list_interfaces() {
  const InterfaceList list = all_interfaces();
  std::vector<Interface> interfaces;
  for (const ifaddrs* entry = list.get(); entry != nullptr; entry = entry->ifa_next) {
    auto interface = std::ranges::find(interfaces, name_of(*entry), &Interface::name);
    if (interface == interfaces.end()) interface = interfaces.insert(interface, {name_of(*entry)});
    if (entry->ifa_addr != nullptr) add_address(*interface, *entry->ifa_addr);
  }
  return interfaces;
}

std::string interface_with(const Address& address, const std::vector<Interface>& all) {
  for (const Interface& interface : all) {
    if (std::ranges::count(interface.addresses, Address{address.ip, 0, address.v6}) > 0)
      return interface.name;
  }
  return {};
}

unsigned routed_interface(const Address& to, const std::optional<Address>& from) {
  return find_route(to, from.value_or(Address{}), 0).interface;
}

bool is_route_a_guess(const Address& to) {
  // Linux takes less than 224.0.0.0/4 for a default route, and gives ff00::/8 to every interface.
  const int least_bits = to.v6 && to.ip[0] == 0xff ? 9 : 4;
  const Route route = find_route(to, {}, RTM_F_FIB_MATCH);
  if (route.bits >= least_bits) return false;
  const InterfaceList list = all_interfaces();
  for (const ifaddrs* entry = list.get(); entry != nullptr; entry = entry->ifa_next) {
    // One that is down, or has no address, may be the plant's, which is late.
    const bool carries_groups = (entry->ifa_flags & (IFF_MULTICAST | IFF_LOOPBACK)) == IFF_MULTICAST;
    if (carries_groups && if_nametoindex(name_of(*entry).c_str()) != route.interface) return true;
  }
  return false;
}

}  // namespace framelock
