#include "rtp/sockets.h"

#include <net/if.h>
#include <netinet/in.h>
#include <spdlog/spdlog.h>

#include "io/interfaces.h"
#include "show/address_kind.h"

namespace framelock::rtp {
namespace {

template <class Value>
void set_ip_option(const UdpSocket& socket, bool v6, int name, const Value& value, const std::string& what) {
  checked(setsockopt(socket.fd(), v6 ? SOL_IPV6 : SOL_IP, name, &value, sizeof value), what);
}

}  // namespace

unsigned routed_join(const RtpInput& input) {
  return is_multicast(input.listen) && input.interface.empty() ? routed_interface(input.listen) : 0;
}

UdpSocket open_input(const RtpInput& input) {
  const bool multicast = is_multicast(input.listen);
  UdpSocket socket(input.listen, {.interface = input.interface, .reuse_address = multicast});
  if (!multicast) return socket;

  const std::string what = "cannot join " + input.listen.ip_string();
  const unsigned interface = if_nametoindex(input.interface.c_str());
  const sockaddr_storage group = to_sockaddr(input.listen);
  if (input.sender) {
    const group_source_req request{interface, group, to_sockaddr(*input.sender)};
    set_ip_option(socket, input.listen.v6, MCAST_JOIN_SOURCE_GROUP, request, what);
  } else {
    set_ip_option(socket, input.listen.v6, MCAST_JOIN_GROUP, group_req{interface, group}, what);
  }
  return socket;
}

bool share_socket(const RtpInput& one, const RtpInput& other) {
  const auto joined_source = [](const RtpInput& input) {
    return is_multicast(input.listen) && input.sender ? input.sender->ip_string() : "";
  };
  return one.listen == other.listen && one.interface == other.interface &&
         joined_source(one) == joined_source(other);
}

UdpSocket open_output(const RtpOutput& output, const Address& source) try {
  const bool v6 = source.v6;
  UdpSocket socket(source, {.interface = output.interface,
                            .reuse_address = source.is_set(),
                            .broadcast = true,
                            .dscp = output.dscp});
  set_ip_option(socket, v6, v6 ? IPV6_MULTICAST_HOPS : IP_MULTICAST_TTL, output.ttl, "cannot set the TTL");
  // Without this, a packet that this machine's own queue drops counts as sent (send(2), ENOBUFS).
  set_ip_option(socket, v6, v6 ? IPV6_RECVERR : IP_RECVERR, 1, "cannot ask for errors");
  // It would otherwise keep megabytes of ICMP, which nobody reads.
  constexpr int kNone = 0;
  setsockopt(socket.fd(), SOL_SOCKET, SO_RCVBUF, &kNone, sizeof kNone);
  return socket;
} catch (const std::system_error& error) {
  if (!source.is_set() || error.code() != std::errc::address_in_use) throw;
  spdlog::warn("another program has {}, so {} is sent from another port than NMOS says", source.to_string(),
               output.name);
  return open_output(output, {source.ip, 0, source.v6});
}

}  // namespace framelock::rtp
