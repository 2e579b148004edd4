// Sockets for RTP, unicast or multicast. Opening one throws std::system_error.
#pragma once

#include "io/udp.h"
#include "show/rtp.h"

namespace framelock::rtp {

/// A receiver with NMOS sends from this port, since it and its twin must tell control systems where a stream
/// will come from. It is above those that the kernel hands out.
inline constexpr std::uint16_t kStatedSourcePort = 65004;

/// The interface on which the routing table would have its group joined now. It is 0 if there is none, or if
/// the input has no group or names its interface.
unsigned routed_join(const RtpInput& input);
UdpSocket open_input(const RtpInput& input);
/// Whether a socket that was opened for one serves for the other.
bool share_socket(const RtpInput& one, const RtpInput& other);
/// A `source` with a port shares it with other outputs. If another program has it, any port will do.
UdpSocket open_output(const RtpOutput& output, const Address& source);

}  // namespace framelock::rtp
