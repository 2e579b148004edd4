#include <netinet/in.h>
#include <poll.h>

#include "io/socket_port.h"
#include "show/shows.h"

namespace framelock {
namespace {

Address address_of(const UdpSocket& socket) {
  sockaddr_storage own{};
  socklen_t size = sizeof own;
  getsockname(socket.fd(), reinterpret_cast<sockaddr*>(&own), &size);
  return from_sockaddr(own);
}

int next_dscp(const UdpSocket& socket) {
  pollfd waiting{socket.fd(), POLLIN};
  alignas(cmsghdr) std::array<char, 256> control{};
  msghdr message{.msg_control = control.data(), .msg_controllen = control.size()};
  if (poll(&waiting, 1, 10'000) != 1 || recvmsg(socket.fd(), &message, 0) < 0) return -1;
  for (cmsghdr* entry = CMSG_FIRSTHDR(&message); entry != nullptr; entry = CMSG_NXTHDR(&message, entry)) {
    if (entry->cmsg_level == SOL_IP && entry->cmsg_type == IP_TOS) return *CMSG_DATA(entry) >> 2;
  }
  return -1;
}

TEST(Dscp, MarksEachPathsPacketsAsTheShowFileSays) {
  const ShowPtr show = parse_show(three_hub_show() + "[network]\ndscp = [34, 46, 0, 8]\nlan_dscp = 26\n");
  NodeConfig router = show->nodes.at(id_of("london/r1"));
  const Address loopback = Address::parse_ip("127.0.0.1").value();
  const UdpSocket peer(loopback);
  const int on = 1;
  ASSERT_EQ(setsockopt(peer.fd(), SOL_IP, IP_RECVTOS, &on, sizeof on), 0);
  for (Endpoint& endpoint : router.paths) endpoint.bind = address_of(UdpSocket(loopback));

  SocketPort port(router, kControlThread, real_platform());
  std::vector<int> marks;
  for (Path path = kLan; path <= show->paths; ++path) {
    port.send({path, address_of(peer), Buffer(10), 10});
    marks.push_back(next_dscp(peer));
  }
  EXPECT_THAT(marks, testing::ElementsAre(26, 34, 46, 0, 8));
}

}  // namespace
}  // namespace framelock
