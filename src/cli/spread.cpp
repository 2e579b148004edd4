#include "cli/spread.h"

#include <fmt/format.h>

#include <thread>

#include "catalogue/era.h"
#include "io/platform.h"
#include "show/succession.h"

namespace framelock {
namespace {

using nlohmann::json;

/// A number that is further ahead is false, and must not use up the catalogue's eras.
constexpr std::uint64_t kMostForgottenOrders = 16;

bool is_credible(std::uint64_t number, std::uint64_t known) {
  return catalogue_era_of(number) <= catalogue_era_of(known) + kMostForgottenOrders;
}

struct NodeVersion {
  std::string role;
  std::uint64_t number = 0;
  bool has_other_file = false;  ///< Than a router has under that number.
  std::optional<std::uint32_t> endings_hash;
};

/// By name, for the nodes that have told the desk.
std::map<std::string, NodeVersion> versions_at(const DeskClient& desk) {
  const json status = json::parse(desk.get("/v1/status?metric=show_endings_hash").body);
  std::map<std::string, NodeVersion> versions;
  for (const json& node : status["nodes"]) {
    if (!node["version"].is_number()) continue;
    NodeVersion& version = versions[node["name"]] = {node["role"], node["version"]};
    for (const json& metric : node["metrics"]) version.endings_hash = metric["value"].get<std::uint32_t>();
  }
  for (const json& alarm : status["alarms"]) {
    if (alarm["kind"] != "show_differs" || alarm["node"] == alarm["subject"]) continue;
    const NodeVersion* const witness = lookup(versions, alarm["node"].get<std::string>());
    NodeVersion* const subject = lookup(versions, alarm["subject"].get<std::string>());
    if (witness != nullptr && subject != nullptr && witness->role == "router" &&
        witness->number == subject->number)
      subject->has_other_file = true;
  }
  return versions;
}

struct Spread {
  std::vector<std::string> behind;
  std::vector<std::string> fresh;   ///< The file adds them, so they cannot have it until they are started.
  std::vector<std::string> astray;  ///< They run a version that the routers have lost.
};

Spread find_spread(const DeskClient& desk, std::uint64_t number, const Show& show, const Show* before) {
  std::map<std::string, NodeVersion> versions;
  try {
    versions = versions_at(desk);
  } catch (const std::exception&) {  // The desk may be restarting.
  }
  std::uint64_t at_hubs = number;
  for (const auto& [name, node] : versions) {
    if (node.role == "router" || node.role == "desk") at_hubs = std::max(at_hubs, node.number);
  }
  Spread spread;
  for (const Id id : show.node_order) {
    const std::string name = show.name_of(id);
    if (const NodeVersion& node = versions[name]; node.number < number) {
      (before != nullptr && !before->nodes.contains(id) ? spread.fresh : spread.behind).push_back(name);
    } else if (node.number > at_hubs || node.has_other_file) {
      spread.astray.push_back(name);
    }
  }
  return spread;
}

void print_names(std::string_view heading, const std::vector<std::string>& names) {
  if (!names.empty()) fmt::print("  {}: {}\n", heading, fmt::join(names, ", "));
}

}  // namespace

void print_spread(const DeskClient& desk, std::uint64_t number, const Show& show, const Show* before) {
  Spread spread;
  const MonoTime deadline = real_platform().now() + kSpreadPatience;
  do {
    std::this_thread::sleep_for(300ms);
    spread = find_spread(desk, number, show, before);
  } while (!(spread.behind.empty() && spread.astray.empty()) && real_platform().now() < deadline);

  const std::size_t lacking = spread.behind.size() + spread.fresh.size() + spread.astray.size();
  if (lacking == 0) return fmt::print("All {} nodes have it.\n", show.nodes.size());
  fmt::print("{} of {} nodes have it.\n", show.nodes.size() - lacking, show.nodes.size());
  print_names("These take it when they next reach a router", spread.behind);
  print_names("These are new, and must join or be started", spread.fresh);
  print_names(
      "These run a version from before a restore, until `apply --force --start-catalogue` outranks it",
      spread.astray);
}

bool has_no_version(const DeskClient& desk) {
  return std::ranges::none_of(versions_at(desk), [](const auto& node) {
    return node.second.role == "desk" && node.second.number > 0;
  });
}

std::uint64_t highest_version(const DeskClient& desk, std::uint64_t known) {
  std::uint64_t highest = known;
  for (const auto& [name, node] : versions_at(desk)) {
    if (is_credible(node.number, known)) highest = std::max(highest, node.number);
  }
  return highest;
}

std::optional<LostVersion> find_lost_version(const DeskClient& desk, const Version& known) {
  const std::uint32_t endings = hash_of_endings(known.file.pins.token_series, known.file.pins.endings);
  std::optional<LostVersion> lost;
  for (const auto& [name, node] : versions_at(desk)) {
    if (node.number <= known.number || !is_credible(node.number, known.number)) continue;
    if (!lost || node.number > lost->number) lost = {name, node.number, node.endings_hash != endings};
  }
  return lost;
}

bool may_start_catalogue(const DeskClient& desk, const Version& version) {
  const json status = json::parse(desk.get("/v1/status?metric=none").body);
  const ShowPtr show = read_show(version, {desk.show_file()});
  const auto answers = [&](Id router) {
    return std::ranges::any_of(status["nodes"], [&](const json& node) {
      return node["up"] == true && node["name"] == show->name_of(router);
    });
  };
  return std::ranges::count_if(show->catalogue, answers) >= 2;
}

void restore_additions(const DeskClient& desk, const Show& show, Pins& pins) {
  const json status = json::parse(desk.get("/v1/status?metric=stored_addition").body);
  for (const json& node : status["nodes"]) {
    for (const json& metric : node["metrics"]) {
      const Production* production = lookup_named(show.productions, metric["labels"].value("production", ""));
      if (node["role"] != "router" || production == nullptr) continue;
      std::uint64_t& added = pins.added[production->id];
      added = std::max(added, metric["value"].get<std::uint64_t>());
      pins.additions = std::max(pins.additions, added);
    }
  }
}

std::uint64_t version_to_outrank(const DeskClient& desk, std::uint64_t in_force) {
  // A router's later version is on its way to the desk, and overtakes the order.
  const auto is_router_ahead = [&](const auto& node) {
    return node.second.role == "router" && node.second.number > in_force;
  };
  if (std::ranges::any_of(versions_at(desk), is_router_ahead)) return in_force;
  const std::uint64_t highest = highest_version(desk, in_force);
  return catalogue_era_of(highest) > catalogue_era_of(in_force) ? highest : in_force;
}

}  // namespace framelock
