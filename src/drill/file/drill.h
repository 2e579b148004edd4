// A drill file, checked, with every default worked out. docs/drills.md describes each key.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "impairment/network_plan.h"
#include "show/show.h"

namespace framelock::drill {

template <class T>
struct Range {
  T low{};
  T high{};
};

/// A venue, which has cameras, or a hub, which has routers.
struct SiteSpec {
  std::string name;
  std::string hub;  ///< In which a venue stands, if any.
  int cameras = 0;
  int free_cameras = 0;  ///< The first so many run on clocks of their own. Only in the simulator.
  int gateways = 0;
  int routers = 0;
  int receivers = 0;  ///< If anything is delivered there.
  Duration clock_offset{};
  double clock_drift_ppm = 0;
  bool host_clock = false;           ///< Its nodes are told to follow their host's clock.
  int workers = 0;                   ///< Of each gateway or router. Zero for the product's choice.
  int receiver_workers = 0;          ///< Likewise.
  std::vector<std::string> returns;  ///< The outputs that come back to a venue.
  std::vector<double> mbps;          ///< Of its first cameras, if it has its own. The rest have the last.
  int mix_channels = 0;
  std::string continent;  ///< Of a hub.
};

/// A computer that several nodes share.
struct HostSpec {
  std::string name;
  std::vector<std::string> nodes;  ///< Full names.
  int cores = 0;                   ///< Zero for as many as they want.
};

struct ProductionSpec {
  std::string name;
  std::string hub;
  int outputs = 10;
  int layers = 1;
  int followers = 0;  ///< So many of the last outputs follow the first.
  Duration delay = 200ms;
  std::optional<Duration> slack;  ///< Empty for the show file's default.
  bool survive_hub = true;
  std::vector<std::string> routers;  ///< Empty for the product's choice.
  std::vector<std::string> deliver;
  std::vector<std::string> venues;
  std::vector<std::string> cascade;  ///< Outputs of other productions.
  bool carry_all = false;
  std::vector<std::string> fallback;  ///< Cameras, "black" or "bars".
  Duration fallback_after = Fallback{}.after;
  int mix_channels = 0;  ///< As at all its venues.
};

struct NetworkSpec {
  int paths = 4;
  std::optional<Protection> protection;  ///< Not set for the product's default.
  Range<Duration> delay{20ms, 80ms};
  Duration jitter = 5ms;
  double loss = 0.005;
  double loss_burst = 4;
  int mtu = 1500;
  bool gso = true;
  TroubleSettings trouble;
};

inline constexpr std::string_view kAnySite = "*";

/// Some of the paths between some pairs of sites.
struct Links {
  std::string first;
  std::string second{kAnySite};
  std::vector<int> paths;  ///< Counted from 1.
};

struct LinkSpec {
  Links links;
  std::optional<Range<Duration>> delay;
  std::optional<Range<Duration>> return_delay;
  std::optional<double> capacity_mbps;  ///< What the show file states. Only a `limit` enforces one.
  std::optional<Duration> jitter;
  std::optional<double> loss;
  std::optional<double> loss_burst;
  std::optional<int> mtu;
};

struct OperatorsSpec {
  int count = 60;
  std::vector<Id> desks;  ///< Over which they are spread. Empty for all.
  double per_minute = 400;
  double zipf = 1.1;
  double preview_share = 0;
  double remote_share = 0.2;
  double exact_share = 0.1;
  Range<Duration> exact_ahead{-100ms, 1000ms};
  Duration patience = 15s;
  double salvo_share = 0.05;
};

enum class EventKind : std::uint8_t {
  // On the network.
  kJitter,
  kDelay,
  kLoss,
  kCut,
  kDuplicate,
  kCorrupt,
  kLimit,
  // On nodes.
  kKill,
  kPause,
  kIsolate,
  kSlowDisk,
  kSlowThreads,
  kClockStep,
  kFullDisk,
  kReplay,
  kForge,
  kTwin,
  // On the show file.
  kMove,
  kAddCamera,
  kRemoveCamera,
  kAddOutput,
  kRemoveOutput,
  kAddVenue,
  kRemoveVenue,
  kAddHub,
  kRemoveHub,
  kAddProduction,
  kRemoveProduction,
  kMoveProduction,
  kSetDelay,
  // Others.
  kCameraOff,
  kBurst,
};

/// Whether it only edits the show.
inline bool is_change(EventKind kind) {
  return kind >= EventKind::kAddCamera && kind <= EventKind::kSetDelay;
}
inline bool adds_site(EventKind kind) { return kind == EventKind::kAddVenue || kind == EventKind::kAddHub; }

enum class Disk : std::uint8_t { kKept, kEmpty, kOld, kCorrupt };

/// When the disk that a router gets back as "old" is copied.
inline constexpr Duration kOldDiskAt = 5s;

/// Each kind uses only the fields that its keys fill.
struct Event {
  EventKind kind = EventKind::kCut;
  Duration at{};
  std::optional<Duration> lasts;  ///< Not set if it is never undone.
  std::vector<std::string> excuses;
  Duration recover = 1s;

  Links links;  ///< With `nodes`, only the paths count, and none means all of them and the LAN.
  bool one_way = false;
  bool inbound = false;
  std::vector<std::string> nodes;  ///< Full names: a hub has become its routers.
  std::vector<std::string> cameras;
  std::string output;
  std::string production;
  std::string site;                  ///< That comes or goes.
  std::vector<std::string> routers;  ///< To which a production moves.

  Duration amount{};  ///< `extra_ms`, `extra_us`, `queue_ms`, `delay_ms` or `ms`.
  double share = 0;   ///< `share` or `loss`.
  double loss_burst = 1;
  double mbps = 0;
  double burst_bytes = 0;
  double bit_errors = 0;
  Disk disk = Disk::kKept;
  bool gently = false;  ///< A kill by SIGTERM, as for an upgrade.
  int switches = 0;
  bool is_routine = false;  ///< One of so many that it is not announced.
};

/// How far apart a switch's operator and its production's routers are. Only a warm switch counts as local.
enum CutReach : std::uint8_t { kLocalCut, kCutInContinent, kCutAcrossContinents };
inline constexpr std::array<std::string_view, 3> kCutReachNames{"local", "continent", "across"};

struct Expect {
  std::int64_t max_repeats = 0;
  double min_acked_share = 0.99;
  Duration max_cut = 500ms;
  std::optional<double> max_bytes_ratio;  ///< Of what venues send to what was needed.
  std::optional<double> max_cores;        ///< Of all nodes together.
  std::array<std::optional<Duration>, kCutReachNames.size()> max_cut_by_reach;
  std::map<int, double> max_bytes_ratio_by_paths;  ///< For the venues that have so many paths.
};

struct Drill {
  std::string name = "drill";
  std::uint64_t seed = 1;
  Duration duration = 60s;
  Rate rate;
  double mbps = 300;
  double size_spread = 0;
  bool scans = false;
  int sound_channels = 0;
  std::vector<SiteSpec> venues;
  std::vector<SiteSpec> hubs;
  std::vector<ProductionSpec> productions;
  std::vector<HostSpec> hosts;
  NetworkSpec network;
  std::vector<LinkSpec> links;
  OperatorsSpec operators;
  std::vector<Event> events;  ///< In order of `at`.
  Expect expect;

  /// The node must be of this drill's show.
  const SiteSpec& site_of(const NodeConfig& node) const;
  /// Null if the node has a computer to itself.
  const HostSpec* host_of(std::string_view node) const;
  /// A hub holds every frame for its longest delay, so the last that one production is judged by may stay
  /// this long after it was due.
  Duration longest_overstay() const;
  /// The name of the site in which a node stands.
  std::string place_of(std::string_view node) const;
  /// Every node of a site, in the order of the show file's machines.
  std::vector<std::string> nodes_at(const SiteSpec& site) const;
  std::vector<std::string> all_nodes() const;
  /// None if nothing is delivered there.
  std::vector<std::string> receivers_at(const SiteSpec& site) const;
  /// A hub's routers, a venue's gateways, a host's nodes, or the node of that full name. Otherwise empty.
  std::vector<std::string> nodes_named(std::string_view wanted) const;
};

/// A site or production that is added on air has this long to start, and then is held to every promise.
inline constexpr Duration kTimeToStart = 5s;
/// The life of what is in the show from the first to the last.
inline constexpr Range<Duration> kAlways{-1000h, 1000h};

/// The part of a drill with those events for which it is promised.
Range<Duration> life_of_site(const std::vector<Event>& events, std::string_view name);
Range<Duration> life_of_production(const std::vector<Event>& events, std::string_view name);

/// "london" from "london/r3", or from "london".
inline std::string owner_of(std::string_view name) { return std::string(name.substr(0, name.find('/'))); }
/// "london/r3" from "london", "r" and 3.
std::string numbered(std::string_view owner, std::string_view stem, int number);

/// The site or production of that name, or null.
template <class Specs>
auto* find_named(Specs& specs, std::string_view name) {
  const auto found = std::ranges::find_if(specs, [&](const auto& spec) { return spec.name == name; });
  return found == specs.end() ? nullptr : &*found;
}

}  // namespace framelock::drill
