#include "sim/show/random_lines.h"

#include <fmt/format.h>

#include <cmath>

#include "drill/file/drill_file.h"
#include "drill/plan/staging.h"
#include "plan/bursts.h"

namespace framelock::sim {
namespace {

/// For what `check` says that it does not count: probes, messages and tiles.
constexpr double kUncountedMbps = 5;

}  // namespace

std::string draw_stated_lines(drill::Dice& dice, const std::string& drill_text) {
  const drill::Drill drill = drill::parse_drill(drill_text);
  const drill::Staging staging(drill);
  Show show = *staging.whole_show(staging.opening());
  const TrafficRange traffic = traffic_range(show);
  const auto name = [&](Id site) { return site != Id{} ? show.name_of(site) : "*"; };

  std::string text;
  // A drill states one capacity for both ways.
  const auto state = [&](Id from, Id to) {
    double worst = 0;
    for (Path path = 1; path <= show.paths; ++path)
      worst = std::max({worst, traffic.worst.mbps({from, to}, path), traffic.worst.mbps({to, from}, path)});
    const double mbps = std::ceil(worst * dice.pick<double>({1, 1.3, 2, 10}) + kUncountedMbps);
    text +=
        fmt::format("[[link]]\nbetween = [\"{}\", \"{}\"]\ncapacity_mbps = {}\n", name(from), name(to), mbps);
    return mbps;
  };
  for (const Id venue : show.venue_order) {
    if (dice.happens(0.5)) {
      for (const Id hub : show.hub_order) {
        if (show.usual_delays.contains({venue, hub}) && dice.happens(0.8)) state(venue, hub);
      }
      continue;
    }
    const double mbps = state(venue, Id{});
    if (dice.happens(0.3)) continue;
    double bucket = 0;
    for (Path path = 1; path <= show.paths; ++path) {
      show.capacities[{venue, Id{}}][path] = mbps;
      bucket = std::max(bucket, burst_bytes(show, traffic, venue, path));
    }
    text += fmt::format("[[event]]\nat_s = 0\ndo = \"limit\"\nsite = \"{}\"\nmbps = {}\nburst_bytes = {}\n",
                        name(venue), mbps, bucket);
  }
  for (auto hub = show.hub_order.begin(); hub != show.hub_order.end(); ++hub) {
    for (auto other = show.hub_order.begin(); other != hub; ++other) {
      if (show.usual_delays.contains({*other, *hub}) && dice.happens(0.7)) state(*other, *hub);
    }
  }
  return text;
}

}  // namespace framelock::sim
