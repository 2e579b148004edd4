#pragma once

#include "wire/address.h"

namespace framelock {

/// 0.0.0.0 or ::, which stand for every address of a machine.
inline bool is_wildcard(const Address& address) { return address.ip == Address{}.ip; }

inline bool is_multicast(const Address& address) {
  return address.v6 ? address.ip[0] == 0xff : address.ip[0] >> 4 == 0xe;
}

inline bool is_loopback(const Address& address) {
  return address.v6 ? address.ip_string() == "::1" : address.ip[0] == 127;
}

}  // namespace framelock
