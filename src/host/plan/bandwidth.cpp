#include "plan/bandwidth.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <set>

#include "media/packet.h"
#include "media/protection.h"
#include "plan/budget.h"
#include "schedule/sound_levels.h"
#include "show/crossing.h"
#include "show/groups.h"
#include "show/large_frames.h"
#include "show/lines.h"
#include "show/placing/load.h"
#include "show/placing/placement.h"
#include "show/shuffles.h"

namespace framelock {
namespace {

/// What flows take on the wire over healthy paths, by asking the sender's own code what it would send.
class WireCost {
 public:
  WireCost(const Show& show, double loss) : show_(show), loss_(loss) {}

  /// One copy is spread over that many paths and nodes.
  double mbps(double picture_mbps, Path paths, std::size_t peers, Part part = Part::kAllRows,
              bool may_slice = false) {
    const auto [known, fresh] = known_.try_emplace({picture_mbps, paths, peers, part, may_slice});
    if (fresh)
      known->second = packets_a_frame(picture_mbps, paths, peers, part, may_slice) * show_.mtu * 8 *
                      show_.rate.per_second() / 1e6;
    return known->second;
  }

 private:
  double packets_a_frame(double picture_mbps, Path paths, std::size_t peers, Part part,
                         bool may_slice) const {
    Route route{.protection = show_.protection, .cover = Cover::kAnyPathOrPeer, .loss = loss_, .part = part};
    for (std::uint32_t peer = 0; peer < peers; ++peer) {
      for (Path path = 1; path <= paths; ++path) route.lanes.push_back({Id{peer}, path});
    }
    const auto bytes = static_cast<std::size_t>(std::ceil(picture_mbps * 1e6 / 8 / show_.rate.per_second()));
    const Shape shape(bytes, show_.packet_bytes() - kPacketOverhead);
    const bool is_sliced = may_slice && is_worth_slicing(shape);
    route.is_apart = is_sliced && part != Part::kAllRows;
    std::size_t packets = is_sliced ? shape.symbols * lanes_for_slice(route, 0, 0).size() : 0;
    for (const RowShare& share :
         is_sliced ? parity_after_slices(route, shape, 0) : allot_rows(route, shape, 0))
      packets += shape.indexes(share.rows).size();
    return static_cast<double>(packets);
  }

  const Show& show_;
  double loss_;
  std::map<std::tuple<double, Path, std::size_t, Part, bool>, double> known_;
};

/// How many cameras may be warm at once, by the format that they must have. Empty stands for any.
using Choices = std::map<std::string, std::size_t>;

std::string format_name(const std::optional<VideoFormat>& format) {
  return format ? format->to_string() : "";
}

/// What one hub may ask of the venues.
struct Demand {
  std::set<Id> carried;
  std::map<Id, std::set<Id>> followers;    ///< By camera, its own sound and data.
  std::set<Id> sounds;                     ///< Those that stand alone, and may be wanted at any time.
  std::map<Id, Choices> choices_at_venue;  ///< Besides those that are carried.
  Choices choices;                         ///< The same, over all venues.
  std::map<Id, double> usual_uses;        ///< By camera: the programs and previews that it is on, on average.
  std::map<Id, Duration> shortest_delay;  ///< Of the productions that use each venue.
};

void add_followers(const Show& show, const Production& production, Demand& demand) {
  if (std::ranges::all_of(production.outputs, [&](Id id) { return show.outputs.at(id).flows().size() == 1; }))
    return;
  const Followers followers(show, production);
  for (const auto& [id, shuffle] : show.shuffles) {
    if (shuffle.production == production.id) demand.sounds.merge(sounds_in(shuffle.channels));
  }
  for (const Id venue : production.venues) {
    for (const Id camera : show.sites.at(venue).cameras) {
      for (const Id flow : followers.of(camera)) {
        if (show.flows.at(flow).source == camera) demand.followers[camera].insert(flow);
      }
    }
    for (const Id sound : show.sites.at(venue).sounds) {
      if (show.sounds.at(sound).camera == Id{}) demand.sounds.insert(sound);
    }
  }
}

/// Each choice falls evenly on the cameras that fit it.
void add_usual_uses(const Show& show, const Production& production, const Choices& choices, Demand& demand) {
  std::map<std::string, std::vector<Id>> fitting;
  for (const Id venue : production.venues) {
    for (const Id camera : show.sites.at(venue).cameras) {
      fitting[""].push_back(camera);
      if (const auto format = format_of(show.cameras.at(camera)))
        fitting[format_name(format)].push_back(camera);
    }
  }
  for (const auto& [format, count] : choices) {
    for (const Id camera : fitting[format])
      demand.usual_uses[camera] += static_cast<double>(count) / static_cast<double>(fitting[format].size());
  }
}

std::map<Id, Demand> demand_of_hubs(const Show& show) {
  std::map<Id, Demand> demands;
  for (const auto& [id, production] : show.productions) {
    // A camera that is warm on one output is warm on all, so each hub with a replica takes them all.
    std::set<Id> hubs;
    Choices choices;
    for (const Id output_id : production.outputs) {
      const Output& output = show.outputs.at(output_id);
      choices[format_name(output.format)] += 2 * output.initial.size();
      for (const Id replica : output.replicas) hubs.insert(show.nodes.at(replica).site);
    }
    for (const Id hub : hubs) {
      Demand& demand = demands[hub];
      demand.carried.insert(production.carried.begin(), production.carried.end());
      add_followers(show, production, demand);
      add_usual_uses(show, production, choices, demand);
      for (const auto& [format, count] : choices) demand.choices[format] += count;
      for (const Id venue : production.venues) {
        for (const auto& [format, count] : choices) demand.choices_at_venue[venue][format] += count;
        Duration& delay = demand.shortest_delay.try_emplace(venue, kMaxDelay).first->second;
        delay = std::min(delay, production.final_delay());
      }
    }
  }
  return demands;
}

/// A camera that may be chosen, and what it would then put on one path.
struct Offer {
  double mbps = 0;
  std::string format;
};

/// Keeps the largest offers that the choices have room for, and returns their sum.
double keep_largest(std::vector<Offer>& offers, Choices choices) {
  std::ranges::sort(offers, std::greater{}, &Offer::mbps);
  std::vector<Offer> kept;
  double sum = 0;
  for (const Offer& offer : offers) {
    std::size_t& room = choices[choices[offer.format] > 0 ? offer.format : ""];
    if (room == 0) continue;
    --room;
    sum += kept.emplace_back(offer).mbps;
  }
  offers = std::move(kept);
  return sum;
}

class TrafficCount {
 public:
  TrafficCount(const Show& show, const Conditions& conditions)
      : show_(show), conditions_(conditions), cost_(show, conditions.loss) {
    for (Path path = 1; path <= show.paths; ++path) {
      if (path != conditions.dead_path) live_paths_.push_back(path);
    }
  }

  void add_cameras(Id hub, const Demand& demand) {
    for (const auto& [venue, choices] : demand.choices_at_venue)
      add_near_gateways(show_.sites.at(venue), hub, demand);
    for (const Path path : live_paths_) {
      double into_hub = 0;
      std::vector<Offer> offers_anywhere;
      for (const auto& [venue, choices] : demand.choices_at_venue) {
        std::vector<Offer> offers;
        const double certain = gather_offers({venue, hub}, path, demand, offers);
        const double mbps = certain + keep_largest(offers, choices);
        add_far_gateways(venue, hub, path, mbps);
        const double from_afar = share_from_afar(venue, hub);
        into_hub += certain * from_afar;
        for (Offer& offer : offers) offer.mbps *= from_afar;
        offers_anywhere.insert(offers_anywhere.end(), offers.begin(), offers.end());
      }
      into_hub += keep_largest(offers_anywhere, demand.choices);
      traffic_.lines[{Id{}, hub}][path] += into_hub;
      const std::vector<Id>& routers = show_.sites.at(hub).routers;
      for (const Id router : routers)
        traffic_.nodes[router].in_mbps += into_hub / holders_among(routers.size());
    }
  }

  void add_output(const Output& output, double picture_mbps, Duration in_hand) {
    const auto paths = static_cast<Path>(live_paths_.size());
    const auto layers = static_cast<double>(output.initial.size());
    double copy_mbps = layers * cost_.mbps(picture_mbps / layers, paths, 1);
    for (const SoundLevel& level : output.sound)
      copy_mbps += cost_.mbps(level_mbps(show_, output, level), paths, 1);
    for (const Id replica : output.replicas) {
      for (const Delivery& delivery : output.deliveries) {
        const Id from = show_.nodes.at(replica).site;
        const Id to = show_.nodes.at(delivery.receiver).site;
        if (from == to) continue;
        // A spared standby is still tried with one frame in each second.
        const double mbps =
            copy_mbps / (is_spared(output, replica, to, in_hand) ? show_.rate.per_second() : 1);
        traffic_.nodes[replica].out_mbps += mbps;
        traffic_.nodes[delivery.receiver].in_mbps += mbps;
        std::vector<Path> ways = live_paths_;
        std::erase_if(ways, [&](Path path) { return path > paths_at(show_, to); });
        for (const Line& line : {Line{from, to}, Line{from, Id{}}, Line{Id{}, to}}) {
          for (const Path path : ways) traffic_.lines[line][path] += mbps / static_cast<double>(ways.size());
        }
      }
    }
  }

  const Traffic& traffic() const { return traffic_; }

 private:
  double share_from_afar(Id venue, Id hub) const {
    const std::vector<Id>& gateways = show_.sites.at(venue).gateways;
    const auto is_far = [&](Id gateway) { return show_.nodes.at(gateway).site != hub; };
    return static_cast<double>(std::ranges::count_if(gateways, is_far)) /
           static_cast<double>(gateways.size());
  }

  /// `mbps` is for all the venue's gateways together, were they all outside the hub.
  void add_far_gateways(Id venue, Id hub, Path path, double mbps) {
    const std::vector<Id>& gateways = show_.sites.at(venue).gateways;
    for (const Id gateway : gateways) {
      const Id from = show_.nodes.at(gateway).site;
      if (from == hub) continue;
      traffic_.nodes[gateway].out_mbps += mbps / static_cast<double>(gateways_at(venue));
      for (const Line& line : {Line{from, hub}, Line{from, Id{}}})
        traffic_.lines[line][path] += mbps / static_cast<double>(gateways.size());
    }
  }

  /// A gateway in the hub itself sends each holder a plain copy.
  void add_near_gateways(const Site& venue, Id hub, const Demand& demand) {
    const std::vector<Id>& routers = show_.sites.at(hub).routers;
    const auto copies = static_cast<double>(std::min(kLeastHolders, routers.size()));
    const double headers = show_.mtu / static_cast<double>(symbol_bytes(show_));
    for (const Id gateway : venue.gateways) {
      if (show_.nodes.at(gateway).site != hub) continue;
      std::vector<Offer> offers;
      const double certain = gather_offers(
          venue, demand, offers, [&](Id flow) { return copies * headers * show_.flows.at(flow).mbps; });
      const double mbps = certain + keep_largest(offers, demand.choices_at_venue.at(venue.id));
      traffic_.nodes[gateway].out_mbps += mbps;
      for (const Id router : routers)
        traffic_.nodes[router].in_mbps += mbps / static_cast<double>(routers.size());
    }
  }

  /// Those of a cascade each send all of it, all the time.
  std::size_t gateways_at(Id venue) const {
    const Site& site = show_.sites.at(venue);
    return conditions_.twins_are_alone && !site.is_cascade ? 1 : site.gateways.size();
  }

  /// At the busiest, as few as the usual three, less one that is dead, take all that comes to a hub.
  double holders_among(std::size_t routers) const {
    return static_cast<double>(
        conditions_.is_busiest ? std::clamp<std::size_t>(routers - 1, 1, kLeastHolders - 1) : routers);
  }

  /// Whether it stands by, and the other replica's frame and the receipt for it can come in time.
  bool is_spared(const Output& output, Id replica, Id hub, Duration in_hand) const {
    if (conditions_.is_busiest || standby_of(show_, output, hub) != replica) return false;
    const Id first = output.replicas[output.replicas[0] == replica ? 1 : 0];
    const FrameTimeline frame = show_.productions.at(output.production).timeline(show_.rate, 0);
    return frame.due() - in_hand + show_.usual_delay(show_.nodes.at(first).site, hub) +
               show_.usual_delay(hub, show_.nodes.at(replica).site) <
           frame.standby_sends(true);
  }

  /// Returns the rate of what is sent whatever is chosen, and lists the cameras that may add to it.
  double gather_offers(Line line, Path path, const Demand& demand, std::vector<Offer>& offers) {
    const Site& venue = show_.sites.at(line.first);
    const std::vector<Duration> all_ways = usual_ways(show_, line.first, line.second);
    const auto is_backup = [&](Path each) {
      return show_.backups.contains({venue_of(show_, line.first), line.second, each});
    };
    std::vector<Path> own_paths = live_paths_;
    std::erase_if(own_paths, [&](Path each) { return each > all_ways.size(); });
    const bool needs_backups = std::ranges::all_of(own_paths, is_backup);
    if (path > all_ways.size() || (is_backup(path) && !needs_backups)) return 0;
    std::vector<Duration> ways;
    for (const Path live : own_paths) {
      if (needs_backups || !is_backup(live)) ways.push_back(all_ways[live - 1]);
    }
    return gather_offers(venue, demand, offers, [&](Id id) {
      return flow_mbps(show_.flows.at(id), line.second, ways, all_ways[path - 1],
                       demand.shortest_delay.at(venue.id));
    });
  }

  double gather_offers(const Site& venue, const Demand& demand, std::vector<Offer>& offers,
                       const std::function<double(Id flow)>& cost_of) const {
    double certain = 0;
    for (const Id sound : venue.sounds) certain += demand.sounds.contains(sound) ? cost_of(sound) : 0;
    for (const Id camera : venue.cameras) {
      double mbps = cost_of(camera);
      if (const auto* followers = lookup(demand.followers, camera)) {
        for (const Id flow : *followers) mbps += cost_of(flow);
      }
      if (demand.carried.contains(camera)) {
        certain += mbps;
      } else if (conditions_.is_busiest) {
        offers.push_back({mbps, format_name(format_of(show_.cameras.at(camera)))});
      } else if (const double* uses = lookup(demand.usual_uses, camera)) {
        certain += mbps * std::min(*uses, 1.0);
      }
    }
    return certain;
  }

  /// On the path that has `own_way`. Only those that are in time carry a share.
  double flow_mbps(const Flow& flow, Id hub, const std::vector<Duration>& ways, Duration own_way,
                   Duration delay) {
    const Crossing crossing = plan_crossing({show_.rate, flow}, ways, delay - flow.intake);
    if (!crossing.takes(own_way)) return 0;
    const auto paths = std::ranges::count_if(ways, [&](Duration way) { return crossing.takes(way); });
    const std::size_t gateways = gateways_at(flow.site);
    const double mbps =
        static_cast<double>(gateways) *
        cost_.mbps(flow.mbps, static_cast<Path>(paths),
                   std::min(kLeastHolders, show_.sites.at(hub).routers.size()),
                   gateways > 1 && !flow.is_cascaded ? Part::kEvenRows : Part::kAllRows,
                   Supply(show_.rate, flow).is_scanned() && calls_for_slices(crossing, show_.rate, flow)) /
        static_cast<double>(paths);
    if (!conditions_.counts_bursts) return mbps;
    // Every camera's frame leaves at the same instant, and may queue only for the time that it has to spare.
    const Duration to_leave =
        std::clamp(crossing.pacing + crossing.longest_way - own_way, crossing.pacing, show_.rate.period());
    return mbps * to_seconds(show_.rate.period()) / to_seconds(to_leave);
  }

  const Show& show_;
  Conditions conditions_;
  WireCost cost_;
  std::vector<Path> live_paths_;
  Traffic traffic_;
};

void raise_to(Traffic& most, const Traffic& other) {
  const auto raise = [](double& figure, double mbps) { figure = std::max(figure, mbps); };
  for (const auto& [line, paths] : other.lines) {
    for (const auto& [path, mbps] : paths) raise(most.lines[line][path], mbps);
  }
  for (const auto& [node, bandwidth] : other.nodes) {
    raise(most.nodes[node].in_mbps, bandwidth.in_mbps);
    raise(most.nodes[node].out_mbps, bandwidth.out_mbps);
  }
}

}  // namespace

double Traffic::mbps(Line line, Path path) const {
  const auto* paths = lookup(lines, line);
  return paths != nullptr && paths->contains(path) ? paths->at(path) : 0;
}

Traffic traffic_of(const Show& show, const Conditions& conditions) {
  TrafficCount count(show, conditions);
  for (const auto& [hub, demand] : demand_of_hubs(show)) count.add_cameras(hub, demand);
  const std::map<Id, double> rates = output_rates(show);
  for (const auto& [id, production] : show.productions) {
    const Duration in_hand = budget_of(show, production).in_hand;
    for (const Id output : production.outputs)
      count.add_output(show.outputs.at(output), rates.at(output), in_hand);
  }
  return count.traffic();
}

TrafficRange traffic_range(const Show& show) {
  Conditions bad_day{.is_busiest = true, .loss = 0.01, .counts_bursts = true};
  TrafficRange range{traffic_of(show, {}), traffic_of(show, bad_day)};
  Conditions alone = bad_day;
  alone.twins_are_alone = true;
  raise_to(range.worst, traffic_of(show, alone));
  for (Path path = 1; show.paths > 1 && path <= show.paths; ++path) {
    bad_day.dead_path = path;
    raise_to(range.worst, traffic_of(show, bad_day));
  }
  return range;
}

}  // namespace framelock
