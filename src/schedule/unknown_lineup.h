// A production that begins on new stores may have run before, on three of the show's routers that are off.
// Until enough of those have been heard from, a line-up of unknown routers stands for them. It counts as
// handed on once no three are left that could have held the production.
#pragma once

#include "schedule/as_run.h"
#include "show/show.h"

namespace framelock {

inline Lineup unknown_lineup(const std::string& production) { return {production, {}}; }

/// The show's other routers that are not among `heard`, if there are enough to have held the production.
/// Otherwise none.
inline std::set<Id> possible_holders(const Show& show, const Production& production, const auto& heard) {
  std::set<Id> routers;
  for (const auto& [id, node] : show.nodes) {
    if (node.role == Role::kRouter && !heard.contains(id) && std::ranges::count(production.routers, id) == 0)
      routers.insert(id);
  }
  return routers.size() < production.routers.size() ? std::set<Id>() : routers;
}

}  // namespace framelock
