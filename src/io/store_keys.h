#pragma once

#include "as_run/row.h"
#include "show/show.h"

namespace framelock {

/// Formats 1 to 3 kept a schedule for each rate at which a production had run.
inline Id old_store_key(const std::string& production, Rate rate) {
  return id_of(production + " at " + rate.to_string());
}

// These stand where a production's id would.

/// Its snapshot is a set of ids. Every store that a router has run on in format 4 or later has it.
inline Id last_productions_key() { return id_of("productions of the last show file"); }
/// Its snapshot lists the old keys of the schedules that a migration could give to no production, from the
/// one that ran last.
inline Id unclaimed_schedules_key() { return id_of("unclaimed schedules of an older format"); }

/// The production and rate that each of release 1.0.0's store keys stands for. A key is a hash of the two, so
/// it can only be recognised. One that is not has its key for a name, and the show's rate.
std::map<Id, ProductionOfTheDay> recognise_store_keys(const Show& show, const std::set<Id>& keys);

}  // namespace framelock
