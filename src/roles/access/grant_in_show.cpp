#include "access/grant_in_show.h"

#include "catalogue/era.h"
#include "show/roster.h"

namespace framelock {

void bind_to_productions(Grant& grant, const std::map<Id, std::uint32_t>& endings) {
  for (const auto* names : {&grant.productions, &grant.watches}) {
    for (const std::string& name : *names) {
      if (const std::uint32_t* ended = lookup(endings, id_of(name))) grant.endings[name] = *ended;
    }
  }
}

Grant grant_in(const Show& show, Grant grant) {
  const auto is_anothers = [&](const std::string& name) {
    const std::uint32_t* own = lookup(grant.endings, name);
    if (name == kEveryProduction || namesakes_before(show, name) <= (own != nullptr ? *own : 0)) return false;
    grant.endings.try_emplace(name);
    return true;
  };
  std::erase_if(grant.productions, is_anothers);
  std::erase_if(grant.watches, is_anothers);
  return grant;
}

std::map<std::string, std::uint64_t> least_eras_for(const Show& show, const Grant& grant) {
  std::map<std::string, std::uint64_t> eras;
  for (const std::string& name : grant.sights()) {
    if (const std::uint64_t* added = lookup(roster_of(show).taken_again, id_of(name)))
      eras[name] = first_era(*added);
  }
  return eras;
}

}  // namespace framelock
