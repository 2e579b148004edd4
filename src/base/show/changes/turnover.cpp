#include "show/changes/turnover.h"

#include "show/show.h"

namespace framelock {
namespace {

/// The hash of the name, and the id, of all that a command can name.
std::set<std::pair<Id, Id>> names_in(const Show& show) {
  std::set<std::pair<Id, Id>> names;
  const auto add = [&](const auto&... kinds) {
    (std::ranges::for_each(kinds,
                           [&](const auto& each) { names.emplace(id_of(each.second.name), each.first); }),
     ...);
  };
  add(show.outputs, show.cameras, show.stills, show.sounds, show.shuffles);
  return names;
}

std::set<Id> things_in(const std::set<std::pair<Id, Id>>& names) {
  std::set<Id> things;
  for (const auto& [name, thing] : names) things.insert(thing);
  return things;
}

bool is_later(const std::map<Id, std::uint64_t>& counts, Id thing, std::uint64_t earlier) {
  const std::uint64_t* count = lookup(counts, thing);
  return count != nullptr && *count > earlier;
}

}  // namespace

bool Turnover::is_new_since(Id thing, std::uint64_t earlier) const { return is_later(added, thing, earlier); }

/// Nothing is kept of the names of a thing that has gone, so one that is back may have lost any.
bool Turnover::may_mistake(Id thing, std::uint64_t earlier) const {
  return is_later(displaced, thing, earlier) || is_new_since(thing, earlier);
}

Turnover turnover_after(const Turnover& so_far, const Show& before, const Show& after) {
  const auto names = names_in(after);
  const std::set<Id> things = things_in(names);
  auto old_names = names_in(before);
  const std::set<Id> old_things = things_in(old_names);
  old_names.insert(so_far.former_names.begin(), so_far.former_names.end());

  Turnover next{so_far.count, so_far.added, so_far.displaced};
  const auto has_gone = [&](const auto& entry) { return !things.contains(entry.first); };
  std::erase_if(next.added, has_gone);
  std::erase_if(next.displaced, has_gone);
  for (const Id thing : things) {
    if (!old_things.contains(thing)) next.added[thing] = next.count = so_far.count + 1;
  }
  for (const auto& [name, thing] : old_names) {
    if (!things.contains(thing) || names.contains({name, thing})) continue;
    if (const auto bearer = names.lower_bound({name, Id{}}); bearer != names.end() && bearer->first == name) {
      next.displaced[thing] = next.count = so_far.count + 1;
    } else {
      next.former_names.emplace(name, thing);
    }
  }
  return next;
}

}  // namespace framelock
