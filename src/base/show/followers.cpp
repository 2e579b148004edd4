// Outputs whose picture is cut with another's.
#include <fmt/core.h>

#include "show/draft.h"

namespace framelock {
namespace {

/// Each makes its leader's takes longer.
constexpr std::size_t kMaxFollowers = 16;

}  // namespace

void read_followers(Show& show, const Production& production, const std::vector<NamedEntry>& outputs) {
  for (std::size_t place = 0; place < outputs.size(); ++place) {
    const Setting& table = outputs[place].table;
    const Setting name = table["follows"];
    if (!name) continue;
    const auto entry = std::ranges::find_if(outputs, [&](const NamedEntry& other) {
      return other.name == name.text() || other.name == production.name + "/" + name.text();
    });
    if (entry == outputs.end())
      name.fail(fmt::format(R"({} has no output "{}")", production.name, name.text()));
    if (entry->table["follows"]) name.fail(entry->name + " follows an output itself");
    Output& leader = show.outputs.at(production.outputs.at(entry - outputs.begin()));
    Output& follower = show.outputs.at(production.outputs.at(place));
    if (follower.format != leader.format || follower.initial.size() != leader.initial.size())
      name.fail(fmt::format("{} must have the `format` and `layers` of {}", follower.name, leader.name));
    if (table["initial"]) table["initial"].fail("it starts on the cameras of " + leader.name);
    if (leader.followers.size() == kMaxFollowers)
      name.fail(fmt::format("an output may have at most {} followers", kMaxFollowers));
    leader.followers.push_back(follower.id);
    follower.leader = leader.id;
  }
}

}  // namespace framelock
