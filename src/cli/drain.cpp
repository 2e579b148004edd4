// The commands that move work between machines, and keep the show's file: drain, undrain and rebalance.
#include <fmt/format.h>

#include <thread>

#include "cli/apply.h"
#include "cli/commands.h"
#include "io/platform.h"
#include "show/input_error.h"

namespace framelock {
namespace {

using nlohmann::json;

constexpr Duration kBetweenLooks = 250ms;

struct Options {
  std::vector<std::string> nodes;
  bool moves_receivers = false;
  bool is_dry_run = false;
  int wait_s = 120;
};

json status_of(const DeskClient& desk) { return json::parse(desk.get("/v1/status?metric=none").body); }

std::set<Id> find_nodes(const Show& show, const std::vector<std::string>& names) {
  std::set<Id> nodes;
  for (const std::string& name : names) {
    const NodeConfig* const node = lookup_named(show.nodes, name);
    if (node == nullptr) throw InputError(fmt::format("the show has no node \"{}\"", name));
    nodes.insert(node->id);
  }
  return nodes;
}

/// The nodes that get a seat, an output or a twin's work.
std::set<Id> heirs_of(const Show& from, const Show& to) {
  std::set<Id> heirs;
  const auto add_new = [&](const auto& before, const auto& after) {
    std::ranges::copy_if(after, std::inserter(heirs, heirs.end()),
                         [&](Id node) { return std::ranges::count(before, node) == 0; });
  };
  add_new(from.catalogue, to.catalogue);
  for (const auto& [id, production] : to.productions)
    add_new(from.productions.at(id).routers, production.routers);
  for (const auto& [id, output] : to.outputs) {
    const Output& was = from.outputs.at(id);
    add_new(was.replicas, output.replicas);
    for (const Delivery& delivery : output.deliveries) {
      if (was.delivery_to(delivery.receiver) == nullptr) heirs.insert(delivery.receiver);
    }
  }
  for (const auto& [id, node] : to.nodes) {
    const NodeConfig* const partner = partner_of(to, node);
    if (partner != nullptr && node.is_drained && !from.nodes.at(id).is_drained) heirs.insert(partner->id);
  }
  return heirs;
}

void check_heirs(const DeskClient& desk, const Change& change) {
  const std::set<Id> heirs = heirs_of(*change.from, *change.to);
  const json status = status_of(desk);
  for (const json& reported : status["nodes"]) {
    const NodeConfig* const node = lookup_named(change.to->nodes, reported["name"].get<std::string>());
    if (node == nullptr || reported["up"] || !heirs.contains(node->id)) continue;
    throw InputError(fmt::format("{} would get work, and does not answer; start it{}", node->name,
                                 node->role == Role::kRouter ? ", or drain it too" : ""));
  }
}

void redeal(const DeskClient& desk, const Options& options,
            const std::function<RedealRequest(const Show&)>& request) {
  apply_redeal(desk, request, std::bind_front(check_heirs, std::cref(desk)), options.is_dry_run);
}

/// A line for each of the nodes that must run on.
std::vector<std::string> find_obstacles(const DeskClient& desk, const std::vector<std::string>& nodes) {
  std::vector<std::string> lines;
  const json status = status_of(desk);
  for (const json& machine : status["machines"]) {
    const std::string name = machine["node"];
    if (std::ranges::count(nodes, name) == 0 || machine["state"] == "drained") continue;
    const std::vector<std::string> causes =
        machine["state"] == "draining" ? machine["waits_for"] : json{"this desk has it in service"};
    lines.push_back(fmt::format("Leave {} running: {}.", name, fmt::join(causes, ", and ")));
  }
  return lines;
}

void drain(const DeskClient& desk, const Options& options) {
  redeal(desk, options,
         [&](const Show& show) { return RedealRequest{.drain = find_nodes(show, options.nodes)}; });
  if (options.is_dry_run) return;
  const MonoTime deadline = real_platform().now() + std::chrono::seconds(options.wait_s);
  // Frames that are on their way through the node have aired within the longest delay.
  for (MonoTime clear_since = real_platform().now(); real_platform().now() < clear_since + kMaxDelay;) {
    std::this_thread::sleep_for(kBetweenLooks);
    const std::vector<std::string> obstacles = find_obstacles(desk, options.nodes);
    if (obstacles.empty()) continue;
    clear_since = real_platform().now();
    if (clear_since < deadline) continue;
    fmt::print("{}\nThe drain goes on. Give the command again to wait for it.\n", fmt::join(obstacles, "\n"));
    throw CLI::RuntimeError(1);
  }
  fmt::print("{} may be switched off.\n", fmt::join(options.nodes, " and "));
}

void undrain(const DeskClient& desk, const Options& options) {
  redeal(desk, options,
         [&](const Show& show) { return RedealRequest{.undrain = find_nodes(show, options.nodes)}; });
}

void rebalance(const DeskClient& desk, const Options& options) {
  redeal(desk, options, [&](const Show& /*show*/) {
    return RedealRequest{.redeal = options.moves_receivers ? Redeal::kRoutersAndReceivers : Redeal::kRouters};
  });
}

}  // namespace

void add_drain(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  const auto add = [&](const char* name, const char* help, auto* run) {
    CLI::App* const command = app.add_subcommand(name, help);
    command->add_flag("--dry-run", options->is_dry_run, "Only print what it would do");
    command->callback([=, desk = std::make_shared<DeskClient>(*command)] { run(*desk, *options); });
    return command;
  };
  CLI::App* const draining =
      add("drain", "Take the work off a router or a twin on air, so that it may be switched off", drain);
  draining->add_option("NODE", options->nodes, "Such as london/r2")->required();
  draining->add_option("--wait-s", options->wait_s, "How long to wait for it to be empty")
      ->check(CLI::Range(0, 86'400))
      ->capture_default_str();
  add("undrain", "Put a drained node back in service", undrain)
      ->add_option("NODE", options->nodes, "Such as london/r2")
      ->required();
  add("rebalance", "Even out the load of each hub's routers, on air", rebalance)
      ->add_flag("--receivers", options->moves_receivers,
                 "Also move outputs between receivers, which changes the source of their RTP");
}

}  // namespace framelock
