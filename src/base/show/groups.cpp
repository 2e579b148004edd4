#include "show/groups.h"

namespace framelock {

std::vector<Id> with_groups(const Show& show, const std::vector<Id>& venues) {
  std::vector<Id> all;
  for (const Id venue : venues) {
    all.push_back(venue);
    std::ranges::copy(show.sites.at(venue).groups, std::back_inserter(all));
  }
  return all;
}

Id venue_of(const Show& show, Id site) {
  const Id venue = show.sites.at(site).part_of;
  return venue != Id{} ? venue : site;
}

const Site& group_of(const Show& show, Id source) { return show.sites.at(show.flows.at(source).site); }

bool changes_group(const Show& running, const Show& next, Id source) {
  const Flow* was = lookup(running.flows, source);
  const Flow* flow = lookup(next.flows, source);
  return was != nullptr && flow != nullptr && was->site != flow->site;
}

}  // namespace framelock
