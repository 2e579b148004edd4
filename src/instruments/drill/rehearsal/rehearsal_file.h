// Reads a rehearsal file (docs/rehearsing.md). Every mistake throws an InputError.
#pragma once

#include <filesystem>

#include "drill/file/drill.h"

namespace framelock::drill {

/// A drill for a show that somebody else runs, and breaks.
struct Rehearsal {
  /// It has only operators, events and expectations. The show has the rest.
  Drill drill;
  Duration clock_tolerance = 2ms;
  /// How far each node's host clock is known to be ahead of that of the machine that plays the operators.
  std::map<Id, Duration> clocks_ahead;
};

/// `start` places the events that give a time of day. It is not known before the operators have played.
Rehearsal parse_rehearsal(std::string_view text, const std::filesystem::path& origin, const Show& show,
                          std::optional<ShowTime> start);

}  // namespace framelock::drill
