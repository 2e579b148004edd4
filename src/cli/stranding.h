// What `framelock apply` must know of a file that moves schedules off routers which do not answer.
#pragma once

#include "cli/desk_client.h"
#include "show/seats.h"

namespace framelock {

struct Stranding {
  /// Those that the file gives other routers, and that cannot move since two of their own do not answer.
  std::vector<std::string> productions;
  /// Routers that answer, for a catalogue that needs an order too.
  std::optional<Routers> catalogue;
  /// A sentence for each of those, with what an order would lose.
  std::vector<std::string> losses;
  /// By production: the one of its routers that answers, and stays.
  std::map<std::string, std::string> survivors;
  /// The file removes a seat's router beside one that does not answer.
  bool removes_survivor = false;
};

/// Whether the catalogue's routers say that it needs an order. Routers that have just started take a few
/// seconds to say so.
bool does_catalogue_wait(const DeskClient& desk);

/// Empty unless just one of the production's three routers answers.
std::string find_lone_survivor(const DeskClient& desk, const std::string& production);

/// Asks the desk who has the seats, and who answers.
Stranding find_stranding(const DeskClient& desk, const Show& next);

}  // namespace framelock
