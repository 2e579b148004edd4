// Small helps for the layer's own sockets.
#pragma once

#include <netinet/in.h>

#include <cstring>

#include "drill/emulator/plan.h"
#include "io/udp.h"

namespace framelock::drill {

/// The address of a machine's fronts, with a port that is left to the kernel.
inline Address any_port_at(const EmulatedNode& node) { return {node.paths.back().front.ip}; }

inline sockaddr_in local_address(const UdpSocket& socket) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  checked(getsockname(socket.fd(), reinterpret_cast<sockaddr*>(&address), &size), "getsockname");
  return address;
}

/// There must be room for it behind the message's controls so far.
template <class Value>
void append_control(msghdr& message, int level, int type, const Value& value) {
  auto* control =
      reinterpret_cast<cmsghdr*>(static_cast<char*>(message.msg_control) + message.msg_controllen);
  *control = {.cmsg_len = CMSG_LEN(sizeof value), .cmsg_level = level, .cmsg_type = type};
  std::memcpy(CMSG_DATA(control), &value, sizeof value);
  message.msg_controllen += CMSG_SPACE(sizeof value);
}

}  // namespace framelock::drill
