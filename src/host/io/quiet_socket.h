#pragma once

#include "io/udp.h"

namespace framelock {

/// A second socket on the port of `first`, which was made with that address and those options. From now on
/// the kernel gives it the quiet packets (wire/quiet.h). Throws if the kernel cannot.
UdpSocket open_quiet_socket(const UdpSocket& first, const Address& bind, UdpOptions options);

}  // namespace framelock
