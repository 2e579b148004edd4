#pragma once

#include "wire/address.h"

namespace framelock {

/// 0.0.0.0 or ::, which stand for every address of a machine.
inline bool is_wildcard(const Address& address) { return address.ip == Address{}.ip; }

inline bool is_multicast(const Address& address) {
  return address.v6 ? address.ip[0] == 0xff : address.ip[0] >> 4 == 0xe;
}

/// RFC 4607: such a group can be joined only for a named source.
inline bool is_source_specific_group(const Address& address) {
  return address.v6 ? address.ip[0] == 0xff && address.ip[1] >> 4 == 3 && address.ip[3] == 0
                    : address.ip[0] == 232;
}

/// Stands for a host name that has no address yet. RFC 1112 reserves the network.
inline constexpr std::uint8_t kStandInNetwork = 254;
inline bool is_stand_in(const Address& address) { return !address.v6 && address.ip[0] == kStandInNetwork; }

inline bool is_loopback(const Address& address) {
  return address.v6 ? address.ip_string() == "::1" : address.ip[0] == 127;
}

}  // namespace framelock
