#include "show/changes/team_losses.h"

#include <fmt/core.h>

#include "show/input_error.h"

namespace framelock {
namespace {

std::optional<std::string> why_not_run(const ShowFile& file, const std::string& production) try {
  check_booked(file, production);
  return std::nullopt;
} catch (const InputError& error) {
  return error.what();
}

}  // namespace

ListedProductions ended_with_their_teams(const ShowFile& from, const ShowFile& to) {
  ListedProductions ended = from.pins.roster.of_teams;
  std::erase_if(ended, [&](const auto& each) {
    return each.second.state == ProductionState::kEnded || to.pins.roster.of_teams.contains(each.first);
  });
  return ended;
}

std::vector<std::string> broken_bookings(const ShowFile& from, const ShowFile& to) {
  std::vector<std::string> lines;
  if (from.text == to.text) return lines;
  for (const auto& [name, listed] : to.pins.roster.of_teams) {
    if (listed.state != ProductionState::kBooked) continue;
    if (const auto cause = why_not_run(to, name); cause && !why_not_run(from, name))
      lines.push_back(
          fmt::format("leaves {}, which {} has booked, unable to run: {}", name, listed.team, *cause));
  }
  return lines;
}

}  // namespace framelock
