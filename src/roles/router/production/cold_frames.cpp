#include "router/production/cold_frames.h"

#include <algorithm>
#include <set>

#include "media/subscriber.h"
#include "router/needs.h"
#include "show/crossing.h"
#include "show/placing/carriers.h"

namespace framelock {
namespace {

/// A request that is slower than this is still served, from the venue's recent frames, with less slack.
constexpr Duration kUsualJitter = 5ms;
/// How long slow probes stay in the measure of a link to a venue.
constexpr Duration kMeasuresLast = 16s;

std::set<Id> venues_of(const Show& show, const Production& production, const Changes& changes) {
  std::set<Id> venues;
  for (const auto& change : changes) {
    for (const Id id : change.second) {
      if (const Flow* flow = usable_source(show, production, id)) venues.insert(flow->site);
    }
  }
  return venues;
}

/// The show file's delays from a hub to another site, on its two quickest paths. A lone path is both.
std::pair<Duration, Duration> quickest_usual_delays(const Show& show, Id hub, Id site) {
  return two_quickest(std::span(show.usual_delays.at({hub, site})).subspan(1));  // The first is kLan.
}

/// A cascade's frames leave long after their capture, so a request finds that many more still to come.
Duration head_start(const Show& show, Id venue) {
  const Site& site = show.sites.at(venue);
  return site.is_cascade ? show.flows.at(site.cameras.front()).intake : 0ns;
}

/// Zero where the voters carry.
Duration way_to_replica(const Show& show, const Production& production, Id voter, Id replica) {
  return production.carriers.empty() ? 0ns : way_to_carrier(show, voter, show.nodes.at(replica).site);
}

/// As expected, and at the latest. A carrier hears from the voters, of which only one may be left to tell it.
std::pair<ShowTime, ShowTime> when_replica_asks(const Show& show, const Production& production, Id self,
                                                Id replica, const AskTimes& asked) {
  ShowTime latest;
  for (int member = 0; member < schedule::kMembers; ++member) {
    const Id voter = production.routers.at(member);
    if (voter == replica || !production.carriers.empty())
      latest = std::max(latest, asked.latest.at(member) + way_to_replica(show, production, voter, replica));
  }
  return {asked.expected + way_to_replica(show, production, self, replica), latest};
}

}  // namespace

bool was_slow_itself(const schedule::Member& member, MonoTime now) {
  return member.troubled_at() > now - kMeasuresLast;
}

Changes any_cameras(const Show& show, const Production& production) {
  Changes cameras;
  for (const Id venue : production.venues) {
    const std::vector<Id>& there = show.sites.at(venue).cameras;
    if (!there.empty()) cameras[venue] = {there.front()};
  }
  return cameras;
}

const Flow* usable_source(const Show& show, const Production& production, Id id) {
  const Flow* flow = lookup(show.flows, id);
  const bool is_source =
      flow != nullptr && (flow->essence == Essence::kPicture || flow->essence == Essence::kSound);
  return is_source && std::ranges::count(production.venues, flow->site) > 0 ? flow : nullptr;
}

FrameNumber first_cold_frame(Node& node, MonoTime now, const Production& production, const Changes& changes,
                             const AskTimes& asked) {
  const Show& show = node.show();
  const Duration delay = production.delay_at(show.rate, show.rate.frame_at(asked.expected));
  const std::set<Id> venues = venues_of(show, production, changes);
  FrameNumber cold = 0;
  for (const Id replica : carriers_of(production)) {
    if (!is_replica(show, production, replica)) continue;
    const Id hub = show.nodes.at(replica).site;
    const auto [expected, latest] = when_replica_asks(show, production, node.self().id, replica, asked);
    for (const Id venue : venues) {
      const auto [quickest, second] = quickest_usual_delays(show, hub, venue);
      // A request goes on every path. As in a link's measure, the best is taken to be lost.
      Duration out = second + kUsualJitter;
      if (hub == node.self().site) {
        const Duration measured = link_to_venue(node, now, venue).delay;
        out = asked.was_slow_itself ? std::min(out, measured) : measured;
      }
      const ShowTime as_expected = expected + std::min(out, production.longest_delay());
      // The one fault that has to be ridden out is then elsewhere, so the request has its quickest path.
      const ShowTime at_latest = latest + quickest + kUsualJitter;
      // A request that comes late finds the frame at the venue, which then sends it by its quickest paths.
      const Duration back = least_crossing_time(Supply::whole(show.rate), usual_ways(show, venue, hub));
      cold = std::max(cold, show.rate.frame_from(std::max(as_expected - head_start(show, venue),
                                                          at_latest - std::max(delay - back, 0ns))));
    }
  }
  return cold;
}

/// An owner allows for every replica, so it names no frame that this one could not get. The frame in hand is
/// for their measures of the way to the venue to differ.
FrameNumber soonest_cold_frame(Node& node, MonoTime now, const Production& production,
                               const Changes& changes) {
  const Show& show = node.show();
  FrameNumber soonest = 0;
  for (const Id venue : venues_of(show, production, changes)) {
    Duration out = std::min(link_to_venue(node, now, venue).delay,
                            quickest_usual_delays(show, node.self().site, venue).second);
    // The way round by a carrier may be the shorter.
    for (const Id carrier : production.carriers)
      out = std::min(out, quickest_usual_delays(show, show.nodes.at(carrier).site, venue).second);
    soonest =
        std::max(soonest, show.rate.frame_at(node.timebase().show(now) + out - head_start(show, venue)));
  }
  return soonest;
}

Duration time_to_fetch(Node& node, MonoTime now, const Production& production, const Changes& changes,
                       bool was_slow_itself) {
  const Show& show = node.show();
  const Id here = node.self().site;
  Duration longest{};
  for (const Id router : carriers_of(production)) {
    if (!is_replica(show, production, router)) continue;
    const Id hub = show.nodes.at(router).site;
    for (const Id venue : venues_of(show, production, changes)) {
      std::vector<Duration> ways;
      for (const PathHealth& path : link_to_venue(node, now, venue).paths) {
        if (hub == here && path.up && !was_slow_itself) ways.push_back(path.way());
      }
      if (ways.empty()) ways = usual_ways(show, venue, hub);
      const Duration word = way_to_replica(show, production, node.self().id, router) +
                            (hub == here ? 0ns : quickest_usual_delays(show, hub, here).first);
      longest = std::max(longest,
                         std::ranges::min(ways) + least_crossing_time(Supply::whole(show.rate), ways) + word);
    }
  }
  return longest;
}

Duration quickest_round_trip(Node& node, MonoTime now, Id venue) {
  const LinkHealth& link = link_to_venue(node, now, venue);
  Duration quickest = link.delay;
  for (const PathHealth& path : link.paths) {
    if (path.up) quickest = std::min(quickest, path.delay);
  }
  return 2 * quickest;
}

}  // namespace framelock
