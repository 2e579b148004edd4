// The command that says how far an upgrade has come, and ends it.
#include <fmt/format.h>

#include "cli/amend.h"
#include "cli/commands.h"
#include "cli/releases.h"
#include "show/input_error.h"

namespace framelock {
namespace {

using nlohmann::json;

struct UpgradeOptions {
  bool finishes = false;
  std::set<std::string> left_out;
};

/// Null if the node has not answered.
json metric_of(const json& node, std::string_view name) {
  for (const json& metric : node["metrics"]) {
    if (metric["name"] == name) return metric;
  }
  return {};
}

/// Why the show cannot go on to that protocol. `spoken` has the newest of each node that answers.
std::vector<std::string> obstacles_to(Protocol next, const Show& show,
                                      const std::map<std::string, Protocol>& spoken,
                                      const UpgradeOptions& options) {
  std::vector<std::string> obstacles;
  for (const Id id : show.node_order) {
    const std::string name = show.name_of(id);
    if (const Protocol* newest = lookup(spoken, name); newest != nullptr && *newest < next) {
      obstacles.push_back(name + " has yet to be restarted on the new release");
    } else if (newest == nullptr && !options.left_out.contains(name)) {
      obstacles.push_back(name + " does not answer");
    }
  }
  if (this_release().newest < next) obstacles.emplace_back("this machine lacks the new release");
  return obstacles;
}

void upgrade(const UpgradeOptions& options, const DeskClient& desk) {
  const Version version = version_at(desk).first;
  const Protocol in_use = protocol_of(version.file);
  if (const auto cause = this_release().why_unfit(in_use)) throw InputError(*cause);
  const ShowPtr show = read_show(version);
  for (const std::string& name : options.left_out) {
    if (lookup_named(show->nodes, name) == nullptr)
      throw InputError("--without: the show has no node " + name);
  }
  const json status = json::parse(desk.get("/v1/status?metric=release_info&metric=protocol_newest").body);
  std::map<std::string, Protocol> spoken;
  Protocol next = this_release().newest;
  for (const json& node : status["nodes"]) {
    if (const json metric = metric_of(node, "protocol_newest"); !metric.is_null())
      next = std::max(next, spoken[node["name"]] = metric["value"].get<Protocol>());
  }
  print_releases(status);
  if (next == in_use)
    return fmt::print("The show uses protocol {}, and there is no upgrade to finish.\n", in_use);

  fmt::print("The show uses protocol {}, so each node can still go back.\n", in_use);
  if (auto obstacles = obstacles_to(next, *show, spoken, options); !obstacles.empty()) {
    fmt::print("The upgrade cannot be finished, and nothing has changed:\n  {}\n",
               fmt::join(obstacles, "\n  "));
    throw CLI::RuntimeError(1);
  }
  if (!options.finishes)
    return fmt::print(
        "`framelock upgrade --finish` goes on to protocol {}, from which there is no way back.\n", next);
  ShowFile file = version.file;
  file.protocol = next;
  amend(desk, version, std::move(file));
  fmt::print("The show now uses protocol {}.\n", next);
}

}  // namespace

void print_releases(const json& status) {
  std::map<std::string, std::vector<std::string>> nodes;
  for (const json& node : status["nodes"]) {
    if (const json metric = metric_of(node, "release_info"); !metric.is_null())
      nodes[metric["labels"].value("release", "")].push_back(node["name"]);
  }
  for (const auto& [release, names] : nodes) {
    fmt::print("Release {} runs on {}.\n", release,
               nodes.size() == 1 ? "every node that answers" : fmt::to_string(fmt::join(names, ", ")));
  }
}

void add_upgrade(CLI::App& app) {
  const auto options = std::make_shared<UpgradeOptions>();
  auto* command = app.add_subcommand("upgrade", "Show each node's release, or finish an upgrade");
  command->add_flag("--finish", options->finishes,
                    "Go on to the new release's protocol. No node can then go back");
  command
      ->add_option("--without", options->left_out,
                   "A node that is switched off. It will start only on the new release")
      ->allow_extra_args(false);
  command->callback([options, desk = std::make_shared<DeskClient>(*command)] { upgrade(*options, *desk); });
}

}  // namespace framelock
