#pragma once

#include "as_run/row.h"
#include "show/show.h"

namespace framelock {

/// Formats 1 to 3 kept a schedule for each rate at which a production had run.
inline Id old_store_key(const std::string& production, Rate rate) {
  return id_of(production + " at " + rate.to_string());
}

/// The production and rate that each of release 1.0.0's store keys stands for. A key is a hash of the two, so
/// it can only be recognised. One that is not has its key for a name, and the show's rate.
std::map<Id, ProductionOfTheDay> recognise_store_keys(const Show& show, const std::set<Id>& keys);

}  // namespace framelock
