// An order starts the catalogue again where versions may have been lost. It must carry on all that the newest
// of them knew, or buttons would come to cut other cameras, and ended tokens would work again.
#pragma once

#include "show/version.h"

namespace framelock {

/// `at_hand` is the version of the desk or router that gives the order, and `noted` the last that the
/// engineers' folder knows. It gives the later, with the endings of both.
Version newest_of(const Version& at_hand, const std::optional<Version>& noted);

/// Likewise where the noted version has given the catalogue to routers that are now lost. It gives the file
/// at hand, with the number of the later version and all that this remembers.
Version taken_back(const Version& at_hand, const std::optional<Version>& noted);

/// Shows that have the same agree on which tokens have ended, so an order may go by either.
std::uint32_t hash_of_endings(std::uint64_t token_series, const std::map<Id, std::uint32_t>& endings);

}  // namespace framelock
