#include "drill/rehearsal/rehearsal_file.h"

#include <fmt/core.h>

#include "drill/file/drill_file.h"
#include "drill/file/event_names.h"
#include "drill/file/readers.h"
#include "show/groups.h"

namespace framelock::drill {
namespace {

constexpr double kLastUnixSecond = 4e9;

/// Each name must be of something in one of these tables of the show.
template <class... Tables>
std::vector<std::string> read_names(const Setting& setting, std::string_view kind, const Tables&... tables) {
  std::vector<std::string> names;
  for (const Setting& item : setting.list()) {
    names.push_back(item.text());
    if (!(tables.contains(id_of(names.back())) || ...)) {
      item.fail(fmt::format("the show has no {} called \"{}\"", kind, names.back()));
    }
  }
  return names;
}

std::vector<std::string> read_nodes(const Setting& setting, const Show& show) {
  std::vector<std::string> nodes;
  for (std::string& name : read_names(setting, "node or hub", show.nodes, show.sites)) {
    if (show.nodes.contains(id_of(name))) {
      nodes.push_back(std::move(name));
      continue;
    }
    for (const Id id : with_groups(show, {id_of(name)})) {
      const Site& site = show.sites.at(id);
      for (const Id node : site.gateways.empty() ? site.routers : site.gateways)
        nodes.push_back(show.name_of(node));
    }
  }
  return nodes;
}

Event read_event(const Setting& table, const Show& show, std::optional<ShowTime> start) {
  Event event{.kind = table["do"].choice<EventKind>(kEventNames)};
  if (const Setting unix_time = table["unix_s"]; unix_time && event.kind != EventKind::kBurst) {
    const ShowTime at(from_seconds(unix_time.number(0, kLastUnixSecond)) + tai_ahead_of_utc());
    event.at = at - start.value_or(at);
  } else {
    event.at = table["at_s"].seconds(0s, kMaxDuration);
  }
  if (const Setting lasts = table["for_s"]) event.lasts = lasts.seconds(0s, kMaxDuration);
  event.excuses = read_names(table["excuses"], "venue, camera, production or receiver", show.nodes,
                             show.cameras, show.productions);
  event.recover = table["recover_s"].seconds(0s, kMaxDuration, event.recover);
  event.nodes = read_nodes(table["node"], show);
  event.cameras = read_names(table["camera"], "camera", show.cameras);
  if (event.kind == EventKind::kBurst) event.switches = table["switches"].count(0, kMaxSwitches);
  return event;
}

}  // namespace

Rehearsal parse_rehearsal(std::string_view text, const std::filesystem::path& origin, const Show& show,
                          std::optional<ShowTime> start) {
  const Setting file = Setting::parse(text, origin);
  Rehearsal rehearsal{{.name = origin.stem().string(), .rate = show.rate}};
  Drill& drill = rehearsal.drill;
  read_heading(file, {}, drill);
  drill.operators = read_operators(file["operators"], drill.duration);
  for (const Setting& desk : file["operators"]["desks"].list()) {
    const NodeConfig* node = lookup(show.nodes, id_of(desk.text()));
    if (node == nullptr || node->role != Role::kDesk)
      desk.fail(fmt::format("the show has no desk called \"{}\"", desk.text()));
    drill.operators.desks.push_back(node->id);
  }
  for (const Setting& table : file["event"].list()) drill.events.push_back(read_event(table, show, start));
  std::ranges::stable_sort(drill.events, {}, &Event::at);
  drill.expect = read_expect(file["expect"]);

  rehearsal.clock_tolerance = file["clock_tolerance_ms"].milliseconds(0ms, 1s, rehearsal.clock_tolerance);
  for (const Setting& table : file["clock"].list()) {
    const Duration ahead = table["ahead_ms"].milliseconds(-24h, 24h);
    if (!table["node"]) table["node"].fail("is missing; it must name the nodes whose clock this is");
    for (const std::string& node : read_nodes(table["node"], show))
      rehearsal.clocks_ahead[id_of(node)] = ahead;
  }
  file.reject_unknown_keys();
  return rehearsal;
}

}  // namespace framelock::drill
