#include "show/changes/kept_defaults.h"

#include <algorithm>
#include <set>

namespace framelock {

std::vector<Id> keep_numbers(std::vector<Id> before, const std::vector<Id>& things) {
  std::set<Id> unnumbered(things.begin(), things.end());
  for (Id& thing : before) {
    if (unnumbered.erase(thing) == 0) thing = Id{};
  }
  before.resize(std::max(before.size(), things.size()));
  auto free = before.begin();
  for (const Id thing : things) {
    if (!unnumbered.contains(thing)) continue;
    free = std::find(free, before.end(), Id{});
    *free = thing;
  }
  while (!before.empty() && before.back() == Id{}) before.pop_back();
  return before;
}

}  // namespace framelock
