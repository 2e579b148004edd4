#pragma once

#include "drill/judge/terms.h"

namespace framelock::drill {

/// The bytes of each camera frame captured in `span`, once for each hub where a replica showed, previewed or
/// carried it. It is worked out from what operators were told, and takes no node's word.
std::uint64_t needed_bytes(const Show& show, const Terms& terms, const Record& record, Span span);

}  // namespace framelock::drill
