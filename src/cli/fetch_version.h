#pragma once

#include "show/bundle_file.h"
#include "show/version.h"

namespace framelock {

/// Gets a router's version without a link to it. Throws an InputError if the router is silent for `patience`,
/// or if the version is not one that the bundle's key has signed.
Version fetch_version(const Address& router, const BundleFile& bundle, Duration patience);

}  // namespace framelock
