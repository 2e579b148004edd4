// What a node tells a plant that it has (IS-04).
#pragma once

#include "nmos/patch_bay.h"

namespace framelock::nmos {

inline constexpr const char* kNodeVersion = "v1.3";
inline constexpr const char* kConnectionVersion = "v1.1";

struct Resource {
  std::string type;  ///< "node", "device", "source", "flow", "sender" or "receiver".
  std::string id;
  Json data;  ///< Without its version.
  /// Of a stream, whose version must rise even with an activation that changes nothing.
  ShowTime activated;
  ShowTime version;
  ShowTime caps_version;  ///< BCP-004-01 gives an input's capabilities their own.

  Json to_json() const;
};

/// Parents come before their children, which is the order of registering them.
using Resources = std::vector<Resource>;

/// One that is as it was `before` keeps its version.
Resources resources_of(const PatchBay& bay, const Resources& before, ShowTime now);

/// A sender's SDP file, with just its own stream.
std::string transport_file_of(const PatchBay& bay, const Stream& sender, ShowTime version);

}  // namespace framelock::nmos
