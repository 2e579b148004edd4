#pragma once

#include <stop_token>

#include "show/changes/dismissal.h"
#include "show/changes/version.h"
#include "show/input_error.h"
#include "show/keys/bundle_file.h"
#include "show/show.h"

namespace framelock {

/// The show has dropped the bundle's node.
struct NodeRemoved : InputError {
  explicit NodeRemoved(Dismissal by);
  Dismissal dismissal;
};

/// Gets a router's version without a link to it. Throws an InputError if the router is silent for `patience`,
/// or if the version is not one that the bundle's key has signed.
Version fetch_version(const Address& router, const BundleFile& bundle, Duration patience);
/// Likewise, from the first of these that has a newer version than `known`. They are all IPv4, or all IPv6.
/// It asks from the address and interface of `way_out`.
Version fetch_version(std::vector<Address> routers, const Endpoint& way_out, const BundleFile& bundle,
                      Duration patience, std::uint64_t known, const std::stop_token& stop);

}  // namespace framelock
