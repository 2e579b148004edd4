#include "desk/as_run_doubts.h"

#include <fmt/format.h>

#include "schedule/unknown_lineup.h"

namespace framelock {
namespace {

/// A router that has followed its schedule to within this of the air is up to date. One that has not may have
/// been cut off from two that go on cutting.
constexpr Duration kUpToDateWithin = 2s;

/// What a production's routers say of the cuts from `first` up to `end`.
struct Testimony {
  int silent = 0;
  int gone = 0;               ///< From the show file.
  int gapped = 0;             ///< They had no room for some of those cuts.
  bool has_followed = false;  ///< One of them has followed the schedule, and dropped none of those cuts.
  bool is_whole = false;      ///< One of them has them all, or two between them.
};

Testimony hear(const Show& show, const Lineup& lineup, ShowTime first, ShowTime end,
               const ClaimsByRouter& answers) {
  Testimony testimony;
  std::vector<const AsRunSeal*> seals;
  for (const Id router : lineup.second) {
    const AsRunClaims* claims = lookup(answers, router);
    // Release 1.0.0 did not say which routers held a production.
    if (claims == nullptr && router != Id{})
      ++(show.nodes.contains(router) ? testimony.silent : testimony.gone);
    const AsRunSeal* seal = claims != nullptr ? lookup(claims->seals, lineup.first) : nullptr;
    for (const AsRunSeal* other : seals) testimony.is_whole |= vouch_together(seal, other, end);
    seals.push_back(seal);
    const AsRunCover* cover = claims != nullptr ? lookup(claims->covers, lineup.first) : nullptr;
    if (cover == nullptr) continue;
    if (cover->dropped && cover->dropped->first < end && cover->dropped->last >= first) {
      ++testimony.gapped;
      continue;
    }
    testimony.has_followed = true;
    testimony.is_whole |= cover->is_whole && cover->until >= end;
  }
  return testimony;
}

/// Whether all the routers answer that a past production's log was handed on to. Only one may have copied it.
bool do_heirs_answer(const Show& show, const std::string& name, const Lineups& past,
                     const ClaimsByRouter& answers) {
  bool has_heirs = false;
  for (const auto& [lineup, end] : past) {
    if (lineup.first != name || end.is_handed_on || lineup == unknown_lineup(name)) continue;
    if (hear(show, lineup, {}, {}, answers).silent > 0) return false;
    has_heirs = true;
  }
  return has_heirs;
}

}  // namespace

std::vector<std::string> doubted_productions(const Show& show, const AsRunQuery& query, ShowTime asked,
                                             const ClaimsByRouter& answers) {
  const auto is_sought = [&](const std::string& name) {
    const AsRunSearch& search = query.search;
    const auto is_its = [&](const NameOfTheDay& output) { return output.name.starts_with(name + '/'); };
    return (search.productions.empty() || search.productions.contains(name)) &&
           (search.outputs.empty() || std::ranges::any_of(search.outputs, is_its));
  };
  const ShowTime first = std::max(query.bounds().first.first, query.search.from);
  const ShowTime end = std::min(query.bounds().second.first, query.search.times_at(show.rate).second);
  std::vector<std::string> doubted;
  for (const Id id : show.production_order) {
    const Production& production = show.productions.at(id);
    if (!is_sought(production.name)) continue;
    const Testimony routers =
        hear(show, {production.name, production.routers}, first,
             std::min(end, asked - production.longest_delay() - kUpToDateWithin), answers);
    // Until a router has joined, cuts may be in a stored schedule and in no log.
    if (!routers.is_whole && !(routers.silent == 0 && routers.has_followed))
      doubted.push_back(production.name);
  }
  Lineups past;
  for (const auto& [router, claims] : answers) {
    for (const auto& [lineup, lineup_end] : claims.past) past[lineup] = std::max(past[lineup], lineup_end);
  }
  for (const auto& [lineup, lineup_end] : past) {
    const std::string& name = lineup.first;
    const Production* present = lookup_named(show.productions, name);
    const bool has_moved = present != nullptr;
    const bool is_copied =
        lineup_end.is_handed_on && (has_moved || do_heirs_answer(show, name, past, answers));
    if (!is_sought(name) || lineup_end.day_after() <= first || is_copied ||
        std::ranges::count(doubted, name) > 0)
      continue;
    if (has_moved && lineup == unknown_lineup(name)) {
      if (!possible_holders(show, *present, answers).empty()) doubted.push_back(name);
      continue;
    }
    // Each cut was on two of its routers, so one may stay off for good.
    const Testimony routers = hear(show, lineup, first, end, answers);
    // Once it has moved, a router's claims are of the new line-up. One that has ended leaves with its
    // routers.
    if (has_moved ? routers.silent + routers.gone > 1
                  : !routers.is_whole && routers.silent + routers.gapped > 1)
      doubted.push_back(name);
  }
  return doubted;
}

std::string explain_doubts(const Show& show, const AsRunResult& result) {
  std::vector<std::string> silent;
  std::vector<std::string> unsure;
  for (const std::string& name : result.missing) {
    const Production* production = lookup_named(show.productions, name);
    const auto is_silent = [&](Id router) { return result.silent.contains(router); };
    (production != nullptr && std::ranges::all_of(production->routers, is_silent) ? silent : unsure)
        .push_back(name);
  }
  std::vector<std::string> causes;
  if (!silent.empty())
    causes.push_back(fmt::format("{}: none of its routers answers", fmt::join(silent, ", ")));
  if (!unsure.empty())
    causes.push_back(
        fmt::format("{}: no router that answers is sure to have all its cuts", fmt::join(unsure, ", ")));
  return fmt::format("{}", fmt::join(causes, "; "));
}

}  // namespace framelock
