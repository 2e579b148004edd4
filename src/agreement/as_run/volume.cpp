#include "as_run/volume.h"

#include "show/placing/seats.h"

namespace framelock {
namespace {

/// One is made in an hour at most, so clocks may be wrong for this many hours.
constexpr std::size_t kMostExpiries = 100;

void keep_earlier(std::optional<ShowTime>& time, const std::optional<ShowTime>& other) {
  if (other) time = std::min(time.value_or(kEndOfTime), *other);
}

bool is_to_hold(const Production& production, Id router) {
  return is_among(production.routers, router) || is_among(production.wanted, router);
}

}  // namespace

RowRuns Volume::gaps(const RowRuns& held, ShowTime now) const {
  return gaps_in({expired_by(now) + 1, head.rows, head.from, head.last_row}, held);
}

RowNumber Volume::expired_by(ShowTime now) const {
  RowNumber last = expired;
  for (const auto& [due, number] : expiries) last = due <= now ? std::max(last, number) : last;
  return last;
}

void Volume::note_expiry(ShowTime due, RowNumber last) {
  expiries[due] = std::max(expiries[due], last);
  if (expiries.size() > kMostExpiries)
    expired = std::max(expired, expiries.extract(expiries.begin()).mapped());
}

void Volume::note_removal(const Show& before, const Show& after, ShowTime now) {
  if (has_ended || lookup_named(after.productions, production) != nullptr) return;
  const auto stays = [&](Id router) { return after.nodes.contains(router); };
  const Production* was = lookup_named(before.productions, production);
  if (was != nullptr && head.era < first_era(was->added + 1) && std::ranges::any_of(was->routers, stays))
    keep_earlier(removed_at, now);
  if (removed_at && std::ranges::none_of(routers, stays)) keep_earlier(over_by, now);
}

/// An order does not know the last volume, but its number tells the era that had it.
bool Volume::may_follow(const Volume& earlier) const {
  if (head.previous != kUnknownVolume) return head.previous == earlier.head.id;
  return earlier.production == production && earlier.head.era < head.era &&
         (is_just_before(earlier.head.era, head.era) ||
          (earlier.outlasted > earlier.head.era && head.era % kErasOfOneCatalogue == 1 &&
           head.era <= earlier.outlasted + kErasOfOneCatalogue + 1));
}

void Volume::merge(const Volume& other) {
  const VolumeHead& theirs = other.head;
  if (production.empty() || theirs.until > head.until) {
    production = other.production;
    routers = other.routers;
  }
  const VolumeHead& fixed = other.is_only_found() ? head : theirs;
  const bool was_wound_further =
      theirs.wind_back && (!head.wind_back || theirs.wind_back->to < head.wind_back->to);
  head = {.id = theirs.id,
          .previous = fixed.previous,
          .root = fixed.root,
          .from = fixed.from,
          .started = fixed.started,
          .rows = std::max(head.rows, theirs.rows),
          .until = std::max(head.until, theirs.until),
          .last_row = std::max(head.last_row, theirs.last_row),
          .wind_back = was_wound_further ? theirs.wind_back : head.wind_back,
          .era = fixed.era};
  has_ended |= other.has_ended;
  keep_earlier(over_by, other.over_by);
  keep_earlier(removed_at, other.removed_at);
  is_past_known |= other.is_past_known;
  // The day of an upgrade has new volumes too.
  is_inherited = (is_inherited || other.is_inherited) && is_only_found();
  expired = std::max(expired, other.expired);
  for (const auto& [due, last] : other.expiries) note_expiry(due, last);
  commands = std::max(commands, other.commands);
  outlasted = std::max(outlasted, other.outlasted);
}

ShowTime kept_from(const Show& show, const Volume& volume, ShowTime now) {
  return volume.is_inherited && !show.is_as_run_life_set ? ShowTime() : day_of(now - show.as_run_life);
}

std::map<std::string, const Volume*> newest_volumes(const Volumes& volumes) {
  std::map<std::string, const Volume*> newest;
  for (const auto& [id, volume] : volumes) {
    const Volume*& last = newest[volume.production];
    if (last == nullptr || volume.last_heard_of() > last->last_heard_of()) last = &volume;
  }
  return newest;
}

bool is_past(const Show& show, const Volume& volume) {
  const Production* production = lookup_named(show.productions, volume.production);
  // What an older release stored has no era.
  return production == nullptr || (production->added > 1 && volume.head.era < first_era(production->added));
}

bool keeps(const Show& show, const Volume& volume, Id router) {
  return is_past(show, volume) || is_to_hold(*lookup_named(show.productions, volume.production), router);
}

std::set<std::string> kept_by(const Show& show, const Volumes& volumes, Id router) {
  std::map<std::string, const Volume*> newest = newest_volumes(volumes);
  std::set<std::string> kept;
  for (const auto& [id, production] : show.productions) {
    newest.erase(production.name);
    if (is_to_hold(production, router)) kept.insert(production.name);
  }
  const bool has_catalogue = is_among(show.catalogue, router) || is_among(show.wanted_catalogue, router);
  for (const auto& [id, volume] : volumes) {
    if (has_catalogue && is_past(show, volume)) kept.insert(volume.production);
  }
  for (const auto& [name, volume] : newest) {
    if (is_among(volume->routers, router)) kept.insert(name);
  }
  return kept;
}

/// Any three of the others may have held it. What an older release stored is on two of its own.
bool could_hide_a_log(const Show& show, const Production& production, const std::set<Id>& heard) {
  int own = 0;
  int others = 0;
  for (const auto& [id, node] : show.nodes) {
    if (node.role == Role::kRouter && !heard.contains(id))
      ++(std::ranges::count(production.routers, id) > 0 ? own : others);
  }
  return own >= 2 || others >= 3;
}

}  // namespace framelock
