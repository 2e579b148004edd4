// Teams for tests.
#pragma once

#include <fmt/format.h>

#include "desk/team_request.h"

namespace framelock {

inline SigningKey key_of_team(const std::string& team) {
  SigningKey key;
  std::ranges::copy(team, key.seed.begin());
  return key;
}

/// Its table is still open at the end.
inline std::string team_text(const std::string& team, const std::string& venue) {
  return fmt::format("\n[[team]]\nname = \"{}\"\nkey = \"{:02x}\"\nvenues = [\"{}\"]\n", team,
                     fmt::join(key_of_team(team).public_key(), ""), venue);
}

/// By the team with whose name the production's begins.
inline TeamRequest request_for(const std::string& production, std::optional<std::uint64_t> revision,
                               std::optional<ProductionState> state,
                               const std::optional<std::string>& settings = {}) {
  return {.key = key_of_team(production.substr(0, production.find('-'))),
          .production = production,
          .revision = revision,
          .state = state,
          .settings = settings,
          .may_create = settings.has_value()};
}

}  // namespace framelock
