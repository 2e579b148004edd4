#include "media/route.h"

#include <boost/container/small_vector.hpp>
#include <boost/container/static_vector.hpp>
#include <numeric>

namespace framelock {
namespace {

/// By path. A path is as quick as its quickest lane. A peer that is slow on every path is like one that has
/// failed, for which there is parity, and says nothing of the others. But parity does not cover most of a
/// path's lanes, if media is late on those.
using Ways = std::array<Duration, kMaxPaths + 1>;

Ways ways_where(const std::vector<PeerLink>& links, const auto& is_counted) {
  Ways ways;
  ways.fill(Duration::max());
  for (Path path = 0; path <= kMaxPaths; ++path) {
    boost::container::small_vector<Duration, 8> late;
    std::size_t lanes = 0;
    for (const PeerLink& each : links) {
      if (!is_counted(each.link, path)) continue;
      ++lanes;
      ways.at(path) = std::min(ways.at(path), each.way(path));
      if (each.media[path].is_late(each.link.paths[path])) late.push_back(each.way(path));
    }
    std::ranges::sort(late, std::greater{});
    if (late.size() > lanes / 2) ways.at(path) = late[lanes / 2];
  }
  return ways;
}

/// Whether the peer is not to blame for a lane that is late.
bool has_prompt_path(const PeerLink& peer) {
  for (Path path = 0; path <= kMaxPaths; ++path) {
    const PathHealth& probes = peer.link.paths[path];
    if (probes.up && !peer.media[path].is_late(probes)) return true;
  }
  return false;
}

Lane lane_on(const PeerLink& to, Path path, Duration way) {
  const PathHealth& probes = to.link.paths[path];
  Lane lane = Lane::to(*to.peer, path, probes.address, to.worker);
  lane.is_in_doubt = !probes.up;
  lane.is_late = to.media[path].is_late(probes);
  lane.way = lane.is_late && has_prompt_path(to) ? std::max(way, to.way(path)) : way;
  lane.needs_scout = lane.is_late || probes.way_in > probes.way() + PathHealth::kOrdinaryJitter;
  return lane;
}

/// Nothing is assumed until media has been measured.
Duration soonest_by(const std::vector<PeerLink>& links, Duration quickest) {
  std::optional<Duration> soonest;
  for (const PeerLink& each : links) {
    for (const MediaWay& media : each.media) {
      if (media.soonest) soonest = std::min(soonest.value_or(quickest), *media.soonest);
    }
  }
  return soonest.value_or(0ns);
}

Path quickest_of(const Ways& ways) {
  return static_cast<Path>(std::ranges::min_element(ways) - ways.begin());
}

Crossing crossing_by(Ways ways, Supply supply, Duration time_left) {
  std::ranges::sort(ways);
  return plan_crossing(supply, {ways.begin(), std::ranges::find(ways, Duration::max())}, time_left);
}

std::optional<Path> heard_last(const std::vector<PeerLink>& links, const auto& is_counted) {
  std::optional<std::pair<Duration, Path>> last;
  for (const PeerLink& each : links) {
    for (Path path = 0; path <= kMaxPaths; ++path) {
      const std::pair heard(each.link.paths[path].silence, path);
      if (is_counted(path)) last = std::min(last.value_or(heard), heard);
    }
  }
  return last ? std::optional(last->second) : std::nullopt;
}

/// For a twin that has several paths in time. One of its own will do even if two of its twin's are a little
/// quicker. With none, it must do alone, since its twin may have all on one path.
void keep_apart(Route& route, Crossing& crossing, Duration time_left) {
  Duration own_way = Duration::max();
  for (const Lane& lane : route.lanes)
    own_way = route.own_paths[lane.path] ? std::min(own_way, lane.way) : own_way;
  route.is_apart =
      crossing.takes(own_way) || own_way <= time_left - crossing.pacing - FrameTimeline::kRouterHandling;
  if (route.is_apart) {
    crossing.longest_way = std::max(crossing.longest_way, own_way);
    std::erase_if(route.lanes, [&](const Lane& lane) { return !route.own_paths[lane.path]; });
  } else {
    route.part = Part::kAllRows;
  }
}

}  // namespace

std::uint8_t holder_bit(const Show& show, Id router) {
  const NodeConfig* node = lookup(show.nodes, router);
  if (node == nullptr) return 0;
  const std::vector<Id>& routers = show.sites.at(node->site).routers;
  return 1U << (std::ranges::find(routers, router) - routers.begin()) % 8;
}

std::uint8_t dealt_to(const Show& show, std::span<const Lane> lanes) {
  if (std::ranges::adjacent_find(lanes, std::not_equal_to{}, &Lane::peer) == lanes.end()) return 0;
  std::uint8_t routers = 0;
  boost::container::small_vector<const NodeConfig*, 16> peers;
  for (const Lane& lane : lanes) {
    if (const NodeConfig* peer = lookup(show.nodes, lane.peer)) peers.push_back(peer);
  }
  // One packet may serve several hubs, and a router that is alone in its own says nothing of another's.
  for (const NodeConfig* peer : peers) {
    const auto is_neighbour = [&](const NodeConfig* other) {
      return other != peer && other->site == peer->site;
    };
    if (std::ranges::any_of(peers, is_neighbour)) routers |= holder_bit(show, peer->id);
  }
  return routers;
}

Paths paths_of_twin(Part part, std::span<const Duration> usual_ways) {
  std::vector<Path> by_speed(usual_ways.size());
  std::iota(by_speed.begin(), by_speed.end(), 1);
  std::ranges::stable_sort(by_speed, {}, [&](Path path) { return usual_ways[path - 1]; });
  Paths paths;
  for (std::size_t rank = part == Part::kOddRows ? 1 : 0; rank < by_speed.size(); rank += 2)
    paths.set(by_speed[rank]);
  return paths;
}

void Route::lay_lanes(const std::vector<PeerLink>& links, Supply supply, Duration time_left) {
  const auto lay = [&](const Ways& ways, const auto& is_taken) {
    for (const PeerLink& each : links) {
      for (Path path = 0; path <= kMaxPaths; ++path) {
        if (ways.at(path) == Duration::max() || !is_taken(each.link, path)) continue;
        lanes.push_back(lane_on(each, path, ways.at(path)));
        quickest = std::min(quickest, each.link.paths[path].delay);
      }
    }
    soonest = soonest_by(links, quickest);
  };
  const auto is_up = [](const LinkHealth& link, Path path) { return link.paths[path].up; };
  const auto is_known = [](const LinkHealth& link, Path path) { return link.paths[path].delay > 0ms; };
  const auto may_be_up = [&](const LinkHealth& link, Path path) { return link.up && is_known(link, path); };
  const auto was_just_up = [](const LinkHealth& link, Path path) {
    return link.up && link.paths[path].was_just_up();
  };
  const auto is_in_time = [&](Duration way) {
    return way != Duration::max() && can_cross(supply, way, time_left);
  };

  const Ways up = ways_where(links, is_up);
  const Duration best = std::ranges::min(up);
  if (best == Duration::max()) return lay(ways_where(links, is_known), is_known);
  // A path that could be in time is of no help to a frame that has two quicker ones and so leaves it out.
  const Crossing crossing = crossing_by(up, supply, time_left);
  int sound_paths = 0;
  for (Path path = 0; path <= kMaxPaths; ++path) {
    const auto reaches = [&](const PeerLink& peer) { return is_up(peer.link, path) || !peer.link.up; };
    const bool is_taken = is_in_time(up.at(path)) && crossing.takes(up.at(path));
    sound_paths += is_taken && std::ranges::all_of(links, reaches) ? 1 : 0;
  }
  if (sound_paths >= 2) return lay(up, is_up);
  // The one that is left may have died unnoticed, and one that seems down may only have lost its probes.
  if (is_in_time(best)) {
    lay(ways_where(links, was_just_up), was_just_up);
    // Or one on which media has been late may have mended, which takes half a second to show.
    for (Lane& lane : lanes) {
      const auto to = std::ranges::find(links, lane.peer, [](const PeerLink& each) { return each.peer->id; });
      lane.is_in_doubt |=
          lane.is_late && !is_in_time(lane.way) && is_in_time(to->link.paths[lane.path].way());
    }
    return;
  }

  const Ways hoped = ways_where(links, may_be_up);
  const auto hope = heard_last(links, [&](Path path) { return is_in_time(hoped.at(path)); });
  if (!hope) return lay(up, is_up);
  // The quick paths may truly be dead, and the other still brings most packets in time. Given one way, all
  // are taken, in a hurry.
  Ways taken = ways_where(links, was_just_up);
  for (Duration& way : taken) way = is_in_time(way) ? best : Duration::max();
  taken.at(quickest_of(up)) = taken.at(*hope) = best;
  lay(taken, may_be_up);
}

Crossing Route::narrow(Supply supply, Duration time_left) {
  if (lanes.empty()) return {};
  Ways by_path;
  by_path.fill(Duration::max());
  for (const Lane& lane : lanes) by_path.at(lane.path) = std::min(by_path.at(lane.path), lane.way);
  boost::container::static_vector<Duration, kMaxPaths + 1> ways;
  std::ranges::remove_copy(by_path, std::back_inserter(ways), Duration::max());
  Crossing crossing = plan_crossing(supply, {ways.data(), ways.size()}, time_left);
  // In a hurry the data must leave first, whoever gets it.
  if (crossing.pacing < FrameTimeline::venue_pacing(supply.rate())) first_replica = {};
  if (own_paths.any() && std::ranges::count_if(ways, [&](Duration way) { return crossing.takes(way); }) > 1)
    keep_apart(*this, crossing, time_left);
  const auto is_left_out = [&](const Lane& lane) {
    return !crossing.takes(lane.way) && !(lane.is_late && lane.is_in_doubt);
  };
  std::ranges::copy_if(lanes, std::back_inserter(scouts),
                       [&](const Lane& lane) { return lane.needs_scout && is_left_out(lane); });
  std::erase_if(lanes, is_left_out);
  for (Lane& lane : lanes) lane.is_shared_with_twin = part != Part::kAllRows && !is_apart;
  return crossing;
}

Peers Route::peers() const {
  Peers all;
  for (const Lane& lane : lanes) {
    if (all.empty() || all.back() != lane.peer) all.push_back(lane.peer);
  }
  return all;
}

int Route::paths() const {
  Paths used;
  for (const Lane& lane : lanes) used.set(lane.path);
  return static_cast<int>(used.count());
}

}  // namespace framelock
