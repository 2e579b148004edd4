// A show file, checked, with every default worked out.
#pragma once

#include <algorithm>
#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "show/api_config.h"
#include "show/fallback.h"
#include "show/hand_off.h"
#include "show/levels.h"
#include "show/nmos_config.h"
#include "show/rtp.h"
#include "show/shuffle.h"
#include "show/sound.h"
#include "show/timeline.h"
#include "show/turnover.h"
#include "time/rate.h"
#include "wire/address.h"
#include "wire/id.h"
#include "wire/keys.h"
#include "wire/port.h"

namespace framelock {

inline constexpr std::size_t kMaxFrameBytes = 16 << 20;
inline constexpr std::size_t kMaxLayers = 4;
inline constexpr std::size_t kMaxLevels = kMaxLayers + kMaxSoundLevels;
inline constexpr int kMinMtu = 576;
inline constexpr int kMaxMtu = 9216;
inline constexpr int kMaxWorkers = 16;
inline constexpr Duration kMaxDelay = 2s;
inline constexpr Duration kMaxSlack = 500ms;
/// One way between two sites, where the file gives none.
inline constexpr Duration kGuessedDelay = 80ms;
inline constexpr int kMaxCameras = 20'000;
inline constexpr int kMaxVenueCameras = 1000;
inline constexpr int kMaxOutputs = 4000;
inline constexpr int kMaxProductionOutputs = 500;
inline constexpr int kMaxVenues = 500;
inline constexpr int kMaxHubs = 64;
inline constexpr int kMaxNodes = 2000;
inline constexpr int kMaxTimekeepers = 5;

/// Drawn at random with a show's key. Its bundles, links and stores carry it.
enum class ShowId : std::uint64_t {};

enum class Role : std::uint8_t { kVenue, kRouter, kReceiver, kDesk };
enum class ClockSource : std::uint8_t { kProbes, kHost };
enum class Protection : std::uint8_t { kDuplicate, kCoded };

/// "venue", "router", "receiver" or "desk".
std::string_view role_name(Role role);

/// A node's end of one path. Control uses the port itself, and worker w the port w + 1 above it.
struct Endpoint {
  Address address;        ///< Where others send. Not set for a venue behind NAT, which dials out.
  Address bind;           ///< Set, except perhaps on a venue's own network, where it has no peer.
  std::string interface;  ///< Empty for any.
  int dscp = 0;
};

/// What a flow is made of.
enum class Essence : std::uint8_t { kPicture, kProxy, kSound, kData };

/// One essence of one source, frame by frame. It is all that the media plane knows of a source.
struct Flow {
  Id id{};
  Id source{};
  Essence essence = Essence::kPicture;
  Id site{};  ///< Whose gateways send it.
  double mbps = 0;
  Duration intake{};         ///< From a frame's capture until its gateway has all of it.
  bool is_cascaded = false;  ///< It is an output's (show/cascade.h).
};

/// An output goes to its receivers as several flows, so that no level waits for another. Its picture layers
/// are one flow, which has the output's own id.
struct OutputFlow {
  Id output{};
  Essence essence = Essence::kPicture;
  std::size_t level = 0;  ///< Of sound: its place in Output::sound.
};

struct NodeConfig {
  Id id{};
  std::string name;  ///< "v1", "v1/g2", "london/r1", "london/receiver" or "london/desk".
  Role role = Role::kVenue;
  Id site{};  ///< Where it stands.
  /// Whose sources it sends. A gateway has one, and a receiver one for each cascade that it sends on.
  std::vector<Id> venues;
  std::vector<Endpoint> paths;  ///< Indexed by Path, so the first is the site's own network.
  int workers = 1;              ///< Media threads.
  ClockSource clock = ClockSource::kProbes;
  bool timekeeper = false;
  Address metrics;                  ///< Where it serves /metrics and /health, if set.
  std::filesystem::path store;      ///< A router's or a desk's directory.
  std::optional<Address> rtp_bind;  ///< A gateway's own address, for cameras whose `rtp` is a wildcard.
  ApiConfig api;                    ///< A desk's. A gateway has only its tally.
  Id twin{};  ///< The receiver that sends the other leg of this one's outputs (ST 2022-7).
  bool is_second_twin = false;
  NmosConfig nmos;      ///< A gateway's or a receiver's.
  int spare_ports = 0;  ///< On each path, above its workers'.

  /// The UDP ports that it has in a row on each path.
  int port_run() const { return 1 + workers + spare_ports; }
  bool has_twin() const { return twin != Id{}; }
  /// Whether others can reach it on that path only where they have heard it from, as through NAT.
  bool dials_out(Path path) const { return path != kLan && !paths[path].address.is_set(); }
  /// This node and its twin, if it has one, in the order of their legs.
  std::vector<Id> with_twin() const;
  KeyId key() const { return role == Role::kRouter ? kRootKey : edge_key(id); }
  bool is_router_or_desk() const { return role == Role::kRouter || role == Role::kDesk; }
  /// A gateway's.
  Id venue() const { return venues.at(0); }
  bool sends(const Flow& flow) const { return std::ranges::count(venues, flow.site) > 0; }
};

struct Site {
  Id id{};
  std::string name;
  std::vector<Id> routers;   ///< Empty at a venue.
  std::vector<Id> cameras;   ///< Empty at a hub.
  std::vector<Id> gateways;  ///< The nodes that send its cameras: one, or two twins.
  std::vector<Id> receivers;
  std::vector<Id> desks;
  std::vector<Id> sounds;   ///< Its cameras', and then those that stand alone.
  bool is_cascade = false;  ///< Its one camera is an output, and its gateways are receivers (show/cascade.h).
};

/// A test signal whose frames carry their camera, number, capture time and a checksum.
struct SyntheticSource {
  double size_spread = 0;
  std::uint64_t seed = 0;
  bool scans = false;  ///< It delivers each frame over a period, as a real camera does.
};

/// An output of the show, which has this camera's id (show/cascade.h).
struct OutputSource {
  std::optional<VideoFormat> format;
};

struct Camera {
  Id id{};
  std::string name;  ///< "v1/cam1".
  Id venue{};
  Id proxy{};  ///< The stream of its small pictures. A cascade has none of its own.
  double mbps = 0;
  std::variant<SyntheticSource, RtpSource, OutputSource> source;
  Id sound{};  ///< None if it has no sound.
  std::optional<CameraData> data;
  ContentWatch watch;
};

/// One receiver's taking of one output.
struct Delivery {
  Id receiver{};
  Duration window{};           ///< From leaving the router to being handed on.
  std::vector<RtpOutput> rtp;  ///< In the same order at a twin.
  bool is_window_set = false;  ///< Otherwise it follows the replicas.
};

struct Output {
  Id id{};
  std::string name;  ///< "world/out1".
  Id production{};
  std::vector<Id> initial;  ///< A camera for each layer, shown until the first switch.
  std::array<Id, 2> replicas{};
  std::vector<Delivery> deliveries;
  std::optional<VideoFormat> format;
  std::vector<SoundLevel> sound;
  std::optional<DataLevel> data;
  Fallback fallback;
  std::string first_name;  ///< `name` as it was before any rename.
  bool is_on_air = false;  ///< Viewers see it, so what it shows has tally.
  std::vector<HandOff> hand_offs;
  std::vector<RecorderConfig> recorders;
  Id leader{};                 ///< The output with whose picture its own is cut, if any.
  std::vector<Id> followers;   ///< Those that it leads.
  bool is_iso = false;         ///< It is there to record one camera, so it cannot be cut.
  std::uint32_t removals = 0;  ///< How many earlier outputs of its production have had its id.

  /// Its picture, its sound levels and then its data, as in Show::output_flows.
  std::vector<Id> flows() const;
  /// Null if that receiver does not take it.
  const Delivery* delivery_to(Id receiver) const;
};

/// A new delay, from a named frame on.
struct DelayChange {
  FrameNumber frame = 0;
  Duration delay{};
};

/// Cuts that the show file has named, to be taken together.
struct Salvo {
  std::string name;  ///< "world/Half time".
  Changes changes;
};

struct Production {
  Id id{};
  std::string name;
  Id hub{};
  /// Those that have the seats, by place, as far as the node knows (show/seats.h). In a file that has only
  /// been read, they are the wanted ones.
  std::array<Id, 3> routers{};
  std::vector<Id> outputs;
  std::vector<Id> venues;  ///< Whose cameras it may use.
  /// Cameras that are always warm, which saves a round trip to the venue in each cut to one. None by default,
  /// since each crosses the internet all the time. Carry those that are cut to unseen (journal/cold-cuts.md).
  std::vector<Id> carried;
  Duration delay{};
  std::optional<DelayChange> delay_change;
  /// Cuts are decided this much earlier, so that frames can leave early, even just after a take. It is off by
  /// default, since leases give the same slack at all other times with no slower cut. Set it where one repeat
  /// is worse than a later cut (journal/leases.md).
  Duration slack{};
  /// If its routers share a hub, receivers there may play frames that are not committed.
  bool leases = false;
  std::vector<Salvo> salvos;
  std::array<Id, 3> wanted = routers;  ///< The file's routers. The seats move to these.
  /// Routers that may take the seat of a dead one, the best first.
  std::vector<Id> spares;
  bool are_spares_named = false;  ///< Otherwise each stands in only within its own hub.
  /// Counts the files that have added productions, up to its own. One that is added again is another.
  std::uint64_t added = 1;
  std::uint8_t turn = 0;  ///< 0 or 1: which of its first output's replicas stands by, if they are as near.

  /// A change glides in at a tenth of a period for each frame, so that frames stay in order.
  Duration delay_at(Rate rate, FrameNumber frame) const;
  /// Once any change has run its course.
  Duration final_delay() const { return delay_change ? delay_change->delay : delay; }
  Duration longest_delay() const { return std::max(delay, final_delay()); }
  FrameTimeline timeline(Rate rate, FrameNumber frame) const { return {rate, frame, delay_at(rate, frame)}; }
  ShowTime due(Rate rate, FrameNumber frame) const { return timeline(rate, frame).due(); }
  /// The first frame that is due at or after `time`.
  FrameNumber first_due_from(Rate rate, ShowTime time) const;
};

struct Show {
  ShowId id{};
  std::uint64_t version = 0;  ///< Zero for a file that is read by itself (show/version.h).
  std::string applied_by;
  ShowTime applied_at{};
  std::string name;
  std::filesystem::path secrets;  ///< The folder of the nodes' bundles.
  Rate rate;
  Path paths = 4;
  int mtu = 1500;  ///< The smallest of any link, IP and UDP headers included.
  /// kDuplicate saves the coding, and rides out two sudden failures at a tight delay. It is off by default,
  /// since it takes twice the bytes and loses more frames to heavy loss. Choose it where bytes are free and
  /// paths clean (journal/coded-or-duplicate.md).
  Protection protection = Protection::kCoded;
  std::chrono::days as_run_life{30};  ///< How long routers keep the as-run log.
  bool is_as_run_life_set = false;    ///< Until it is, the days that release 1.0.0 stored do not expire.

  std::map<Id, Site> sites;
  std::map<Id, NodeConfig> nodes;
  std::map<Id, Camera> cameras;
  std::map<Id, Sound> sounds;
  std::map<Id, Shuffle> shuffles;
  std::map<Id, Still> stills;
  boost::unordered_flat_map<Id, Flow> flows;  ///< Looked up for every packet.
  std::map<Id, Output> outputs;
  std::map<Id, OutputFlow> output_flows;
  std::map<Id, Production> productions;
  std::array<Id, 3> catalogue{};  ///< The routers that agree on which version is in force.
  // As in Production.
  std::array<Id, 3> wanted_catalogue{};
  std::vector<Id> catalogue_spares;
  bool are_catalogue_spares_named = false;
  /// What panels call a venue, camera, sound, production or output, by its full name, where the file says.
  /// Longest first.
  std::map<std::string, std::vector<std::string>> labels;
  /// As the file lists them.
  std::vector<Id> venue_order, camera_order, hub_order, node_order, production_order;
  /// What the engineer expects, one way, for each path (indexed by Path) from the first site to the second.
  std::map<std::pair<Id, Id>, std::vector<Duration>> usual_delays;
  /// In Mbit/s, where the file states it. Id{} at one end stands for all other sites together.
  std::map<std::pair<Id, Id>, std::map<Path, double>> capacities;
  /// Of all that nodes must agree on. Two versions of one file have the same.
  std::uint64_t digest = 0;
  Turnover turnover;
  /// The show that this version proposes, with the number that it would get. Null if there is none.
  std::shared_ptr<const Show> proposed;
  bool is_proposed_off_air = false;  ///< As Approval::is_off_air.
  /// By the id of a production's name: how many productions of that name have ended. A name that a later file
  /// than the first brings counts as having had one, since release 5.0.0 and earlier ones kept no count.
  std::map<Id, std::uint32_t> endings;
  /// A token's productions count only in the series in which it was issued. A new series begins where
  /// `endings` cannot be carried on: in another show, and after versions have been lost.
  std::uint64_t token_series = 0;
  /// By the id of each name whose production has ended, and that is still free: that one's `added`.
  std::map<Id, std::uint64_t> last_added;

  /// The largest UDP payload, which leaves room for IPv6.
  std::size_t packet_bytes() const { return static_cast<std::size_t>(mtu) - 48; }
  /// The slowest path's usual delay: zero inside a site, and a cautious guess where the file gives none.
  Duration usual_delay(Id from_site, Id to_site) const;
  /// Whether the node stands at a venue, and not in a hub.
  bool is_at_venue(Id node) const { return !sites.at(nodes.at(node).site).gateways.empty(); }
  /// The other gateway of its venue, if there is one. Receivers that send a cascade on work apart.
  std::optional<Id> twin_of(Id gateway) const;
  /// The name of anything in the show, or the id in hex if there is no such thing.
  std::string name_of(Id id) const;
};

/// Those of the production's routers that stand in that hub.
std::vector<Id> routers_at(const Show& show, const Production& production, Id hub);

/// Why the production may not use the camera.
std::optional<std::string> why_unusable(const Show& show, const Production& production, const Camera& camera);

/// The sound with that name, or that of the camera with that name. Null if there is none.
const Sound* find_sound(const Show& show, std::string_view name);

/// A show never changes. A reload makes a new one.
using ShowPtr = std::shared_ptr<const Show>;

/// The value for `key`, or null.
template <class Map, class Key>
auto* lookup(Map& map, const Key& key) {
  const auto found = map.find(key);
  return found == map.end() ? nullptr : &found->second;
}

/// The thing with that very name, or null. Only one that has been renamed is not under its name's hash.
template <class Thing>
const Thing* lookup_named(const std::map<Id, Thing>& things, std::string_view name) {
  if (const Thing* thing = lookup(things, id_of(name)); thing != nullptr && thing->name == name) return thing;
  for (const auto& [id, thing] : things) {
    if (thing.name == name) return &thing;
  }
  return nullptr;
}

}  // namespace framelock
