#include "access/grant_in_show.h"

#include "show/show.h"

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
    const std::uint32_t* ended = lookup(show.endings, id_of(name));
    if (ended == nullptr || name == kEveryProduction) return false;
    const std::uint32_t* own = lookup(grant.endings, name);
    const std::uint32_t before_the_latest = show.productions.contains(id_of(name)) ? *ended : *ended - 1;
    if (before_the_latest <= (own != nullptr ? *own : 0)) return false;
    grant.endings.try_emplace(name);
    return true;
  };
  std::erase_if(grant.productions, is_anothers);
  std::erase_if(grant.watches, is_anothers);
  return grant;
}

}  // namespace framelock
