#include <fmt/core.h>

#include <set>

#include "drill/file/drill_file.h"
#include "drill/file/event_names.h"
#include "drill/file/readers.h"

namespace framelock::drill {
namespace {

constexpr std::size_t kMaxEvents = 10'000;

/// Reads events in order of time, since one may name what an earlier one added.
class EventReader {
 public:
  EventReader(const Drill& drill, const std::vector<Setting>& tables) : drill_(drill) {
    for (const Setting& table : tables) {
      for (const std::string key : {"venue", "hub", "production"}) {
        if (table["do"].text() == "add_" + key) to_come_.emplace(key == "production", table[key].text());
      }
    }
    for (const SiteSpec& venue : drill.venues) {
      for (int count = 0; count < venue.cameras; ++count) add(venue.name, "cam");
    }
    for (const ProductionSpec& production : drill.productions) {
      for (int count = 0; count < production.outputs; ++count) add(production.name, "out");
    }
  }

  void read(const Setting& table, Duration at, std::vector<Event>& events) {
    now_ = at;
    Event event{.kind = table["do"].choice<EventKind>(kEventNames), .at = at};
    for (const Setting& item : table["excuses"].list()) event.excuses.push_back(read_excuse(item));
    event.recover = table["recover_s"].seconds(0s, kMaxDuration, event.recover);
    event.gently = table["do"].text() == "restart";
    if (event.kind == EventKind::kMove) event.disk = read_disk(table, Disk::kEmpty);
    if (event.gently || event.kind == EventKind::kMove) return read_in_turn(table, event, events);

    if (is_change(event.kind)) {
      read_change(table, event);
    } else {
      if (const auto lasts = table["for_s"]) event.lasts = lasts.seconds(0s, 1000 * kMaxDuration);
      event.kind <= EventKind::kLimit ? read_network_fault(table, event) : read_other(table, event);
    }
    events.push_back(std::move(event));
  }

 private:
  /// Whether it is a production, and its name. Otherwise it is a site.
  using Whole = std::pair<bool, std::string>;

  void read_place(const Setting& table, Event& event) const {
    const Setting site = table["site"];
    const Setting node = table["node"];
    if (std::ranges::count(std::array{!site, !table["between"], !node}, false) != 1)
      table.fail("must have either `site` or `between` or `node`");
    event.one_way = table["one_way"].flag(false);
    event.inbound = table["inbound"].flag(false);
    if (event.inbound && (!node || event.one_way))
      table["inbound"].fail("needs `node`, and cannot go with `one_way`");
    if (node) {
      event.nodes = read_present_nodes(node);
      if (table["paths"]) event.links.paths = read_paths(table, drill_);
    } else {
      event.links = site ? Links{.first = read_site(site, drill_), .paths = read_paths(table, drill_)}
                         : read_between(table, drill_);
    }
  }

  void read_network_fault(const Setting& table, Event& event) const {
    read_place(table, event);
    switch (event.kind) {
      case EventKind::kJitter:
      case EventKind::kDelay:
        event.amount = table["extra_ms"].milliseconds(0ms, kMaxLinkDelay);
        break;
      case EventKind::kLoss:
        event.share = table["loss"].number(
            0, 1,
            table["loss_burst"] || table["bit_errors"] ? std::optional(drill_.network.loss) : std::nullopt);
        event.bit_errors = table["bit_errors"].number(0, 1, 0);
        event.loss_burst = table["loss_burst"].number(1, kMaxLossBurst, drill_.network.loss_burst);
        break;
      case EventKind::kDuplicate:
      case EventKind::kCorrupt:
        event.share = table["share"].number(0, 1);
        break;
      case EventKind::kLimit:
        event.mbps = table["mbps"].number(0.001, 1e7);
        event.amount = table["queue_ms"].milliseconds(0ms, kMaxLinkDelay, 100ms);
        event.burst_bytes = table["burst_bytes"].number(0, 1e9, 0);
        event.one_way |= static_cast<bool>(table["site"]);
        break;
      default:
        break;
    }
  }

  void read_other(const Setting& table, Event& event) {
    if (event.kind < EventKind::kCameraOff) event.nodes = read_present_nodes(table["node"]);
    switch (event.kind) {
      case EventKind::kKill:
        event.disk = read_disk(table, Disk::kKept);
        break;
      case EventKind::kSlowDisk:
        event.amount = table["extra_ms"].milliseconds(0ms, 1h);
        break;
      case EventKind::kSlowThreads:
        event.amount = from_ms(table["extra_us"].number(0, 10'000) / 1000);
        break;
      case EventKind::kClockStep:
        event.amount = table["ms"].milliseconds(-24h, 24h);
        break;
      case EventKind::kReplay:
      case EventKind::kForge:
        event.share = table["share"].number(0, 1);
        event.amount = table["extra_ms"].milliseconds(0ms, kMaxLinkDelay, 0ms);
        break;
      case EventKind::kTwin:
        if (event.nodes.size() != 1 || !is_router(event.nodes.front()))
          table["node"].fail("must name one router");
        event.disk = read_disk(table, Disk::kEmpty);
        break;
      case EventKind::kCameraOff:
        for (const Setting& item : table["camera"].list()) event.cameras.push_back(read_part(item, "cam"));
        for (const std::string& camera : event.cameras) require_started(table["camera"], owner_of(camera));
        if (event.cameras.empty()) table["camera"].fail(R"(must name a camera, such as "v1/cam1")");
        break;
      case EventKind::kBurst:
        event.switches = table["switches"].count(0, kMaxSwitches - switches_);
        switches_ += event.switches;
        break;
      default:
        break;
    }
  }

  void read_change(const Setting& table, Event& event) {
    event.lasts = 0s;
    if (event.kind == EventKind::kAddCamera) {
      event.cameras = {add(read_whole(table, "venue", drill_.venues), "cam")};
    } else if (event.kind == EventKind::kRemoveCamera) {
      event.cameras = {remove(table["camera"], "cam")};
    } else if (event.kind == EventKind::kRemoveOutput) {
      event.output = remove(table["output"], "out");
      for (const ProductionSpec& spec : drill_.productions) {
        if (std::ranges::count(spec.cascade, event.output) > 0)
          table["output"].fail(fmt::format("must stay, since it is in the cascade of {}", spec.name));
      }
    } else if (event.kind == EventKind::kAddVenue || event.kind == EventKind::kRemoveVenue) {
      event.site = read_whole(table, "venue", drill_.venues);
    } else if (event.kind == EventKind::kAddHub || event.kind == EventKind::kRemoveHub) {
      event.site = read_whole(table, "hub", drill_.hubs);
    } else {
      read_production_change(table, event);
    }
  }

  void read_production_change(const Setting& table, Event& event) {
    event.production = read_whole(table, "production", drill_.productions);
    if (event.kind == EventKind::kAddOutput) {
      event.output = add(event.production, "out");
    } else if (event.kind == EventKind::kMoveProduction) {
      event.routers = read_present_nodes(table["routers"]);
      if (event.routers.size() != 3 || !std::ranges::all_of(event.routers, is_router))
        table["routers"].fail("must name three routers, or a hub that has three");
    } else if (event.kind == EventKind::kSetDelay) {
      if (!delayed_.insert(event.production).second)
        table["production"].fail("may have its delay set only once in a drill");
      event.amount = table["delay_ms"].milliseconds(1ms, kMaxDelay);
    }
  }

  /// The name of a venue, hub or production that is in the show, or that this event adds or removes.
  std::string read_whole(const Setting& table, const std::string& key, const auto& specs) {
    const Whole whole(key == "production", table[key].text());
    if (find_named(specs, whole.second) == nullptr) table[key].fail("must name a " + key);
    if (table["do"].text() == "add_" + key && to_come_.erase(whole) == 0)
      table[key].fail("may be added only once in a drill");
    if (table["do"].text() == "add_" + key && !whole.first) started_by_[whole.second] = now_ + kTimeToStart;
    require_present(table[key], whole);
    if (table["do"].text() == "remove_" + key) gone_.insert(whole);
    return whole.second;
  }

  void require_present(const Setting& place, const Whole& whole) const {
    if (to_come_.contains(whole) || gone_.contains(whole))
      place.fail(fmt::format("{} is not in the show at that time", whole.second));
  }

  void require_started(const Setting& place, const std::string& site) const {
    if (const Duration* started = lookup(started_by_, site); started != nullptr && now_ < *started)
      place.fail(fmt::format("{} has until {} s to start", site, to_seconds(*started)));
  }

  std::vector<std::string> read_present_nodes(const Setting& setting) const {
    std::vector<std::string> nodes = read_nodes(setting, drill_);
    for (const std::string& node : nodes) {
      require_present(setting, {false, owner_of(node)});
      require_started(setting, owner_of(node));
    }
    return nodes;
  }

  void read_in_turn(const Setting& table, Event event, std::vector<Event>& events) const {
    const Duration every = table["every_s"].seconds(0s, kMaxDuration, 4s);
    event.lasts = table["for_s"].seconds(0s, kMaxDuration, 0s);
    for (const std::string& node : read_present_nodes(table["node"])) {
      if (event.kind == EventKind::kMove && node.ends_with("/desk"))
        table["node"].fail("cannot be a desk, whose operators would not follow it");
      event.nodes = {node};
      events.push_back(event);
      event.at += every;
    }
  }

  static Disk read_disk(const Setting& table, Disk fallback) {
    return table["disk"].choice<Disk>(
        {{"kept", Disk::kKept}, {"empty", Disk::kEmpty}, {"old", Disk::kOld}, {"corrupt", Disk::kCorrupt}},
        fallback);
  }

  static bool is_receiver(const std::string& node) { return node.find("/receiver") != std::string::npos; }
  static bool is_router(const std::string& node) {
    return node.find("/r") != std::string::npos && !is_receiver(node);
  }

  std::string read_excuse(const Setting& item) const {
    std::string name = item.text();
    const bool known = find_named(drill_.venues, name) != nullptr ||
                       find_named(drill_.productions, name) != nullptr || is_part(name, "cam") ||
                       (is_receiver(name) && !drill_.nodes_named(name).empty());
    if (!known)
      item.fail(fmt::format("there is no venue, camera, production or receiver called \"{}\"", name));
    return name;
  }

  bool is_part(const std::string& name, std::string_view stem) const {
    return parts_.contains(name) && name.substr(name.find('/') + 1).starts_with(stem);
  }

  std::string read_part(const Setting& item, std::string_view stem) const {
    std::string name = item.text();
    if (!is_part(name, stem)) {
      item.fail(fmt::format("there is no {} called \"{}\" at that time", stem == "cam" ? "camera" : "output",
                            name));
    }
    require_present(item, {stem == "out", owner_of(name)});
    return name;
  }

  std::string add(const std::string& owner, std::string_view stem) {
    return *parts_.insert(numbered(owner, stem, ++added_[owner + '/' + std::string(stem)])).first;
  }

  std::string remove(const Setting& item, std::string_view stem) {
    std::string name = read_part(item, stem);
    if (name.ends_with(numbered("", stem, 1)))
      item.fail("must not be the first of its kind, which always stays");
    parts_.erase(name);
    return name;
  }

  const Drill& drill_;
  std::set<std::string> parts_;  ///< The cameras and outputs that exist.
  std::map<std::string, int> added_;
  std::set<std::string> delayed_;
  std::set<Whole> to_come_;
  std::set<Whole> gone_;
  std::map<std::string, Duration> started_by_;  ///< For each site that has been added.
  Duration now_{};
  int switches_ = 0;
};

}  // namespace

std::vector<Event> read_events(const Setting& file, const Drill& drill) {
  std::multimap<Duration, Setting> tables;
  for (const Setting& table : file["event"].list())
    tables.emplace(table["at_s"].seconds(0s, kMaxDuration), table);
  std::vector<Event> events = draw_faults(file["random_faults"], drill);
  EventReader reader(drill, file["event"].list());
  for (const auto& [at, table] : tables) {
    reader.read(table, at, events);
    if (events.size() > kMaxEvents) table.fail(fmt::format("is past the limit of {} events", kMaxEvents));
  }
  std::ranges::move(draw_stops(file["random_stops"], drill, events), std::back_inserter(events));
  std::ranges::stable_sort(events, {}, &Event::at);
  return events;
}

}  // namespace framelock::drill
