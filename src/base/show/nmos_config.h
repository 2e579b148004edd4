// A gateway's or a receiver's settings for NMOS, by which a plant's control system connects its streams.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "wire/address.h"

namespace framelock {

/// The IP addresses that begin with so many bits of `first`, at any port.
struct AddressRange {
  Address first;
  int bits = 0;

  bool contains(const Address& address) const;
};

struct NmosConfig {
  Address listen;                    ///< Not set at a node that has no NMOS.
  std::string registry;              ///< Such as "http://192.0.2.9:8010". Empty for none.
  std::vector<Address> accept;       ///< Who may change anything, with ports of 0. Empty for loopback alone.
  std::filesystem::path store;       ///< The file in which its connections are kept.
  std::vector<AddressRange> ranges;  ///< Of a receiver: where only it and its twin may send.
};

}  // namespace framelock
