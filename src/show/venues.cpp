#include <fmt/core.h>

#include "show/draft.h"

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

/// A venue with no [[venue.gateway]] is its own one gateway.
void read_gateways(Draft& draft, const Setting& venue, Site& site) {
  const auto tables = venue["gateway"].list();
  if (tables.size() > 2) tables[2].fail("a venue may have one gateway, or two as twins");
  if (venue["gateways"])
    venue["gateways"].fail("give each gateway a [[venue.gateway]] table, with its address");
  if (tables.empty()) site.gateways = {draft.add_node(site.id, site.name, Role::kVenue, site.id, venue).id};
  for (const Setting& table : tables) {
    const std::string part = "/" + table["name"].name(fmt::format("g{}", site.gateways.size() + 1));
    const Id id = draft.claim(site.name + part, first_name_of(venue) + part, table["name"]);
    NodeConfig& node = draft.add_node(id, site.name + part, Role::kVenue, site.id, table);
    if (const Setting bind = table["rtp_bind"]) {
      node.rtp_bind = Address::parse_ip(bind.text());
      if (!node.rtp_bind) bind.fail("must be an IP address, with no port");
    }
    site.gateways.push_back(id);
  }
  for (const Id id : site.gateways) draft.show.nodes.at(id).venues = {site.id};
}

void read_venue(Draft& draft, const Setting& table, CameraDefaults defaults) {
  Show& show = draft.show;
  const std::string name = table["name"].name();
  const Id id = draft.claim(name, first_name_of(table), table["name"]);
  Site& site = show.sites[id] = {.id = id, .name = name};
  show.venue_order.push_back(id);
  draft.add_label(name, table);
  read_gateways(draft, table, site);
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
    show.cameras.emplace(site.cameras.back(), std::move(camera));
  }
  read_venue_sounds(draft, table, first_name_of(table), site);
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
    for (const Id gateway : draft.venue(table["name"]).gateways)
      draft.show.nodes.at(gateway).site = draft.hub(table["hub"]).id;
  }
}

}  // namespace framelock
