#include <fmt/core.h>

#include "show/draft.h"
#include "show/groups.h"

namespace framelock {
namespace {

/// What a camera takes from [video] and its venue, unless it says otherwise.
struct CameraDefaults {
  double mbps = 300;
  SyntheticSource synthetic;
};

double read_mbps(const Setting& mbps, Rate rate, const CameraDefaults& defaults) {
  const double value = mbps.number(0.01, 20'000, defaults.mbps);
  const double largest_bytes = value * 1e6 / 8 / rate.per_second() * (1 + defaults.synthetic.size_spread);
  if (largest_bytes > kMaxFrameBytes) {
    mbps.fail(fmt::format("{} Mbit/s makes frames of {:.1f} MiB, and the limit is {} MiB", value,
                          largest_bytes / (1 << 20), kMaxFrameBytes >> 20));
  }
  return value;
}

std::string first_name_of(const Setting& venue) { return venue["id"].name(venue["name"].name()); }

Camera read_camera(Draft& draft, const NamedEntry& entry, const Setting& venue_table, Id venue,
                   CameraDefaults defaults) {
  decltype(Camera::source) source = defaults.synthetic;
  if (entry.table["rtp"]) {
    const VideoFormat format = std::get<VideoFormat>(
        source.emplace<RtpSource>(read_rtp_source(draft, entry.table, venue_table)).picture.format);
    defaults.synthetic = {};
    if (format.encoding == Encoding::kRaw)
      defaults.mbps = format.raw_bytes() * 8e-6 * draft.show.rate.per_second();
  }
  const std::string first_name = entry.first_name(first_name_of(venue_table));
  return {.id = draft.claim(entry.name, first_name, entry.named_at),
          .name = entry.name,
          .venue = venue,
          .proxy = draft.claim(entry.name + "/proxy", first_name + "/proxy", entry.named_at),
          .mbps = read_mbps(entry.table["mbps"], draft.show.rate, defaults),
          .source = source,
          .watch = read_content_watch(entry.table["watch"],
                                      read_content_watch(venue_table["watch"], draft.watch))};
}

void add_flows(Show& show, const Camera& camera) {
  constexpr double kProxyMbps = 4;
  const auto* synthetic = std::get_if<SyntheticSource>(&camera.source);
  const auto* rtp = std::get_if<RtpSource>(&camera.source);
  // At half the rate, a picture takes two periods to come.
  const Duration longer = rtp != nullptr && rtp->picture.is_half_rate ? show.rate.period() : 0ns;
  const Duration intake = synthetic == nullptr || synthetic->scans
                              ? FrameTimeline::real_intake(show.rate, stated_latency(camera) + longer)
                              : 0ns;
  show.flows[camera.id] = {camera.id, camera.id, Essence::kPicture, camera.venue, camera.mbps, intake};
  show.flows[camera.proxy] = {camera.proxy, camera.id, Essence::kProxy, camera.venue, kProxyMbps, intake};
}

/// A venue or group with no `gateway` tables is its own one gateway.
void read_gateways(Draft& draft, const Setting& venue, const Setting& owner, Site& site) {
  const bool is_group = site.part_of != Id{};
  const Id place = is_group ? site.part_of : site.id;
  const auto tables = owner["gateway"].list();
  if (tables.size() > 2) {
    tables[2].fail(is_group ? "a group may have one gateway, or two as twins"
                            : "a venue may have one gateway, or two as twins; put more in a [[venue.group]]");
  }
  if (owner["gateways"]) {
    owner["gateways"].fail(fmt::format("give each gateway a [[venue.{}gateway]] table, with its address",
                                       is_group ? "group." : ""));
  }
  if (tables.empty()) site.gateways = {draft.add_node(site.id, site.name, Role::kVenue, place, owner).id};
  const std::string prefix = is_group ? owner["name"].name() + "-g" : "g";
  for (const Setting& table : tables) {
    const std::string part = "/" + table["name"].name(prefix + std::to_string(site.gateways.size() + 1));
    const std::string name = venue["name"].name() + part;
    const Id id = draft.claim(name, first_name_of(venue) + part, table["name"]);
    NodeConfig& node = draft.add_node(id, name, Role::kVenue, place, table);
    if (const Setting bind = table["rtp_bind"]) {
      node.rtp_bind = Address::parse_ip(bind.text());
      if (!node.rtp_bind) bind.fail("must be an IP address, with no port");
    }
    site.gateways.push_back(id);
  }
  for (const Id id : site.gateways) draft.show.nodes.at(id).venues = {site.id};
}

void read_groups(Draft& draft, const Setting& table, Site& venue) {
  const auto tables = table["group"].list();
  if (tables.size() > kMaxVenueGroups)
    tables[kMaxVenueGroups].fail(fmt::format("a venue may have at most {} groups", kMaxVenueGroups));
  for (const Setting& each : tables) {
    const std::string part = "/" + each["name"].name();
    const Id id = draft.claim(venue.name + part, first_name_of(table) + part, each["name"]);
    Site& group = draft.show.sites[id] = {.id = id, .name = venue.name + part, .part_of = venue.id};
    venue.groups.push_back(id);
    read_gateways(draft, table, each, group);
  }
}

/// Hands a camera or sound, with all its flows, to the group that its table names.
void put_in_group(Show& show, Site& venue, const NamedEntry& entry, Id source) {
  const Setting name = entry.table["group"];
  if (!name) return;
  const auto found = std::ranges::find(venue.groups, venue.name + "/" + name.name(),
                                       [&](Id group) { return show.sites.at(group).name; });
  if (found == venue.groups.end())
    name.fail(fmt::format(R"({} has no [[venue.group]] named "{}")", venue.name, name.name()));
  Site& group = show.sites.at(*found);
  std::vector<Id> flows{source};
  if (const Camera* camera = lookup(show.cameras, source)) {
    flows.push_back(camera->proxy);
    if (camera->sound != Id{}) flows.push_back(camera->sound);
    if (camera->data) flows.push_back(camera->data->flow);
  }
  for (const Id flow : flows) {
    show.flows.at(flow).site = group.id;
    if (std::erase(venue.cameras, flow) > 0) group.cameras.push_back(flow);
    if (std::erase(venue.sounds, flow) > 0) group.sounds.push_back(flow);
  }
}

void check_call(const Show& show, const NamedEntry& entry, const Camera& camera) {
  const auto* source = std::get_if<RtpSource>(&camera.source);
  if (source != nullptr && source->srt && group_of(show, camera.id).gateways.size() > 1) {
    entry.table["srt"].fail(
        "twin gateways cannot share a call, so give this camera a venue with one gateway, or such a group");
  }
}

void read_venue(Draft& draft, const Setting& table, CameraDefaults defaults) {
  Show& show = draft.show;
  const std::string name = table["name"].name();
  const Id id = draft.claim(name, first_name_of(table), table["name"]);
  Site& site = show.sites[id] = {.id = id, .name = name};
  show.venue_order.push_back(id);
  draft.add_label(name, table);
  read_gateways(draft, table, table, site);
  read_groups(draft, table, site);
  read_receivers(draft, table, first_name_of(table), site);

  defaults.mbps = read_mbps(table["mbps"], show.rate, defaults);
  for (const NamedEntry& entry :
       read_entries(name, table["cameras"], table["camera"], "cam", kMaxVenueCameras)) {
    Camera camera = read_camera(draft, entry, table, id, defaults);
    draft.add_label(entry.name, entry.table);
    add_flows(show, camera);
    read_camera_sound(draft, entry.table, table, entry.first_name(first_name_of(table)), camera);
    site.cameras.push_back(camera.id);
    show.camera_order.push_back(camera.id);
    const Camera& added = show.cameras.emplace(site.cameras.back(), std::move(camera)).first->second;
    put_in_group(show, site, entry, added.id);
    check_call(show, entry, added);
  }
  read_venue_sounds(draft, table, first_name_of(table), site);
  for (const NamedEntry& entry : read_entries(name, table.left_out(), table["sound"], "", kMaxVenueSounds))
    put_in_group(show, site, entry, id_of(entry.first_name(first_name_of(table))));
  if (std::ssize(show.cameras) > kMaxCameras) {
    table["cameras"].fail(fmt::format("a show may have at most {} cameras", kMaxCameras));
  }
}

}  // namespace

void read_venues(Draft& draft, const Setting& file) {
  const Setting video = file["video"];
  draft.sound_channels = video["sound_channels"].count(0, kMaxChannels, 0);
  draft.watch = read_content_watch(video["watch"], {});
  CameraDefaults defaults;
  defaults.synthetic.size_spread = video["size_spread"].number(0, 1, 0);
  defaults.synthetic.scans = video["scan"].flag(false);
  defaults.synthetic.seed = static_cast<std::uint64_t>(video["seed"].integer(0, INT64_MAX, 1));
  defaults.mbps = read_mbps(video["mbps"], draft.show.rate, defaults);

  const auto tables = file["venue"].list();
  if (tables.empty()) file["venue"].fail("a show needs at least one [[venue]]");
  if (tables.size() > kMaxVenues)
    tables[kMaxVenues].fail(fmt::format("a show may have at most {} venues", kMaxVenues));
  for (const Setting& table : tables) read_venue(draft, table, defaults);
  check_test_tones(draft);
}

void read_venue_hubs(Draft& draft, const Setting& file) {
  for (const Setting& table : file["venue"].list()) {
    if (!table["hub"]) continue;
    if (table["receiver"])
      table["receiver"].fail("this venue stands in a hub, so make it a [[hub.receiver]]");
    for (const Id group : with_groups(draft.show, {draft.venue(table["name"]).id})) {
      for (const Id gateway : draft.show.sites.at(group).gateways)
        draft.show.nodes.at(gateway).site = draft.hub(table["hub"]).id;
    }
  }
}

}  // namespace framelock
