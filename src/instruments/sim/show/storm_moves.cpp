#include "sim/show/storm_moves.h"

#include <fmt/format.h>

namespace framelock::sim {
namespace {

std::vector<Production> schedules_of(const Show& show) {
  std::vector<Production> schedules{catalogue_of(show)};
  for (const auto& [id, production] : show.productions) schedules.push_back(production);
  return schedules;
}

std::ptrdiff_t wanted_without_seats(const Production& schedule) {
  return std::ranges::count_if(schedule.wanted,
                               [&](Id router) { return !is_among(schedule.routers, router); });
}

}  // namespace

StormMoves::StormMoves(StormStage& stage)
    : stage_(stage),
      chance_(Chance::bits_at(stage.drill.seed, 1)),
      has_moves_(stage.routers.size() > 3 && chance_.happens(0.5)) {}

std::string StormMoves::draw_move(Edition& edition) {
  if (!has_moves_ || !chance_.happens(0.3)) return "";
  constexpr std::array kSchedules{"home", "home", "extra", "catalogue"};
  const char* const name = kSchedules.at(chance_.below(kSchedules.size()));
  std::vector<Id> left = stage_.routers;
  Routers& routers = edition.routers[name];
  for (Id& router : routers) {
    router = left.at(chance_.below(left.size()));
    std::erase(left, router);
  }
  ++stage_.outcome.counts["moves"];
  return fmt::format("a move of {} to {}", name, list_names(*stage_.layout, routers));
}

std::optional<Id> StormMoves::draw_long_death() {
  has_long_death_ = has_moves_ && chance_.happens(0.3);
  return has_long_death_ ? std::optional(stage_.routers.at(chance_.below(3))) : std::nullopt;
}

std::vector<std::string> StormMoves::unfinished(const Show& show) const {
  std::vector<std::string> lines;
  for (const Production& schedule : schedules_of(show)) {
    if (wanted_without_seats(schedule) <= (has_long_death_ ? 1 : 0)) continue;
    lines.push_back(fmt::format("{} is on {}, and not on {}", schedule.name,
                                list_names(show, schedule.routers), list_names(show, schedule.wanted)));
  }
  return lines;
}

void StormMoves::count_spares(const Show& show) const {
  for (const Production& schedule : schedules_of(show)) {
    if (wanted_without_seats(schedule) > 0) ++stage_.outcome.counts["spares seated"];
  }
}

}  // namespace framelock::sim
