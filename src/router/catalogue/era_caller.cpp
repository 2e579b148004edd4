#include "router/catalogue/era_caller.h"

#include "show/seats.h"

namespace framelock {
namespace {

/// A router that is still waiting asks far more often.
constexpr Duration kHeardFor = 1s;

bool may_start(const Production& production, Id router) {
  return is_among(production.routers, router) || is_among(production.wanted, router);
}

Era era_of(const catalogue::State& state, Id production) {
  const Era* era = lookup(state.eras, production);
  return era != nullptr ? *era : Era{};
}

}  // namespace

std::optional<EraReply> EraCaller::hear(MonoTime now, const Show& show, const catalogue::State& state,
                                        Id router, const EraRequest& request) {
  const Production* production = lookup(show.productions, request.production);
  if (production == nullptr || production->added != request.added || !may_start(*production, router))
    return std::nullopt;
  gatherings_[production->id].routers[router] = {request, now};
  const Era era = era_of(state, production->id);
  const std::uint64_t called = call(now, *production, state);
  return EraReply{production->id, era.number >= first_era(production->added) ? era : Era{}, called,
                  gathered(now, *production, called).has_value()};
}

std::uint64_t EraCaller::call(MonoTime now, const Production& production, const catalogue::State& state) {
  Gathering& gathering = gatherings_[production.id];
  std::erase_if(gathering.routers, [&](const auto& each) {
    return each.second.at < now - kHeardFor || each.second.request.added != production.added ||
           !may_start(production, each.first);
  });
  std::uint64_t latest = era_of(state, production.id).number;
  std::uint64_t drawn_for = 0;
  for (const auto& [router, heard] : gathering.routers) {
    latest = std::max(latest, heard.request.era);
    drawn_for = std::max(drawn_for, heard.request.drawn_for);
  }
  const bool is_ordered = std::ranges::any_of(gathering.routers, [&](const auto& each) {
    return each.second.request.is_ordered && each.second.request.era == latest;
  });
  // One that is older than the catalogue's own memory may have run on other routers or disks.
  const bool is_first_start =
      latest < first_era(production.added) && production.added > state.resumed_additions;
  // One that came with the founding may have an older release's schedule, on any two of the three.
  const auto asks = [&](Id router) { return gathering.routers.contains(router); };
  const bool are_enough =
      is_ordered || production.added > 1
          ? gathering.routers.size() >= 2
          : gathering.routers.size() >= 3 && std::ranges::count_if(production.routers, asks) >= 2;
  gathering.is_first_start = is_first_start;
  const bool is_due = (is_ordered || is_first_start) && are_enough;
  gathering.due_since = is_due ? std::min(gathering.due_since, now) : kNever;
  // A recovery that had no version to go by has forgotten when the production was added.
  const std::uint64_t added = std::max(production.added, latest / first_era(1));
  const std::uint64_t least = least_era(added, state.version) + (is_first_start ? 0 : 1);
  // Another of the catalogue's routers may have called for a later one.
  return is_due ? std::max({latest + 1, least, drawn_for}) : 0;
}

std::optional<Era> EraCaller::gathered(MonoTime now, const Production& production,
                                       std::uint64_t number) const {
  if (number == 0) return std::nullopt;
  const Gathering& gathering = gatherings_.at(production.id);
  Era era{number, starters_of(production, [&](Id router) { return gathering.routers.contains(router); })};
  std::size_t tickets = 0;
  for (std::size_t place = 0; place < era.routers.size(); ++place) {
    const Heard* heard = lookup(gathering.routers, era.routers.at(place));
    if (heard == nullptr || heard->request.drawn_for != era.number || heard->request.ticket == kNoTicket)
      continue;
    era.tickets.at(place) = heard->request.ticket;
    ++tickets;
  }
  const auto misses_survivor = [&](const auto& each) {
    const Id survivor = each.second.request.survivor;
    const auto* const place = std::ranges::find(era.routers, survivor);
    return is_among(production.routers, survivor) &&
           (place == era.routers.end() || era.tickets.at(place - era.routers.begin()) == kNoTicket);
  };
  if (std::ranges::any_of(gathering.routers, misses_survivor)) return std::nullopt;
  if (tickets == era.routers.size() || (tickets == 2 && now >= gathering.due_since + kWaitForThird))
    return era;
  return std::nullopt;
}

std::vector<catalogue::Entry> EraCaller::entries(MonoTime now, const Show& show,
                                                 const catalogue::State& state) {
  std::vector<catalogue::Entry> entries;
  for (const auto& [id, era] : state.eras) {
    if (!show.productions.contains(id)) entries.emplace_back(catalogue::RecordEra{id, era.number});
  }
  std::erase_if(gatherings_, [&](const auto& each) {
    return each.second.routers.empty() || !show.productions.contains(each.first);
  });
  for (const auto& [id, gathering] : gatherings_) {
    const Production& production = show.productions.at(id);
    const std::optional<Era> era = gathered(now, production, call(now, production, state));
    const auto has_won = [&](const auto& each) { return each.second.request.has_won == era->number; };
    // Routers that do not answer may only be cut off, and must have stopped answering first.
    if (era && (gathering.is_first_start || std::ranges::any_of(gathering.routers, has_won)))
      entries.emplace_back(catalogue::RecordEra{id, era_of(state, id).number, *era});
  }
  return entries;
}

}  // namespace framelock
