#pragma once

#include "incident/incidents.h"

namespace framelock {

/// Gives an incident its kind, subjects, title, cause, protection and remedy. It must have its times and
/// productions. The loss of the last spare raises its severity.
void put_into_words(const Episodes& episodes, const Story& story, Incident& incident);

/// Such as "120 frames on 2 outputs".
std::string cost_in_words(const Incident& incident);

}  // namespace framelock
