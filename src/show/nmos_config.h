// A gateway's or a receiver's settings for NMOS, by which a plant's control system connects its streams.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "wire/address.h"

namespace framelock {

struct NmosConfig {
  Address listen;               ///< Not set at a node that has no NMOS.
  std::string registry;         ///< Such as "http://192.0.2.9:8010". Empty for none.
  std::vector<Address> accept;  ///< Who may change anything, with ports of 0. Empty for loopback alone.
  std::filesystem::path store;  ///< The file in which its connections are kept.
};

}  // namespace framelock
