#include "router/as_run_coverage.h"

#include "schedule/machine.h"
#include "schedule/unknown_lineup.h"
#include "wire/packed.h"

namespace framelock {
namespace {

/// Stands where a production's key would.
Id lineups_key() { return id_of("as-run productions"); }

/// Whether a log with that cover has every cut of the span, if it has been followed so far.
bool has_all_of(const AsRunCover& cover, TimeSpan span) {
  return cover.is_whole &&
         (!cover.dropped || cover.dropped->last < span.first || cover.dropped->first > span.last);
}

}  // namespace

AsRunCoverage::AsRunCoverage(Node& node, schedule::Store& store)
    : node_(node),
      store_(store),
      first_edition_(node.host().random()),
      kept_edition_(edition()),
      lineups_(unpack<Lineups>(store.load(lineups_key()).snapshot).value_or(Lineups())),
      has_run_a_show_(!lineups_.empty()),
      seals_(node.self().id, store),
      gaps_(store) {
  for (const auto& [lineup, end] : lineups_) inherit(lineup);
}

int AsRunCoverage::count_in_show(const Lineup& lineup) const {
  return static_cast<int>(
      std::ranges::count_if(lineup.second, [&](Id router) { return node_.show().nodes.contains(router); }));
}

/// A store that has come from another name stands for the line-ups of that name, once their routers have
/// gone. So renaming a hub raises no doubt, and ends none. An earlier release did not save the name.
void AsRunCoverage::inherit(const Lineup& lineup) {
  const LineupEnd* end = lookup(lineups_, lineup);
  const std::optional<Id> former = seals_.former_owner();
  const bool was_in_it = !former || std::ranges::count(lineup.second, *former) > 0;
  if (end != nullptr && former != node_.self().id && was_in_it && count_in_show(lineup) < 2)
    inherited_.try_emplace(lineup, *end);
}

bool AsRunCoverage::is_in(const std::array<Id, 3>& routers) const {
  return std::ranges::count(routers, node_.self().id) > 0;
}

const Production* AsRunCoverage::in_show(const std::string& production) const {
  return lookup_named(node_.show().productions, production);
}

void AsRunCoverage::poll(MonoTime now) {
  if (std::exchange(kept_edition_, edition()) != kept_edition_) {
    for (auto& [production, kept] : kept_) follow(production, kept.cover.until, true);
    seals_.clear();
  }
  if (!node_.timebase().locked) return;
  const ShowTime time = node_.timebase().show(now);
  if (std::exchange(noted_day_, day_of(time)) != noted_day_ || has_new_lineups_ || !inherited_.empty())
    review(time);
  // After the line-ups, since it makes the disk this router's own.
  seals_.poll(now);
}

void AsRunCoverage::review(ShowTime now) {
  const Show& show = node_.show();
  // The disk may be an old copy, so it stands for no later day than its own last.
  for (const auto& [lineup, end] : std::exchange(inherited_, {}))
    note(lineup, {std::clamp(now, end.as_of, end.day_after() - 1ns), true});
  for (const auto& [id, production] : show.productions) {
    const Lineup lineup{production.name, production.routers};
    const auto known = lineups_.lower_bound({production.name, {}});
    const bool is_new = known == lineups_.end() || known->first.first != production.name;
    if (is_new && has_run_a_show_ && is_in(production.routers)) {
      seals_.begin(production.name);
      added_.insert(production.name);
    }
    note(lineup, {day_of(now)});
    // One that is back has more to hand on. Only a later end outranks the old one at the other routers.
    const LineupEnd* end = lookup(lineups_, lineup);
    if (end != nullptr && end->is_handed_on) note(lineup, {end->as_of + 1ns});
    taken_over_from_.erase(lineup);
  }
  has_run_a_show_ = true;
  std::erase_if(lineups_,
                [&](const auto& lineup) { return lineup.second.has_expired(now, show.as_run_life); });
  std::set<std::string> productions;
  for (const auto& [lineup, end] : lineups_) productions.insert(lineup.first);
  seals_.keep_only(productions);
  gaps_.expire(now - show.as_run_life);
  if (std::exchange(has_new_lineups_, false)) store_.save(lineups_key(), {.snapshot = pack(lineups_)}, [] {});

  // A production that has come back is followed afresh.
  std::erase_if(kept_, [&](const auto& kept) {
    const Production* production = in_show(kept.first);
    return production != nullptr && (!is_in(production->routers) || kept.second.cover.until == kEndOfTime);
  });
  for (const auto& [lineup, end] : lineups_) {
    if (in_show(lineup.first) != nullptr || !is_in(lineup.second)) continue;
    // The other two may go on without it, until one of them has the new show file too.
    const Kept* kept = lookup(kept_, lineup.first);
    if (kept == nullptr || kept->cover.until != kEndOfTime) follow(lineup.first, now, true);
    kept_.at(lineup.first).cover.until = kEndOfTime;
  }
}

void AsRunCoverage::note(const Lineup& lineup, const LineupEnd& end) {
  const LineupEnd* known = lookup(lineups_, lineup);
  const bool has_expired = noted_day_ && day_of(end.as_of) + node_.show().as_run_life <= *noted_day_;
  if ((known != nullptr && *known >= end) || has_expired) return;
  lineups_[lineup] = end;
  has_new_lineups_ = true;
}

void AsRunCoverage::note(const Lineups& lineups) {
  for (const auto& [lineup, end] : lineups) note(lineup, end);
}

void AsRunCoverage::note(const HourSummaries& hours) {
  for (const auto& [key, hour] : hours) note({key.second, hour.routers}, {day_of(key.first)});
}

void AsRunCoverage::begin(const Production& production, ShowTime time) {
  if (possible_holders(node_.show(), production, std::set<Id>()).empty()) return;
  const Lineup unknown = unknown_lineup(production.name);
  const auto is_earlier = [&](const auto& each) {
    const auto& [name, routers] = each.first;
    return name == production.name && routers != production.routers && each.first != unknown;
  };
  note(unknown, {time, added_.contains(production.name) || std::ranges::any_of(lineups_, is_earlier)});
}

bool AsRunCoverage::has_unknown_past(const std::string& production) const {
  const LineupEnd* end = lookup(lineups_, unknown_lineup(production));
  return end != nullptr && !end->is_handed_on;
}

std::set<Id> AsRunCoverage::unheard() const {
  std::set<Id> routers;
  for (const auto& [id, production] : node_.show().productions) {
    if (!is_in(production.routers) || !has_unknown_past(production.name)) continue;
    const std::set<Id>* heard = lookup(heard_, production.name);
    routers.merge(possible_holders(node_.show(), production, heard != nullptr ? *heard : std::set<Id>()));
  }
  return routers;
}

/// A router names the line-ups that it knows, but for those of its own show file, which may be an old one.
void AsRunCoverage::hear(Id router, const AsRunClaims& theirs) {
  for (const auto& [id, production] : node_.show().productions) {
    if (!has_unknown_past(production.name) || theirs.covers.contains(production.name)) continue;
    std::set<Id>& heard = heard_[production.name];
    heard.insert(router);
    const Lineup unknown = unknown_lineup(production.name);
    if (possible_holders(node_.show(), production, heard).empty())
      note(unknown, {lineups_.at(unknown).as_of, true});
  }
}

void AsRunCoverage::find(const HourSummaries& hours) {
  note(hours);
  for (const auto& [key, hour] : hours) inherit({key.second, hour.routers});
}

void AsRunCoverage::seal(const std::string& production, const AsRunProgress& progress, bool are_rows_parked) {
  seals_.follow(production, progress, are_rows_parked && !gaps_.of(production),
                kept_.at(production).cover.is_whole);
}

void AsRunCoverage::follow(const std::string& production, ShowTime until, bool has_gap) {
  const auto [at, is_new] = kept_.try_emplace(production);
  Kept& kept = at->second;
  kept.cover.until = until;
  if (!has_gap && !is_new) return;
  kept.cover.is_whole = false;
  kept.copied_from.clear();
  if (until != kEndOfTime) kept.since = until;
}

std::set<Id> AsRunCoverage::keepers_of(const std::string& production) const {
  std::set<Id> keepers;
  if (const Production* present = in_show(production)) {
    keepers.insert(present->routers.begin(), present->routers.end());
  } else {
    for (auto at = lineups_.lower_bound({production, {}});
         at != lineups_.end() && at->first.first == production; ++at) {
      if (is_in(at->first.second)) keepers.insert(at->first.second.begin(), at->first.second.end());
    }
  }
  std::erase_if(keepers, [&](Id id) { return id == node_.self().id || !node_.show().nodes.contains(id); });
  return keepers;
}

void AsRunCoverage::copied(ShowTime now, Id peer, ShowTime end, const AsRunClaims& theirs) {
  take_over_from(now, peer);
  const auto seals = claims().seals;
  for (auto& [production, kept] : kept_) {
    const AsRunCover* their = lookup(theirs.covers, production);
    const std::set<Id> keepers = keepers_of(production);
    if (their == nullptr || !keepers.contains(peer)) continue;
    const ShowTime reached = std::min(end, their->until);
    AsRunCover& our = kept.cover;
    if (const auto gap = gaps_.of(production); gap && gap->last < reached && has_all_of(*their, *gap))
      gaps_.fill(production);
    const AsRunSeal* their_seal = lookup(theirs.seals, production);
    const bool has_their_last =
        their->until == kEndOfTime && (their_seal == nullptr || their_seal->last_cut < end);
    if (our.is_whole || reached < kept.since || (our.until == kEndOfTime && !has_their_last)) continue;
    kept.copied_from.insert(peer);
    const AsRunSeal* our_seal = lookup(seals, production);
    our.is_whole =
        their->is_whole || kept.copied_from == keepers || vouch_together(our_seal, their_seal, kept.since);
    // The peer's gap is this router's too, unless it logged that time itself.
    if (their->dropped && (our_seal == nullptr || our_seal->until < their->dropped->last))
      gaps_.add(production, *their->dropped);
  }
}

/// Each cut was on two of a line-up's three routers, so any two have them all.
void AsRunCoverage::take_over_from(ShowTime now, Id peer) {
  for (const auto& [lineup, end] : lineups_) {
    const Production* present = in_show(lineup.first);
    if (present == nullptr || !is_in(present->routers) || present->routers == lineup.second ||
        std::ranges::count(lineup.second, peer) == 0)
      continue;
    std::set<Id>& routers = taken_over_from_[lineup];
    has_taken_over_ |= routers.insert(peer).second;
    if (routers.size() > 1 && !end.is_handed_on) note(lineup, {std::max(end.as_of, now), true});
  }
}

AsRunClaims AsRunCoverage::claims() const {
  AsRunClaims claims{edition()};
  if (kept_edition_ == claims.edition) claims.seals = seals_.claims();
  for (const auto& [production, kept] : kept_) {
    claims.covers[production] = {kept.cover.until, kept.cover.is_whole && kept_edition_ == claims.edition,
                                 gaps_.of(production)};
  }
  for (const auto& [lineup, end] : lineups_) {
    const Production* present = in_show(lineup.first);
    if (present == nullptr || present->routers != lineup.second) claims.past[lineup] = end;
  }
  return claims;
}

bool AsRunCoverage::is_whole() const {
  const auto awaits_copy = [&](const auto& each) {
    const Lineup& lineup = each.first;
    const Production* present = in_show(lineup.first);
    return present != nullptr && is_in(present->routers) && present->routers != lineup.second &&
           !each.second.is_handed_on && count_in_show(lineup) > 1;
  };
  return kept_edition_ == edition() && std::ranges::none_of(lineups_, awaits_copy) &&
         std::ranges::all_of(node_.show().productions, [&](const auto& each) {
           const Kept* kept = lookup(kept_, each.second.name);
           return !is_in(each.second.routers) || (kept != nullptr && kept->cover.is_whole);
         });
}

bool AsRunCoverage::has_all_that_it_keeps() const {
  return std::ranges::all_of(kept_, [](const auto& kept) { return kept.second.cover.is_whole; });
}

std::optional<ShowTime> AsRunCoverage::wanted_from(Id peer) const {
  std::optional<ShowTime> end;
  for (const auto& [production, kept] : kept_) {
    if (!kept.cover.is_whole && !kept.copied_from.contains(peer) && keepers_of(production).contains(peer))
      end = std::max(end, std::optional(kept.since));
  }
  return end;
}

bool AsRunCoverage::shares_with(Id peer) const {
  return std::ranges::any_of(node_.show().productions, [&](const auto& each) {
    return is_in(each.second.routers) && std::ranges::count(each.second.routers, peer) > 0;
  });
}

std::set<Id> AsRunCoverage::peers() const {
  const Show& show = node_.show();
  std::set<Id> peers;
  for (const auto& [lineup, end] : lineups_) {
    const Production* present = in_show(lineup.first);
    if (is_in(present != nullptr ? present->routers : lineup.second))
      peers.insert(lineup.second.begin(), lineup.second.end());
    // The routers that it has moved to learn of this log by being asked.
    if (present != nullptr && is_in(lineup.second) && !end.is_handed_on)
      peers.insert(present->routers.begin(), present->routers.end());
  }
  // A router that holds no production has nobody else to tell it what it used to hold.
  if (!shares_with(node_.self().id) && !show.production_order.empty()) {
    const auto& informers = show.productions.at(show.production_order.front()).routers;
    peers.insert(informers.begin(), informers.end());
  }
  std::erase_if(peers, [&](Id id) {
    const NodeConfig* config = lookup(show.nodes, id);
    return id == node_.self().id || config == nullptr || config->role != Role::kRouter;
  });
  return peers;
}

/// If one of a past production's routers has left the show, or release 1.0.0 did not say which they were, the
/// routers that work with one that has its log take their place.
bool AsRunCoverage::keeps(const Lineup& lineup, Id peer) const {
  if (const Production* present = in_show(lineup.first)) return is_in(present->routers);
  const auto has_left = [&](Id router) { return !node_.show().nodes.contains(router); };
  return is_in(lineup.second) || kept_.contains(lineup.first) ||
         (std::ranges::any_of(lineup.second, has_left) && shares_with(peer));
}

}  // namespace framelock
