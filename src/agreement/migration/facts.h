#pragma once

#include <optional>

#include "incident/fact.h"
#include "wire/bytes.h"

namespace framelock::migration {

/// A row of incidents.db in its first format. Empty if it is damaged.
std::optional<Fact> read_format1_fact(Bytes bytes);

}  // namespace framelock::migration
