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
  explicit EventReader(const Drill& drill) : drill_(drill) {
    for (const SiteSpec& venue : drill.venues) {
      for (int count = 0; count < venue.cameras; ++count) add(venue.name, "cam");
    }
    for (const ProductionSpec& production : drill.productions) {
      for (int count = 0; count < production.outputs; ++count) add(production.name, "out");
    }
  }

  void read(const Setting& table, Duration at, std::vector<Event>& events) {
    Event event{.kind = table["do"].choice<EventKind>(kEventNames), .at = at};
    for (const Setting& item : table["excuses"].list()) event.excuses.push_back(read_excuse(item));
    event.recover = table["recover_s"].seconds(0s, kMaxDuration, event.recover);
    if (table["do"].text() == "restart") return read_restarts(table, event, events);

    if (event.kind >= EventKind::kAddCamera && event.kind <= EventKind::kSetDelay) {
      read_change(table, event);
    } else {
      if (const auto lasts = table["for_s"]) event.lasts = lasts.seconds(0s, 1000 * kMaxDuration);
      event.kind <= EventKind::kLimit ? read_network_fault(table, event) : read_other(table, event);
    }
    events.push_back(std::move(event));
  }

 private:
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
      event.nodes = read_nodes(node, drill_);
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
            0, 1, table["loss_burst"] ? std::optional(drill_.network.loss) : std::nullopt);
        event.loss_burst = table["loss_burst"].number(1, kMaxLossBurst, drill_.network.loss_burst);
        break;
      case EventKind::kDuplicate:
      case EventKind::kCorrupt:
        event.share = table["share"].number(0, 1);
        break;
      case EventKind::kLimit:
        event.mbps = table["mbps"].number(0.001, 1e7);
        event.amount = table["queue_ms"].milliseconds(0ms, kMaxLinkDelay, 100ms);
        event.one_way |= static_cast<bool>(table["site"]);
        break;
      default:
        break;
    }
  }

  void read_other(const Setting& table, Event& event) {
    if (event.kind < EventKind::kCameraOff) event.nodes = read_nodes(table["node"], drill_);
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
      case EventKind::kMove:
        if (event.nodes.size() != 1 || !is_router(event.nodes.front()))
          table["node"].fail("must name one router");
        event.disk = read_disk(table, Disk::kEmpty);
        if (event.kind == EventKind::kMove) event.lasts = event.lasts.value_or(0s);
        break;
      case EventKind::kCameraOff:
        for (const Setting& item : table["camera"].list()) event.cameras.push_back(read_part(item, "cam"));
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
      const Setting venue = table["venue"];
      if (find_named(drill_.venues, venue.text()) == nullptr) venue.fail("must name a venue");
      event.cameras = {add(venue.text(), "cam")};
    } else if (event.kind == EventKind::kRemoveCamera) {
      event.cameras = {remove(table["camera"], "cam")};
    } else if (event.kind == EventKind::kRemoveOutput) {
      event.output = remove(table["output"], "out");
      for (const ProductionSpec& spec : drill_.productions) {
        if (std::ranges::count(spec.cascade, event.output) > 0)
          table["output"].fail(fmt::format("must stay, since it is in the cascade of {}", spec.name));
      }
    } else {
      const Setting production = table["production"];
      event.production = production.text();
      if (find_named(drill_.productions, event.production) == nullptr)
        production.fail("must name a production");
      if (event.kind == EventKind::kAddOutput) {
        event.output = add(event.production, "out");
        return;
      }
      if (!delayed_.insert(event.production).second)
        production.fail("may have its delay set only once in a drill");
      event.amount = table["delay_ms"].milliseconds(1ms, kMaxDelay);
    }
  }

  void read_restarts(const Setting& table, Event event, std::vector<Event>& events) const {
    const Duration every = table["every_s"].seconds(0s, kMaxDuration, 4s);
    event.lasts = table["for_s"].seconds(0s, kMaxDuration, 0s);
    event.gently = true;
    for (const std::string& node : read_nodes(table["node"], drill_)) {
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
  int switches_ = 0;
};

}  // namespace

std::vector<Event> read_events(const Setting& file, const Drill& drill) {
  std::multimap<Duration, Setting> tables;
  for (const Setting& table : file["event"].list())
    tables.emplace(table["at_s"].seconds(0s, kMaxDuration), table);
  std::vector<Event> events = draw_faults(file["random_faults"], drill);
  EventReader reader(drill);
  for (const auto& [at, table] : tables) {
    reader.read(table, at, events);
    if (events.size() > kMaxEvents) table.fail(fmt::format("is past the limit of {} events", kMaxEvents));
  }
  std::erase_if(events, [&](const Event& event) { return event.at >= drill.duration; });
  std::ranges::stable_sort(events, {}, &Event::at);
  return events;
}

}  // namespace framelock::drill
