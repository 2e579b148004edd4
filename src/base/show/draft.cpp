#include "show/draft.h"

#include <fmt/core.h>

#include <algorithm>

namespace framelock {
namespace {

/// The name and table of each thing that a table describes: one, `count` of them, or one for each name in a
/// list.
std::vector<std::pair<Setting, Setting>> like_things(const Setting& table, int most) {
  const Setting count = table["count"];
  const Setting name = table["name"];
  if (!count && !name.is_list()) return {{name, table}};
  if (count && name.is_list()) count.fail("is not needed, since `name` is a list");
  const std::vector<Setting> names = name.list();
  if (!count && names.empty()) name.fail("must have at least one name");
  const int things = count ? count.count(1, most) : static_cast<int>(names.size());
  std::vector<std::pair<Setting, Setting>> like;
  like.reserve(things);
  for (int turn = 0; turn < things; ++turn)
    like.emplace_back((count ? name : names[turn]).counted(turn), table.counted(turn));
  if (count && things > 1 && like[0].first.name() == like[1].first.name())
    name.fail(R"(needs a counter, as in "cam{1}", since the table has a `count`)");
  return like;
}

}  // namespace

std::vector<NamedEntry> read_entries(const std::string& owner, const Setting& listed, const Setting& tables,
                                     std::string_view prefix, int most) {
  std::vector<NamedEntry> entries;
  const auto add = [&](const std::string& name, const Setting& place, const Setting& table) {
    if (std::ssize(entries) == most) place.fail(fmt::format("{} is past its limit of {}", owner, most));
    entries.push_back({name, place, table});
  };
  const Setting no_table = tables.left_out();
  if (listed.is_list()) {
    for (const Setting& item : listed.list()) add(owner + "/" + item.name(), item, no_table);
  } else {
    const int count = listed.count(0, most, 0);
    for (int n = 1; n <= count; ++n) add(fmt::format("{}/{}{}", owner, prefix, n), listed, no_table);
  }
  for (const Setting& shared : tables.list()) {
    for (const auto& [named_at, table] : like_things(shared, most)) {
      const std::string name = owner + "/" + named_at.name();
      const auto entry = std::ranges::find(entries, name, &NamedEntry::name);
      if (entry != entries.end() && !entry->table) {
        entry->table = table;
      } else {
        add(name, named_at, table);
      }
    }
  }
  return entries;
}

std::string NamedEntry::first_name(const std::string& owners_first_name) const {
  return owners_first_name + "/" + table["id"].name(name.substr(name.find('/') + 1));
}

Id Draft::claim(const std::string& name, const std::string& first_name, const Setting& place) {
  if (const auto [other, fresh] = names_.try_emplace(name, place); !fresh)
    place.fail(fmt::format("\"{}\" is already named at {}", name, other->second.place()));
  const Id id = id_of(first_name);
  if (edge_key(id) == kRootKey || edge_key(id) == kRetiredKey || id == kReservedId)
    place.fail(fmt::format("\"{}\" has a reserved id; rename it", name));
  const auto [claim, fresh] = claims_.try_emplace(id, first_name, place);
  if (fresh) return id;
  const auto& [other, other_place] = claim->second;
  if (other == first_name) {
    place.fail(
        fmt::format(R"("{}" has the same id as what is named at {}; give the newer an `id` of its own)", name,
                    other_place.place()));
  }
  place.fail(fmt::format(R"("{}" and "{}" happen to hash to the same id; rename one)", first_name, other));
}

void Draft::add_label(const std::string& name, const Setting& table) {
  constexpr std::size_t kLongest = 12;
  std::vector<std::string> labels;
  for (const Setting& item : table["label"].list()) {
    const std::string& label = labels.emplace_back(item.text());
    if (label.find_first_not_of(' ') == std::string::npos || label.size() > kLongest ||
        !std::ranges::all_of(label, [](char letter) { return letter >= ' ' && letter <= '~'; }))
      item.fail(fmt::format("must be 1 to {} ASCII characters, since panels show no others", kLongest));
  }
  std::ranges::stable_sort(labels, std::greater(), &std::string::size);
  if (!labels.empty()) show.labels[name] = std::move(labels);
}

NodeConfig& Draft::add_node(Id id, const std::string& name, Role role, Id site, const Setting& table) {
  if (std::ssize(show.nodes) == kMaxNodes)
    table.fail(fmt::format("a show may have at most {} nodes", kMaxNodes));
  node_tables.emplace(id, table);
  NodeConfig& node = show.nodes[id] = {.id = id, .name = name, .role = role, .site = site};
  node.clock = table["clock"].choice<ClockSource>(
      {{"probes", ClockSource::kProbes}, {"host", ClockSource::kHost}}, ClockSource::kProbes);
  node.metrics = table["metrics"].address(Address{});
  constexpr int kMostCores = 1024;
  node.cores = table["cores"].count(1, kMostCores, 0);
  if (table["zone"]) node.zone = table["zone"].name();
  node.is_drained = pins.dealing.drained.contains(id);
  if (node.is_drained) dealing.drained.insert(id);
  show.node_order.push_back(id);
  return node;
}

const Site& Draft::hub(const Setting& name) const {
  const Site& site = named(show.sites, name, "hub");
  if (!site.gateways.empty()) name.fail(fmt::format("\"{}\" is a venue, not a hub", site.name));
  return site;
}

const Site& Draft::venue(const Setting& name) const {
  const Site& site = named(show.sites, name, "venue");
  if (site.gateways.empty()) name.fail(fmt::format("\"{}\" is a hub, not a venue", site.name));
  if (site.part_of != Id{}) {
    name.fail(fmt::format(R"("{}" is a group, not a venue; name {})", site.name, show.name_of(site.part_of)));
  }
  if (site.is_cascade)
    name.fail(fmt::format("\"{}\" is an output, not a venue; list it under `cascade`", site.name));
  return site;
}

}  // namespace framelock
