#include "io/interfaces.h"

#include <ifaddrs.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <netinet/in.h>
#include <netpacket/packet.h>

#include <algorithm>
#include <cstring>
#include <memory>
#include <set>
#include <span>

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

/// Its value, or nothing.
std::span<const char> find_attribute(std::span<const char> attributes, int type) {
  for (rtattr header{}; attributes.size() >= sizeof header;) {
    std::memcpy(&header, attributes.data(), sizeof header);
    if (header.rta_len < sizeof header || header.rta_len > attributes.size()) break;
    if ((header.rta_type & NLA_TYPE_MASK) == type)
      return attributes.first(header.rta_len).subspan(sizeof header);
    attributes = attributes.subspan(std::min<std::size_t>(RTA_ALIGN(header.rta_len), attributes.size()));
  }
  return {};
}

unsigned number_in(std::span<const char> value) {
  unsigned number = 0;
  if (value.size() == sizeof number) std::memcpy(&number, value.data(), sizeof number);
  return number;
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
  return {number_in(find_attribute(answer.attributes, RTA_OIF)), answer.route.rtm_dst_len};
}

struct Link {
  std::string kind;     ///< Empty for hardware.
  unsigned master = 0;  ///< The bridge or bond that it is a port of.
  unsigned parent = 0;
};

/// As `ip -details link show` asks. It is empty if there is none.
Link find_link(unsigned index) {
  const Descriptor kernel(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE));
  struct Request {
    nlmsghdr header{.nlmsg_len = sizeof(Request), .nlmsg_type = RTM_GETLINK, .nlmsg_flags = NLM_F_REQUEST};
    ifinfomsg link{};
  } request;
  request.link.ifi_index = static_cast<int>(index);
  struct {
    nlmsghdr header;
    ifinfomsg link;
    std::array<char, 8192> attributes;
  } answer{};
  if (send(kernel.get(), &request, sizeof request, 0) < 0 ||
      recv(kernel.get(), &answer, sizeof answer, 0) < 0 || answer.header.nlmsg_type != RTM_NEWLINK)
    return {};
  const auto kind = find_attribute(find_attribute(answer.attributes, IFLA_LINKINFO), IFLA_INFO_KIND);
  return {{kind.begin(), std::ranges::find(kind, '\0')},
          number_in(find_attribute(answer.attributes, IFLA_MASTER)),
          number_in(find_attribute(answer.attributes, IFLA_LINK))};
}

/// Every interface that is up has a link-local one of IPv6, which does not count.
bool has_an_address(const Interface& interface) {
  return std::ranges::any_of(interface.addresses, [](const Address& address) {
    return !address.v6 || address.ip[0] != 0xfe || address.ip[1] >> 6 != 2;
  });
}

/// Whether it may lead to a network other than that of the interface `routed`.
bool is_another_network(const Interface& interface, unsigned routed) {
  const unsigned index = if_nametoindex(interface.name.c_str());
  const Link link = find_link(index);
  const Link routed_link = find_link(routed);
  const unsigned beneath = routed_link.kind == "vlan" ? routed_link.parent : routed;
  // A bridge leads out only by its ports, which are judged themselves.
  if (index == routed || link.kind == "bridge" || link.kind == "tun") return false;
  if (link.master != 0 && (link.master == routed || link.master == beneath)) return false;
  // Hardware that is down, or has no address, may be the plant's, which is late.
  return (link.kind != "veth" && index != beneath) || has_an_address(interface);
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
  std::set<std::string> carry_groups;
  const InterfaceList list = all_interfaces();
  for (const ifaddrs* entry = list.get(); entry != nullptr; entry = entry->ifa_next) {
    if ((entry->ifa_flags & (IFF_MULTICAST | IFF_LOOPBACK)) == IFF_MULTICAST)
      carry_groups.insert(name_of(*entry));
  }
  return std::ranges::any_of(list_interfaces(), [&](const Interface& interface) {
    return carry_groups.contains(interface.name) && is_another_network(interface, route.interface);
  });
}

}  // namespace framelock
