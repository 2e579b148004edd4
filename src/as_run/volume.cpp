#include "as_run/volume.h"

#include "show/seats.h"

namespace framelock {

RowRuns Volume::gaps(const RowRuns& held) const {
  return gaps_in({expired + 1, head.rows, head.from, head.last_row}, held);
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
  if (other.over_by) over_by = std::min(over_by.value_or(kEndOfTime), *other.over_by);
  is_past_known |= other.is_past_known;
  // The day of an upgrade has new volumes too.
  is_inherited = (is_inherited || other.is_inherited) && is_only_found();
  expired = std::max(expired, other.expired);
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

std::set<std::string> kept_by(const Show& show, const Volumes& volumes, Id router) {
  std::map<std::string, const Volume*> newest = newest_volumes(volumes);
  std::set<std::string> kept;
  for (const auto& [id, production] : show.productions) {
    newest.erase(production.name);
    if (is_among(production.routers, router) || is_among(production.wanted, router))
      kept.insert(production.name);
  }
  const bool has_catalogue = is_among(show.catalogue, router) || is_among(show.wanted_catalogue, router);
  for (const auto& [name, volume] : newest) {
    if (has_catalogue || is_among(volume->routers, router)) kept.insert(name);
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
