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
};

/// Whether the catalogue's routers say that it needs an order. Routers that have just started take a few
/// seconds to say so.
bool does_catalogue_wait(const DeskClient& desk);

/// Asks the desk who has the seats, and who answers.
Stranding find_stranding(const DeskClient& desk, const Show& next);

}  // namespace framelock
