#include "show/changes/difference.h"

#include <fmt/format.h>

#include <sstream>

#include "show/changes/team_losses.h"
#include "show/digest.h"
#include "show/roster.h"
#include "show/setting.h"

namespace framelock {
namespace {

using Lines = std::vector<std::string>;
/// What there is of one kind, by id.
using Names = std::map<Id, std::string>;

constexpr std::size_t kMostNames = 8;

std::string list_of(const std::set<std::string>& names) {
  const std::vector<std::string> first(
      names.begin(),
      std::next(names.begin(), static_cast<std::ptrdiff_t>(std::min(names.size(), kMostNames))));
  const std::string rest =
      names.size() > kMostNames ? fmt::format(" and {} more", names.size() - kMostNames) : "";
  return fmt::format("{}{}", fmt::join(first, ", "), rest);
}

template <class Thing>
Names names_of(const std::map<Id, Thing>& things, const auto& counts) {
  Names names;
  for (const auto& [id, thing] : things) {
    if (counts(thing)) names[id] = thing.name;
  }
  return names;
}

/// By what an engineer calls one. An output that is cascaded is also a site and a camera, and is named once.
std::vector<std::pair<std::string_view, Names>> things_of(const Show& show) {
  const auto all = [](const auto& /*thing*/) { return true; };
  const auto nodes = [&](Role role) {
    return names_of(show.nodes, [&](const NodeConfig& node) { return node.role == role; });
  };
  return {{"hub", names_of(show.sites, [](const Site& site) { return site.gateways.empty(); })},
          {"venue", names_of(show.sites,
                             [](const Site& site) {
                               return !site.gateways.empty() && !site.is_cascade && site.part_of == Id{};
                             })},
          {"group", names_of(show.sites, [](const Site& site) { return site.part_of != Id{}; })},
          {"gateway", nodes(Role::kVenue)},
          {"router", nodes(Role::kRouter)},
          {"receiver", nodes(Role::kReceiver)},
          {"desk", nodes(Role::kDesk)},
          {"camera",
           names_of(show.cameras, [&](const Camera& camera) { return !show.outputs.contains(camera.id); })},
          {"sound", names_of(show.sounds, [](const Sound& sound) { return sound.camera == Id{}; })},
          {"shuffle", names_of(show.shuffles, all)},
          {"still", names_of(show.stills, all)},
          {"production", names_of(show.productions, all)},
          {"output", names_of(show.outputs, all)}};
}

void compare_things(std::string_view kind, const Names& from, const Names& to, Lines& lines) {
  const auto only_in = [&](std::string_view verb, const Names& one, const Names& other) {
    std::set<std::string> names;
    for (const auto& [id, name] : one) {
      if (!other.contains(id)) names.insert(name);
    }
    if (!names.empty())
      lines.push_back(fmt::format("{} {}{} {}", verb, kind, names.size() > 1 ? "s" : "", list_of(names)));
  };
  only_in("adds", to, from);
  only_in("removes", from, to);
  for (const auto& [id, name] : to) {
    if (const std::string* was = lookup(from, id); was != nullptr && *was != name)
      lines.push_back(fmt::format("renames {} {} to {}", kind, *was, name));
  }
}

void compare_routers(std::string_view what, const Show& from, const std::array<Id, 3>& was, const Show& to,
                     const std::array<Id, 3>& now, Lines& lines) {
  // A router that stays keeps its seat, wherever it now stands in the list.
  const auto is_new = [&](Id router) { return std::ranges::count(was, router) == 0; };
  const Id* newcomer = now.begin();
  for (const Id router : was) {
    if (std::ranges::count(now, router) > 0) continue;
    newcomer = std::find_if(newcomer, now.end(), is_new);
    if (newcomer == now.end()) return;
    lines.push_back(
        fmt::format("moves {} from {} to {}", what, from.name_of(router), to.name_of(*newcomer++)));
  }
}

void compare_outputs(const Show& from, const Show& to, const Production& production, Lines& lines) {
  const Production& was = from.productions.at(production.id);
  // Where the voters carry, the outputs that go with a seat need no line.
  const bool go_with_seats = production.carriers.empty() && was.routers != production.routers;
  std::map<std::pair<std::string, std::string>, std::set<std::string>> moved;
  for (const Id id : production.outputs) {
    const Output* const before = lookup(from.outputs, id);
    if (before == nullptr) continue;
    const Output& output = to.outputs.at(id);
    for (const Id replica : output.replicas) {
      if (!go_with_seats && std::ranges::count(before->replicas, replica) == 0)
        moved[{"makes", to.name_of(replica)}].insert(output.name);
    }
    for (const Delivery& delivery : output.deliveries) {
      if (before->delivery_to(delivery.receiver) == nullptr)
        moved[{"hands on", to.name_of(delivery.receiver)}].insert(output.name);
    }
  }
  for (const auto& [how, outputs] : moved)
    lines.push_back(fmt::format("now {} {} at {}", how.first, list_of(outputs), how.second));
}

/// A router that comes or goes has been named already.
void compare_timekeepers(const Show& from, const Show& to, Lines& lines) {
  std::set<std::string> names;
  bool has_changed = false;
  for (const auto& [id, node] : to.nodes) {
    if (node.timekeeper) names.insert(node.name);
    has_changed |= from.nodes.contains(id) && from.nodes.at(id).timekeeper != node.timekeeper;
  }
  if (has_changed) lines.push_back("makes the timekeepers " + list_of(names));
}

/// For two files that have the same settings.
void compare_orders(const Show& from, const Show& to, Lines& lines) {
  if (digest_of(from) == digest_of(to)) return;
  lines.emplace_back("changes the order in which things are listed");
  std::set<std::string> names;
  for (const auto& [id, output] : to.outputs) {
    if (from.outputs.at(id).initial != output.initial) names.insert(output.name);
  }
  if (!names.empty()) lines.push_back("changes the initial cameras of " + list_of(names));
}

/// A whole venue, hub or production that comes or goes has been named already.
void compare_settings(const FlatSettings& from, const FlatSettings& to, Lines& lines) {
  const auto is_named_already = [](const std::vector<std::string>& key, const FlatSettings& other) {
    const std::string& table = key.front();
    const auto next = other.lower_bound({table});
    return (table.starts_with("venue ") || table.starts_with("hub ") || table.starts_with("production ")) &&
           (next == other.end() || next->first.front() != table);
  };
  for (const auto& [key, value] : to) {
    const std::string* was = lookup(from, key);
    if (was == nullptr && !is_named_already(key, from))
      lines.push_back(fmt::format("sets {} = {}", fmt::join(key, ": "), value));
    if (was != nullptr && *was != value)
      lines.push_back(fmt::format("changes {} from {} to {}", fmt::join(key, ": "), *was, value));
  }
  for (const auto& [key, value] : from) {
    if (!to.contains(key) && !is_named_already(key, to))
      lines.push_back(fmt::format("takes out {} = {}", fmt::join(key, ": "), value));
  }
}

/// Every one is named, since none is in the text.
void compare_teams(const ShowFile& from, const ShowFile& to, Lines& lines) {
  for (const auto& [name, listed] : ended_with_their_teams(from, to)) {
    lines.push_back(
        fmt::format("ends {}, which is {}, with its team {}", name, state_name(listed.state), listed.team));
  }
  // Only a forced file can break one.
  if (to.approval.is_forced) std::ranges::move(broken_bookings(from, to), std::back_inserter(lines));
}

std::map<std::string, std::string> addresses_in(const std::string& hosts) {
  std::map<std::string, std::string> addresses;
  std::istringstream lines(hosts);
  for (std::string ip, name; lines >> ip >> name;) addresses[name] = ip;
  return addresses;
}

}  // namespace

Lines describe_difference(const ShowFile& from_file, const Show& from, const ShowFile& to_file,
                          const Show& to) {
  Lines lines;
  const auto before = things_of(from);
  const auto after = things_of(to);
  for (std::size_t kind = 0; kind < after.size(); ++kind)
    compare_things(after[kind].first, before[kind].second, after[kind].second, lines);
  compare_teams(from_file, to_file, lines);

  for (const Id id : to.production_order) {
    const Production* const was = lookup(from.productions, id);
    if (was == nullptr) continue;
    const Production& production = to.productions.at(id);
    if (was->hub != production.hub && to_file.pins.hubs.contains(id))
      lines.push_back(fmt::format("moves the home of {} from {} to {}", was->name, from.name_of(was->hub),
                                  to.name_of(production.hub)));
    compare_routers(was->name, from, was->routers, to, production.routers, lines);
    if (to_file.pins.dealing != from_file.pins.dealing) compare_outputs(from, to, production, lines);
  }
  compare_routers("the catalogue", from, from.catalogue, to, to.catalogue, lines);
  compare_timekeepers(from, to, lines);
  for (const Id id : to.node_order) {
    const NodeConfig& node = to.nodes.at(id);
    if (const NodeConfig* was = lookup(from.nodes, id); was != nullptr && was->workers != node.workers)
      lines.push_back(fmt::format("takes {} from {} workers to {}", node.name, was->workers, node.workers));
    if (const NodeConfig* was = lookup(from.nodes, id); was != nullptr && was->is_drained != node.is_drained)
      lines.push_back((node.is_drained ? "drains " : "brings back ") + node.name);
  }
  for (const auto& [id, still] : to.stills) {
    if (from.stills.contains(id) && from.stills.at(id).bytes != still.bytes)
      lines.push_back("changes the picture of " + still.name);
  }
  const auto old_addresses = addresses_in(from_file.hosts);
  for (const auto& [host, ip] : addresses_in(to_file.hosts)) {
    if (const std::string* was = lookup(old_addresses, host); was != nullptr && *was != ip)
      lines.push_back(fmt::format("finds {} at {}, and no longer at {}", host, ip, *was));
  }
  compare_settings(flatten_settings(from_file.text), flatten_settings(to_file.text), lines);
  if (lines.empty()) compare_orders(from, to, lines);
  return lines;
}

}  // namespace framelock
