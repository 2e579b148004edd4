#include "incident/context.h"

#include <algorithm>

#include "incident/kinds.h"

namespace framelock {
namespace {

constexpr std::size_t kLeastKeepers = 3;

bool has(const auto& ids, Id id) { return std::ranges::count(ids, id) > 0; }

void add_names(const Show& show, const auto& ids, std::vector<std::string>& names) {
  for (const Id id : ids) {
    if (std::string name = show.name_of(id); std::ranges::count(names, name) == 0)
      names.push_back(std::move(name));
  }
}

Team team_of(const Show& show, const auto& members, const std::vector<Id>& outputs = {}) {
  Team team;
  add_names(show, members, team.members);
  add_names(show, outputs, team.outputs);
  return team;
}

std::vector<Id> receivers_of(const Show& show, const Production& production) {
  std::vector<Id> receivers;
  for (const Id output : production.outputs) {
    for (const Delivery& delivery : show.outputs.at(output).deliveries) {
      for (const Id receiver : show.nodes.at(delivery.receiver).with_twin()) receivers.push_back(receiver);
    }
  }
  return receivers;
}

bool sends_to(const NodeConfig& node, const Production& production) {
  return std::ranges::any_of(node.venues, [&](Id venue) { return has(production.venues, venue); });
}

bool serves(const Show& show, const NodeConfig& node, const Production& production) {
  return node.role == Role::kDesk || sends_to(node, production) || has(production.routers, node.id) ||
         (node.role == Role::kReceiver && has(receivers_of(show, production), node.id));
}

/// Every site has links to a hub, but only the routers that use a venue keep theirs to it.
bool has_onlookers(const Show& show, const NodeConfig& node, Id other_site) {
  return node.role != Role::kVenue || std::ranges::any_of(show.productions, [&](const auto& production) {
           return sends_to(node, production.second) &&
                  std::ranges::any_of(production.second.routers,
                                      [&](Id router) { return show.nodes.at(router).site != other_site; });
         });
}

std::vector<Id> standbys_for(const Show& show, const Production& production, const NodeConfig& router) {
  std::vector<Id> standbys = production.spares;
  standbys.insert(standbys.end(), production.wanted.begin(), production.wanted.end());
  std::erase_if(standbys, [&](Id id) {
    return has(production.routers, id) ||
           (!production.are_spares_named && show.nodes.at(id).site != router.site);
  });
  return standbys;
}

std::vector<Team> reserves_of(const Show& show, const NodeConfig& router) {
  std::vector<Team> reserves;
  for (const auto& [id, production] : show.productions) {
    std::vector<Id> standbys = standbys_for(show, production, router);
    if (std::erase(standbys, router.id) == 0) continue;
    Team& team = reserves.emplace_back(team_of(show, production.routers));
    team.production = production.name;
    add_names(show, standbys, team.standbys);
  }
  return reserves;
}

void describe_node(const Show& show, const NodeConfig& witness, const NodeConfig& node, Context& context) {
  context.role = node.role;
  context.has_onlookers = node.site != witness.site && has_onlookers(show, node, witness.site) &&
                          has_onlookers(show, witness, node.site);
  std::vector<Id> peers;
  for (const Id id : show.node_order) {
    const NodeConfig& other = show.nodes.at(id);
    if (other.role == node.role) peers.push_back(id);
    const bool is_alongside =
        node.role == Role::kVenue ? other.venues == node.venues : other.site == node.site;
    if (other.role == node.role && is_alongside) ++context.fellows;
  }
  if (node.role == Role::kVenue) {
    context.teams = {team_of(show, show.sites.at(node.venue()).gateways)};
  } else if (node.role == Role::kDesk) {
    context.teams = {team_of(show, peers)};
  } else if (node.role == Role::kReceiver) {
    // A receiver that only a desk cannot reach is still on air, and one at a venue has no viewers.
    std::vector<Id> outputs;
    for (const auto& [id, output] : show.outputs) {
      if (!show.is_at_venue(node.id) && has(output.replicas, witness.id) &&
          output.delivery_to(node.id) != nullptr)
        outputs.push_back(id);
    }
    context.teams = {team_of(show, node.with_twin(), outputs)};
  } else {
    for (const auto& [id, production] : show.productions) {
      if (!has(production.routers, node.id)) continue;
      context.teams.push_back(team_of(show, production.routers, production.outputs));
      context.teams.back().production = production.name;
      add_names(show, standbys_for(show, production, node), context.teams.back().standbys);
    }
    if (context.teams.empty()) context.reserves = reserves_of(show, node);
  }
}

void add_suspects(const Show& show, const Fact& fact, const Production* production,
                  std::vector<std::string>& suspects) {
  const Trouble trouble = kind_of(fact.kind).trouble;
  if (const Camera* camera = lookup_named(show.cameras, fact.about)) {
    suspects.push_back(camera->name);
    add_names(show, show.sites.at(camera->venue).gateways, suspects);
    add_names(show, std::array{camera->venue}, suspects);
  }
  suspects.push_back(output_part(fact.subject));
  suspects.push_back(fact.witness);
  if (fact.about == "skipped") return;  // Only the receiver itself can be held up.
  if (production != nullptr) {
    suspects.push_back(production->name);
    add_names(show, production->routers, suspects);
    if (trouble == Trouble::kSchedule) add_names(show, receivers_of(show, *production), suspects);
    if (trouble == Trouble::kSilence) add_names(show, production->venues, suspects);
  }
  if (trouble == Trouble::kRepeats || fact.kind == "tally_stale")
    suspects.push_back(first_part(fact.witness));
  if (trouble == Trouble::kClock || trouble == Trouble::kTokens)
    add_names(show, fact_keepers(show), suspects);
}

}  // namespace

Context context_of(const Show& show, const NodeConfig& witness, const Fact& fact) {
  Context context{.frames_per_second = show.rate.per_second()};
  const Trouble trouble = kind_of(fact.kind).trouble;
  const bool is_of_production = kind_of(fact.kind).blame == Blame::kProduct;
  const NodeConfig* node = is_of_production ? nullptr : lookup_named(show.nodes, fact.subject);
  const Production* own =
      is_of_production ? lookup_named(show.productions, first_part(fact.subject)) : nullptr;
  for (const auto& [id, production] : show.productions) {
    if (own != nullptr
            ? own == &production
            : serves(show, witness, production) && (node == nullptr || serves(show, *node, production)))
      context.productions.push_back(production.name);
  }
  for (const std::string& name : context.productions) {
    if (show.endings.contains(id_of(name))) context.additions[name] = show.productions.at(id_of(name)).added;
  }
  if (trouble == Trouble::kNode && node != nullptr) describe_node(show, witness, *node, context);
  if (fact.kind == "leg_silent" || fact.kind == kOutputStarting)
    context.teams = {team_of(show, witness.with_twin())};
  if (trouble == Trouble::kPath) context.fellows = fact.about == "0" ? 1 : show.paths;
  if (tier_of(trouble) > 0) add_suspects(show, fact, own, context.suspects);
  return context;
}

std::vector<Id> fact_keepers(const Show& show) {
  std::vector<Id> keepers;
  for (const bool is_timekeeper : {true, false}) {
    for (const Id id : show.node_order) {
      const NodeConfig& node = show.nodes.at(id);
      if (node.role == Role::kRouter && node.timekeeper == is_timekeeper &&
          (is_timekeeper || keepers.size() < kLeastKeepers))
        keepers.push_back(id);
    }
  }
  return keepers;
}

}  // namespace framelock
