#include "drill/file/drill_file.h"

#include <fmt/core.h>

#include <numeric>
#include <set>

#include "drill/file/readers.h"
#include "show/groups.h"

namespace framelock::drill {
namespace {

constexpr int kMaxRouters = 200;
constexpr int kMaxCores = 1024;
constexpr int kMaxOperators = 5000;
constexpr double kMaxTroublePerMinute = 600;
constexpr std::size_t kMaxSites = 500;
constexpr int kMaxReceiverSets = 16;
constexpr auto kMaxInteger = std::numeric_limits<std::int64_t>::max();

SiteSpec read_site_spec(const Setting& table, const Drill& drill) {
  SiteSpec site{.name = table["name"].name(),
                .clock_offset = table["clock_offset_ms"].milliseconds(-24h, 24h, 0ms),
                .clock_drift_ppm = table["clock_drift_ppm"].number(-1e5, 1e5, 0),
                .host_clock = table["clock"].choice<bool>({{"probes", false}, {"host", true}}, false),
                .workers = table["workers"].count(1, kMaxWorkers, 0)};
  site.receivers = table["receivers"].count(1, 2, 1);
  site.receiver_sets = table["receiver_sets"].count(1, kMaxReceiverSets, 1);
  site.receiver_workers = table["receiver_workers"].count(1, kMaxWorkers, 0);
  if (find_named(drill.venues, site.name) != nullptr || find_named(drill.hubs, site.name) != nullptr) {
    table["name"].fail(fmt::format("there is already a site called \"{}\"", site.name));
  }
  if (drill.venues.size() + drill.hubs.size() >= kMaxSites)
    table.fail(fmt::format("is past the limit of {} sites", kMaxSites));
  return site;
}

/// `--mbps` changes them in proportion to the rate in [video].
std::vector<double> read_rates(const Setting& setting, const SiteSpec& venue, double scale) {
  std::vector<double> rates;
  for (const Setting& item : setting.list())
    rates.push_back(std::clamp(scale * item.number(kMinMbps, kMaxMbps), kMinMbps, kMaxMbps));
  if (setting && (rates.empty() || std::ssize(rates) > venue.cameras))
    setting.fail(
        fmt::format("must be one rate, or a list of up to {}, for its cameras in turn", venue.cameras));
  return rates;
}

/// `--mbps` changes these in proportion too, or else sound would be most of a show that is scaled down.
int read_mix_channels(const Setting& setting, double scale) {
  const int channels = setting.count(0, kMaxChannels, 0);
  return channels == 0 ? 0
                       : static_cast<int>(std::clamp<long>(std::lround(scale * channels), 1, kMaxChannels));
}

void read_sites(const Setting& file, Drill& drill) {
  const double scale = drill.mbps / file["video"]["mbps"].number(kMinMbps, kMaxMbps, Drill().mbps);
  for (const Setting& table : file["venue"].list()) {
    drill.venues.push_back(read_site_spec(table, drill));
    drill.venues.back().cameras = table["cameras"].count(1, kMaxVenueCameras, 24);
    drill.venues.back().free_cameras = table["free_cameras"].count(0, drill.venues.back().cameras, 0);
    drill.venues.back().gateways = table["gateways"].count(1, 2, 1);
    drill.venues.back().groups = table["groups"].count(1, kMaxVenueGroups, 1);
    drill.venues.back().mbps = read_rates(table["mbps"], drill.venues.back(), scale);
    drill.venues.back().mix_channels = read_mix_channels(table["mix_channels"], scale);
    if (drill.venues.back().mix_channels > 0 && drill.sound_channels > 0)
      table["mix_channels"].fail("cannot go with `sound_channels`, which gives each camera its own sound");
  }
  for (const Setting& table : file["hub"].list()) {
    drill.hubs.push_back(read_site_spec(table, drill));
    drill.hubs.back().routers = table["routers"].count(0, kMaxRouters, 3);
    drill.hubs.back().continent = table["continent"].text("");
  }
}

std::string read_name_of(const Setting& setting, const std::vector<SiteSpec>& sites, std::string_view kind) {
  std::string name = setting.text();
  if (find_named(sites, name) == nullptr)
    setting.fail(fmt::format("there is no {} called \"{}\"", kind, name));
  return name;
}

void read_venue_hubs(const Setting& file, Drill& drill) {
  for (const Setting& table : file["venue"].list()) {
    if (const Setting hub = table["hub"])
      find_named(drill.venues, table["name"].text())->hub = read_name_of(hub, drill.hubs, "hub");
  }
}

/// The show file that the drill writes is what finds loops, and delays that are too short.
void read_cascades(const Setting& file, Drill& drill) {
  std::set<std::string> outputs;
  for (const ProductionSpec& spec : drill.productions) {
    for (int number = 1; number <= spec.outputs && spec.layers == 1; ++number)
      outputs.insert(numbered(spec.name, "out", number));
  }
  for (const Setting& table : file["production"].list()) {
    for (const Setting& name : table["cascade"].list()) {
      if (!outputs.contains(name.text()))
        name.fail(R"(must name an output of one layer, such as "world/out1")");
      find_named(drill.productions, table["name"].text())->cascade.push_back(name.text());
    }
  }
}

std::vector<std::string> read_names_of(const Setting& setting, const std::vector<SiteSpec>& sites,
                                       std::string_view kind) {
  std::vector<std::string> names;
  for (const Setting& item : setting.list()) {
    if (std::ranges::count(names, item.text()) == 0) names.push_back(read_name_of(item, sites, kind));
  }
  if (setting && names.empty()) setting.fail(fmt::format("must name a {} at least", kind));
  return names;
}

void read_survive(const Setting& table, const Drill& drill, ProductionSpec& spec) {
  const auto hubs = std::ranges::count_if(drill.hubs, [](const SiteSpec& hub) { return hub.routers > 0; });
  const int at_home = find_named(drill.hubs, spec.hub)->routers;
  spec.survive_hub = table["survive"].choice<bool>({{"hub", true}, {"router", false}}, hubs >= 3);
  if (spec.survive_hub && (hubs < 3 || at_home == 0)) {
    table["survive"].fail(
        R"("hub" needs routers in the home hub and in two others; in one hub, say "router")");
  }
  if (!spec.survive_hub && at_home < 3) {
    table["survive"].fail(fmt::format(R"("router" needs 3 routers in {}, which has {})", spec.hub, at_home));
  }
}

std::vector<std::string> read_router_names(const Setting& setting, const Drill& drill) {
  std::vector<std::string> routers = read_nodes(setting, drill);
  for (const std::string& node : routers) {
    const std::string hub = owner_of(node);
    if (find_named(drill.hubs, hub) == nullptr || std::ranges::count(drill.nodes_named(hub), node) == 0)
      setting.fail(node + " is no router");
  }
  return routers;
}

void read_routers(const Setting& setting, const Drill& drill, ProductionSpec& spec) {
  if (!setting) return;
  spec.routers = read_router_names(setting, drill);
  std::set<std::string> hubs;
  for (const std::string& node : spec.routers) hubs.insert(owner_of(node));
  if (spec.routers.size() != 3 || hubs.size() != (spec.survive_hub ? 3 : 1))
    setting.fail(R"(must name three routers: in three hubs to survive a "hub", and else in one)");
}

void read_fallback(const Setting& table, const Drill& drill, ProductionSpec& spec) {
  std::set<std::string> unused{"black", "bars"};
  for (const std::string& venue : spec.venues) {
    for (int camera = 1; camera <= find_named(drill.venues, venue)->cameras; ++camera)
      unused.insert(numbered(venue, "cam", camera));
  }
  for (const Setting& name : table["fallback"].list()) {
    if (unused.erase(name.text()) == 0 || spec.fallback.size() == kMaxFallbacks)
      name.fail(fmt::format(R"(must be up to {} different ones of "black", "bars" and {}'s cameras)",
                            kMaxFallbacks, spec.name));
    spec.fallback.push_back(name.text());
  }
  spec.fallback_after =
      table["fallback_after_ms"].milliseconds(kLeastFallbackAfter, kMaxFallbackAfter, spec.fallback_after);
}

ProductionSpec read_production(const Setting& table, const Drill& drill) {
  ProductionSpec spec{.name = table["name"].name()};
  if (find_named(drill.productions, spec.name) != nullptr) {
    table["name"].fail(fmt::format("there is already a production called \"{}\"", spec.name));
  }
  spec.hub = table["hub"] ? read_name_of(table["hub"], drill.hubs, "hub") : drill.hubs.front().name;
  spec.outputs = table["outputs"].count(1, kMaxProductionOutputs, spec.outputs);
  spec.layers = table["layers"].count(1, kMaxLayers, spec.layers);
  spec.followers = table["followers"].count(0, spec.outputs - 1, 0);
  spec.delay = table["delay_ms"].milliseconds(1ms, kMaxDelay, spec.delay);
  if (const Setting slack = table["slack_ms"]) spec.slack = slack.milliseconds(0ms, kMaxSlack);
  read_survive(table, drill, spec);
  read_routers(table["routers"], drill, spec);
  if (table["carriers"]) spec.carriers = read_router_names(table["carriers"], drill);
  if (table["carriers"] && spec.carriers.size() < 2) table["carriers"].fail("must name two routers or more");
  spec.deliver = read_names_of(table["deliver"], drill.hubs, "hub");
  if (spec.deliver.empty()) spec.deliver = {spec.hub};
  spec.venues = read_names_of(table["venues"], drill.venues, "venue");
  if (spec.venues.empty()) {
    for (const SiteSpec& venue : drill.venues) spec.venues.push_back(venue.name);
  }
  spec.mix_channels = find_named(drill.venues, spec.venues.front())->mix_channels;
  for (const std::string& venue : spec.venues) {
    if (find_named(drill.venues, venue)->mix_channels != spec.mix_channels)
      table["venues"].fail(fmt::format("{} and {} need the same `mix_channels`", spec.venues.front(), venue));
  }
  spec.carry_all = table["carry"].choice<bool>({{"needed", false}, {"all", true}}, false);
  read_fallback(table, drill, spec);
  return spec;
}

void read_returns(const Setting& table, Drill& drill) {
  std::set<std::string> unused;
  for (const ProductionSpec& production : drill.productions) {
    for (int number = 1; number <= production.outputs; ++number)
      unused.insert(numbered(production.name, "out", number));
  }
  for (const Setting& name : table["returns"].list()) {
    if (unused.erase(name.text()) == 0)
      name.fail(R"(must be different outputs of the drill, such as "world/out1")");
    find_named(drill.venues, table["name"].text())->returns.push_back(name.text());
  }
}

HostSpec read_host(const Setting& table, const Drill& drill) {
  HostSpec host{table["name"].name(), read_nodes(table["nodes"], drill),
                table["cores"].count(1, kMaxCores, 0)};
  if (find_named(drill.hubs, host.name) != nullptr || !drill.nodes_named(host.name).empty())
    table["name"].fail(fmt::format("there is already a site or host called \"{}\"", host.name));
  for (const std::string& node : host.nodes) {
    if (const HostSpec* other = drill.host_of(node))
      table["nodes"].fail(fmt::format("{} is already on {}", node, other->name));
  }
  return host;
}

Recurrence read_recurrence(const Setting& per_minute, const Setting& size, const Recurrence& usual) {
  const auto [shortest, longest] = read_range(size, 1ms, kMaxLinkDelay, {usual.shortest, usual.longest});
  return {per_minute.number(0, kMaxTroublePerMinute, usual.per_minute), shortest, longest};
}

NetworkSpec read_network(const Setting& table) {
  NetworkSpec spec;
  spec.paths = table["paths"].count(1, kMaxPaths, spec.paths);
  if (table["protection"]) {
    spec.protection = table["protection"].choice<std::optional<Protection>>(
        {{"default", std::nullopt}, {"duplicate", Protection::kDuplicate}, {"coded", Protection::kCoded}});
  }
  spec.delay = read_range(table["delay_ms"], 0ms, kMaxLinkDelay, spec.delay);
  spec.jitter = table["jitter_ms"].milliseconds(0ms, kMaxLinkDelay, spec.jitter);
  spec.loss = table["loss"].number(0, 1, spec.loss);
  spec.loss_burst = table["loss_burst"].number(1, kMaxLossBurst, spec.loss_burst);
  spec.mtu = table["mtu"].count(kMinMtu, kMaxMtu, spec.mtu);
  spec.gso = table["gso"].flag(spec.gso);
  spec.trouble = {read_recurrence(table["spikes_per_minute"], table["spike_ms"], spec.trouble.spikes),
                  read_recurrence(table["outages_per_minute"], table["outage_ms"], spec.trouble.outages),
                  table["shared_trouble"].number(0, 1, spec.trouble.shared_share)};
  return spec;
}

LinkSpec read_link(const Setting& table, const Drill& drill) {
  LinkSpec spec{.links = read_between(table, drill)};
  if (const auto delay = table["delay_ms"]) spec.delay = read_range(delay, 0ms, kMaxLinkDelay);
  if (const auto delay = table["return_delay_ms"]) spec.return_delay = read_range(delay, 0ms, kMaxLinkDelay);
  if (const auto capacity = table["capacity_mbps"]) spec.capacity_mbps = capacity.number(0.01, 1e7);
  spec.is_backup = table["backup"].flag(false);
  if (const auto jitter = table["jitter_ms"]) spec.jitter = jitter.milliseconds(0ms, kMaxLinkDelay);
  if (const auto loss = table["loss"]) spec.loss = loss.number(0, 1);
  if (const auto burst = table["loss_burst"]) spec.loss_burst = burst.number(1, kMaxLossBurst);
  if (const auto mtu = table["mtu"]) spec.mtu = mtu.count(kMinMtu, kMaxMtu);
  return spec;
}

void leave_out_site(Drill& drill, const std::string& name) {
  for (auto* sites : {&drill.venues, &drill.hubs})
    std::erase_if(*sites, [&](const SiteSpec& site) { return site.name == name; });
  for (ProductionSpec& production : drill.productions) std::erase(production.venues, name);
  for (HostSpec& host : drill.hosts)
    std::erase_if(host.nodes, [&](const std::string& node) { return owner_of(node) == name; });
}

/// Events after the end are left out, and so is all that they would add.
void leave_out_what_is_too_late(Drill& drill) {
  for (; !drill.events.empty() && drill.events.back().at >= drill.duration; drill.events.pop_back()) {
    const Event& event = drill.events.back();
    if (adds_site(event.kind)) leave_out_site(drill, event.site);
    if (event.kind == EventKind::kAddProduction)
      std::erase_if(drill.productions,
                    [&](const ProductionSpec& spec) { return spec.name == event.production; });
  }
}

void read_video(const Setting& video, const Overrides& overrides, Drill& drill) {
  drill.rate = video["fps"].rate(drill.rate);
  drill.mbps = overrides.mbps.value_or(video["mbps"].number(kMinMbps, kMaxMbps, drill.mbps));
  drill.size_spread = video["size_spread"].number(0, 1, drill.size_spread);
  drill.scans = video["scan"].flag(false);
  drill.sound_channels = video["sound_channels"].count(0, kMaxChannels, drill.sound_channels);
}

/// Those of [expect] that a rehearsal lacks.
void read_limits(const Setting& table, Expect& expect) {
  if (const Setting ratio = table["max_bytes_ratio"]) expect.max_bytes_ratio = ratio.number(0, 1e6);
  if (const Setting cores = table["max_cores"]) expect.max_cores = cores.number(0, 1e6);
  for (int paths = 1; paths <= kMaxPaths; ++paths) {
    if (const Setting ratio = table["max_bytes_ratio_by_paths"][std::to_string(paths)])
      expect.max_bytes_ratio_by_paths[paths] = ratio.number(0, 1e6);
  }
  for (std::size_t reach = 0; reach < kCutReachNames.size(); ++reach) {
    if (const Setting limit = table["max_cut_ms_by_reach"][kCutReachNames[reach]])
      expect.max_cut_by_reach[reach] = limit.milliseconds(0ms, kMaxDuration);
  }
}

}  // namespace

void read_heading(const Setting& file, const Overrides& overrides, Drill& drill) {
  drill.name = file["name"].text(drill.name);
  drill.seed = overrides.seed.value_or(file["seed"].integer(0, kMaxInteger, 1));
  drill.duration = file["duration_s"].seconds(100ms, kMaxDuration, drill.duration);
  if (overrides.duration_s) drill.duration = from_seconds(*overrides.duration_s);
}

OperatorsSpec read_operators(const Setting& table, Duration duration) {
  OperatorsSpec spec;
  spec.count = table["count"].count(0, kMaxOperators, spec.count);
  spec.per_minute = table["per_minute"].number(0, kMaxSwitches, spec.per_minute);
  if (spec.per_minute * to_seconds(duration) / 60 > kMaxSwitches) {
    table["per_minute"].fail(
        fmt::format("makes more than the limit of {} switches in a drill", kMaxSwitches));
  }
  spec.zipf = table["zipf"].number(0, 10, spec.zipf);
  spec.preview_share = table["preview_share"].number(0, 1, spec.preview_share);
  spec.remote_share = table["remote_share"].number(0, 1, spec.remote_share);
  spec.exact_share = table["exact_share"].number(0, 1, spec.exact_share);
  spec.exact_ahead = read_range(table["exact_ahead_ms"], -24h, 24h, spec.exact_ahead);
  spec.patience = table["patience_ms"].milliseconds(0ms, 24h, spec.patience);
  spec.salvo_share = table["salvo_share"].number(0, 1, spec.salvo_share);
  return spec;
}

Expect read_expect(const Setting& table) {
  const Expect usual;
  return {.max_repeats = table["max_repeats"].integer(0, kMaxInteger, usual.max_repeats),
          .min_acked_share = table["min_acked_share"].number(0, 1, usual.min_acked_share),
          .max_cut = table["max_cut_ms"].milliseconds(0ms, 1000 * kMaxDuration, usual.max_cut)};
}

Range<Duration> read_range(const Setting& setting, Duration least, Duration most, Range<Duration> fallback) {
  if (!setting) return fallback;
  const auto ends = setting.list();
  if (ends.empty() || ends.size() > 2) setting.fail("must be a number, or a range such as [20, 80]");
  const Range<Duration> range{ends.front().milliseconds(least, most), ends.back().milliseconds(least, most)};
  if (range.low > range.high) setting.fail("must give the lower end first");
  return range;
}

std::string read_site(const Setting& setting, const Drill& drill) {
  std::string name = setting.text();
  if (name == kAnySite || find_named(drill.hubs, name) != nullptr) return name;
  read_name_of(setting, drill.venues, "venue or hub");
  if (const std::string place = drill.place_of(name); place != name)
    setting.fail(fmt::format("{} stands in {}, and has no links of its own", name, place));
  return name;
}

std::vector<std::string> read_nodes(const Setting& setting, const Drill& drill) {
  std::vector<std::string> nodes;
  for (const Setting& item : setting.list()) {
    const auto named = item.text() == "*" ? drill.all_nodes() : drill.nodes_named(item.text());
    if (named.empty())
      item.fail(fmt::format("there is no node, venue or hub with routers called \"{}\"", item.text()));
    std::ranges::copy_if(named, std::back_inserter(nodes),
                         [&](const std::string& node) { return std::ranges::count(nodes, node) == 0; });
  }
  if (nodes.empty()) setting.fail(R"(must name a node, a venue or a hub, such as "london/r1")");
  return nodes;
}

std::vector<int> read_paths(const Setting& table, const Drill& drill) {
  const Setting setting = table["paths"];
  std::vector<int> paths(setting ? 0 : drill.network.paths);
  std::iota(paths.begin(), paths.end(), 1);
  for (const Setting& item : setting.list()) paths.push_back(item.count(1, drill.network.paths));
  if (paths.empty()) setting.fail("must name a path at least");
  return paths;
}

Links read_between(const Setting& table, const Drill& drill) {
  const Setting between = table["between"];
  const auto ends = between.list();
  if (ends.size() != 2) between.fail(R"(must name two sites, such as ["v1", "london"])");
  Links links{read_site(ends[0], drill), read_site(ends[1], drill), read_paths(table, drill)};
  if (links.first == links.second && links.first != kAnySite) between.fail("must name two different sites");
  return links;
}

Drill parse_drill(std::string_view text, const std::filesystem::path& origin, const Overrides& overrides) {
  const Setting file = Setting::parse(text, origin);
  Drill drill{.name = origin.stem().string()};
  read_heading(file, overrides, drill);
  read_video(file["video"], overrides, drill);
  read_sites(file, drill);
  if (drill.venues.empty()) file["venue"].fail("is missing: a drill needs a [[venue]]");
  if (drill.hubs.empty()) file["hub"].fail("is missing: a drill needs a [[hub]]");
  read_venue_hubs(file, drill);
  for (const Setting& table : file["production"].list()) {
    drill.productions.push_back(read_production(table, drill));
    if (overrides.delay_ms) drill.productions.back().delay = from_ms(*overrides.delay_ms);
  }
  if (drill.productions.empty()) file["production"].fail("is missing: a drill needs a [[production]]");
  read_cascades(file, drill);
  for (const Setting& table : file["venue"].list()) read_returns(table, drill);
  for (const Setting& table : file["host"].list()) drill.hosts.push_back(read_host(table, drill));
  drill.network = read_network(file["network"]);
  for (const Setting& table : file["link"].list()) drill.links.push_back(read_link(table, drill));
  drill.operators = read_operators(file["operators"], drill.duration);
  for (const std::string& hub : read_names_of(file["operators"]["hubs"], drill.hubs, "hub"))
    drill.operators.desks.push_back(id_of(hub + "/desk"));
  drill.events = read_events(file, drill);
  leave_out_what_is_too_late(drill);
  if (drill.productions.empty()) file["production"].fail("one must be in the show from the start");
  drill.expect = read_expect(file["expect"]);
  read_limits(file["expect"], drill.expect);
  file.reject_unknown_keys();
  return drill;
}

}  // namespace framelock::drill
