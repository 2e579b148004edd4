// What `framelock apply` must know of a file that moves schedules off routers which do not answer.
#pragma once

#include <set>

#include "cli/desk_client.h"
#include "show/placing/seats.h"

namespace framelock {

/// Routers that do not answer may only be cut off, and go on acknowledging commands for a while.
struct Silence {
  std::optional<MonoTime> since;   ///< When two of a production's routers were found to be silent.
  std::set<std::string> gateways;  ///< Those that do not answer either.
};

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
  Silence silence;  ///< Of those productions.
  std::set<std::string> silent_nodes;
};

/// Whether the catalogue's routers say that it needs an order. Routers that have just started take a few
/// seconds to say so.
bool does_catalogue_wait(const DeskClient& desk);

struct Attendance {
  std::string lone_survivor;  ///< Empty unless just one of the production's three routers answers.
  Silence silence;
};
Attendance find_attendance(const DeskClient& desk, const std::string& production);

/// Returns when silent routers that reach no venue have stopped acknowledging. Call it before an order.
void outwait_silent_routers(const Silence& silence);

/// Asks the desk who has the seats, and who answers.
Stranding find_stranding(const DeskClient& desk, const Show& next);

}  // namespace framelock
