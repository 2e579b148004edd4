#include "access/grant_in_show.h"

#include "catalogue/era.h"
#include "show/pins.h"
#include "show/show.h"

namespace framelock {
namespace {

/// More than any show has, and still small enough to number an era.
constexpr std::uint64_t kNotYetAdded = std::numeric_limits<std::uint32_t>::max();

template <class Map>
typename Map::mapped_type count_of(const Map& counts, const typename Map::key_type& key) {
  const auto* count = lookup(counts, key);
  return count != nullptr ? *count : 0;
}

}  // namespace

void bind_to_productions(Grant& grant, const Pins& in_force) {
  for (const auto* names : {&grant.productions, &grant.watches}) {
    for (const std::string& name : *names) {
      if (name == kEveryProduction) continue;
      if (const std::uint32_t ended = endings_before(in_force, id_of(name)); ended > 0)
        grant.endings[name] = ended;
      grant.series = in_force.token_series;
    }
  }
}

Grant grant_in(const Show& show, Grant grant) {
  const auto is_anothers = [&](const std::string& name) {
    const std::uint32_t next_to_come = show.productions.contains(id_of(name)) ? 0 : 1;
    const bool is_latest =
        count_of(grant.endings, name) + next_to_come >= count_of(show.endings, id_of(name));
    if (name == kEveryProduction || (grant.series == show.token_series && is_latest)) return false;
    grant.endings.try_emplace(name);
    return true;
  };
  std::erase_if(grant.productions, is_anothers);
  std::erase_if(grant.watches, is_anothers);
  return grant;
}

bool has_lost_all(const Show& show, const Grant& issued) {
  return !issued.sights().empty() && grant_in(show, issued).sights().empty();
}

std::map<std::string, std::uint64_t> least_additions(const Show& show, const Grant& grant) {
  std::map<std::string, std::uint64_t> least;
  for (const std::string& name : grant.sights()) {
    const std::uint32_t own = count_of(grant.endings, name);
    if (own == 0) continue;
    if (const Production* production = lookup(show.productions, id_of(name))) {
      if (show.endings.contains(production->id)) least[name] = production->added;
    } else if (own < count_of(show.endings, id_of(name))) {
      least[name] = count_of(show.last_added, id_of(name));
    } else {
      least[name] = kNotYetAdded;
    }
  }
  return least;
}

std::map<std::string, std::uint64_t> least_eras(const Show& show, const Grant& grant) {
  std::map<std::string, std::uint64_t> eras;
  for (const auto& [name, added] : least_additions(show, grant)) eras[name] = first_era(added);
  return eras;
}

}  // namespace framelock
