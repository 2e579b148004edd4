#include "show/changes/redeal.h"

#include <fmt/core.h>

#include "show/changes/reload.h"
#include "show/draft.h"
#include "show/placing/cores.h"
#include "show/placing/worker_shortage.h"

namespace framelock {
namespace {

bool has_outputs(const Show& show, Id receiver) {
  return std::ranges::any_of(
      show.outputs, [&](const auto& output) { return output.second.delivery_to(receiver) != nullptr; });
}

/// Outputs move only among their production's carriers, and replicas that stand in two hubs must stay so.
void check_carriers(const Show& show, const NodeConfig& leaving, const std::set<Id>& drained) {
  for (const auto& [id, production] : show.productions) {
    if (std::ranges::count(production.carriers, leaving.id) == 0) continue;
    std::set<Id> hubs;
    std::multiset<Id> hubs_left;
    for (const Id router : production.carriers) {
      hubs.insert(show.nodes.at(router).site);
      if (!drained.contains(router)) hubs_left.insert(show.nodes.at(router).site);
    }
    if (hubs_left.size() >= 2 && (hubs.size() == 1 || *hubs_left.begin() != *hubs_left.rbegin())) continue;
    throw InputError(
        fmt::format("{} cannot be drained: {} needs it; first add another router of {} to its `carriers`",
                    leaving.name, production.name, show.name_of(leaving.site)));
  }
}

}  // namespace

const NodeConfig* partner_of(const Show& show, const NodeConfig& node) {
  if (node.role != Role::kVenue) return lookup(show.nodes, node.twin);
  for (const Id gateway : show.sites.at(node.venue()).gateways) {
    if (gateway != node.id) return &show.nodes.at(gateway);
  }
  return nullptr;
}

std::optional<std::string> why_indispensable(const Show& show, const NodeConfig& node) {
  if (node.role == Role::kDesk) return "it is a desk, whose work no version can move";
  if (node.timekeeper) return "the file names it as a timekeeper";
  if (const NodeConfig* const partner = partner_of(show, node)) {
    if (partner->is_drained) return fmt::format("its twin, {}, is drained", partner->name);
  } else if (node.role == Role::kVenue || has_outputs(show, node.id)) {
    return "it has no twin to do its work";
  }
  return std::nullopt;
}

Change prepare_redeal(const Version& in_force, const std::filesystem::path& origin, const ShowKey& key,
                      const RedealRequest& request) {
  check_key(key, in_force);
  ShowFile file = in_force.file;
  std::set<Id>& drained = file.pins.dealing.drained;
  drained.insert(request.drain.begin(), request.drain.end());
  for (const Id node : request.undrain) drained.erase(node);
  const ShowPtr from = read_show(in_force, {origin});
  for (const Id node : request.drain) check_carriers(*from, from->nodes.at(node), drained);
  file.pins = deal_again(file, origin, request.redeal);

  const ShowPtr to =
      read_show({.show = in_force.show, .number = in_force.number + 1, .file = file}, {origin});
  for (const Id node : request.drain) {
    if (const auto cause = why_indispensable(*to, to->nodes.at(node)))
      throw InputError(fmt::format("{} cannot be drained: {}", to->name_of(node), *cause));
  }
  check_cores(from.get(), *to);
  check_reload(*from, *to, nullptr, std::nullopt);
  check_workers(*from, *to);
  file.approval = {.follows = in_force.number, .by = request.by};
  sign(file, key.id, key.key);
  return {std::move(file), from, to};
}

}  // namespace framelock
