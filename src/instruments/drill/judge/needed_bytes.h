#pragma once

#include "drill/judge/terms.h"

namespace framelock::drill {

using VenueBytes = std::map<Id, std::uint64_t>;

std::uint64_t total_of(const VenueBytes& bytes);

/// The bytes of each camera frame captured in `span`, once for each hub where a replica showed, previewed or
/// carried it. It is worked out from what operators were told, and takes no node's word.
VenueBytes needed_bytes(const Show& show, const Terms& terms, const Record& record, Span span);

}  // namespace framelock::drill
