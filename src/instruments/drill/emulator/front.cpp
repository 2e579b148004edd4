#include "drill/emulator/front.h"

#include <netinet/udp.h>

#include <cstring>

namespace framelock {
namespace {

/// At 5 Gbit/s, this rides out a core that stops for 100 ms. The kernel takes only what is in use.
constexpr int kReceiveBufferBytes = 64 << 20;

sockaddr_in socket_address(const Address& address) {
  sockaddr_in result{.sin_family = AF_INET, .sin_port = htons(address.port)};
  std::memcpy(&result.sin_addr, address.ip.data(), sizeof result.sin_addr);
  return result;
}

template <class Value>
Value content_of(const cmsghdr* header) {
  Value value;
  std::memcpy(&value, CMSG_DATA(header), sizeof value);
  return value;
}

}  // namespace

MonoTime emulator_time() { return MonoTime(std::chrono::system_clock::now().time_since_epoch()); }

std::uint64_t key_of(const sockaddr_in& address) {
  return std::uint64_t{address.sin_addr.s_addr} << 16 | address.sin_port;
}

Front::Front(const EmulatedNode& node, Path path, int lane)
    : node_(node),
      path_(path),
      lane_(lane),
      real_(socket_address(node.paths[path].real.plus(lane))),
      socket_(node.paths[path].front.plus(lane), {.buffer_bytes = kReceiveBufferBytes}) {
  // A packet that may not be fragmented needs no IP id, whose counters all cores would share.
  const int never_fragment = IP_PMTUDISC_DO;
  checked(setsockopt(socket_.fd(), SOL_IP, IP_MTU_DISCOVER, &never_fragment, sizeof never_fragment),
          "a front's options");
}

std::optional<Front::Arrival> Front::receive(MutableBytes room) const {
  sockaddr_in source{};
  iovec into{room.data(), room.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(int))> control{};
  msghdr message{&source, sizeof source, &into, 1, control.data(), control.size()};
  const ssize_t received = recvmsg(socket_.fd(), &message, 0);
  if (received < 0) return std::nullopt;

  const auto size = static_cast<std::size_t>(received);
  Arrival arrival{.source = key_of(source), .bytes = room.first(size), .packet_bytes = size};
  for (cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr; header = CMSG_NXTHDR(&message, header)) {
    if (header->cmsg_level == SOL_UDP) {
      arrival.packet_bytes = static_cast<std::size_t>(content_of<int>(header));
    } else {
      const auto stamp = content_of<timespec>(header);
      arrival.at = MonoTime(std::chrono::seconds(stamp.tv_sec) + Duration(stamp.tv_nsec));
    }
  }
  return arrival;
}

}  // namespace framelock
