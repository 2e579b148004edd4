#include "router/hindsight.h"

#include "media/packet.h"

namespace framelock {
namespace {

constexpr Duration kHandling = FrameTimeline::kRouterHandling;
constexpr Duration kTimeToMeasure = 1s;
/// Probes' measure of a way wanders by this much, and the advice would keep the highest. A rise that is
/// larger is believed at once.
constexpr Duration kNoise = 5ms;
constexpr Duration kNoiseMemory = 4s;
/// Silence says nothing of a frame too small to have a share on each path, or of one path in a run of loss.
constexpr std::uint32_t kPacketsForEveryPath = 32;

/// Probes see the jitter of both directions. A gateway keeps that as a margin, and advice needs less of one.
Duration way_of(const PathHealth& health) {
  return health.way() - (health.ordinary_way() - health.delay) / 8;
}

/// Parity stands in for the latest of them, unless it is the only one.
Duration all_but_the_latest(std::span<const Duration> unsorted) {
  std::vector ways(unsorted.begin(), unsorted.end());
  std::ranges::sort(ways);
  return ways[std::max<std::size_t>(ways.size(), 2) - 2];
}

}  // namespace

void Hindsight::follow(MonoTime now, const LinkHealth& link) {
  if (!first_followed_) first_followed_ = last_followed_ = now;
  const Duration memory = std::clamp<Duration>(now - *first_followed_, 1ms, kNoiseMemory);
  const double gain =
      std::min(to_seconds(now - std::exchange(last_followed_, now)) / to_seconds(memory), 1.0);
  const bool is_any_up = std::ranges::any_of(link.paths, &PathHealth::up);
  known_ways_.clear();
  paths_.clear();
  for (Path path = 0; path <= kMaxPaths; ++path) {
    const PathHealth& health = link.paths[path];
    if (!health.up && health.delay == 0ns) continue;
    const Duration change = way_of(health) - steady_ways_[path];
    steady_ways_[path] += change < 0ns || change > kNoise ? change : scaled(change, gain);
    probed_troubles_[path] = health.way() - health.ordinary_way();
    known_ways_.push_back(steady_ways_[path]);
    if (health.was_just_up() || !is_any_up) paths_.push_back(path);
  }
  std::ranges::sort(paths_, {}, [&](Path path) { return steady_ways_[path]; });
  ways_.clear();
  for (const Path path : paths_) ways_.push_back(steady_ways_[path]);
}

std::optional<Advice> Hindsight::advise(const Show& show, const Flow& flow, const Arrival& arrival) const {
  if (paths_.empty() || last_followed_ < *first_followed_ + kTimeToMeasure) return std::nullopt;
  const Supply supply(show.rate, flow);
  const Duration least =
      std::max(least_crossing_time(supply, known_ways_), least_crossing_time(supply, {&ways_.front(), 1}));
  if (arrival.fate != Arrival::Fate::kCame) {
    const Duration resending =
        arrival.fate == Arrival::Fate::kResent ? 0ns : time_to_resend(show.rate, arrival);
    const Duration needed = std::max(arrival.after + resending + kHandling, flow.intake + least);
    return Advice{needed, needed};
  }
  const Crossing crossing = plan_crossing(supply, ways_, arrival.delay - flow.intake);
  const Passage passage = passage_of(show, flow, arrival, crossing);
  const bool was_held_up = passage.enough > ways_[passage.paths - 1] + kHandling;
  const Duration needed =
      was_held_up ? crossing.pacing + passage.enough + kHandling : least + passage.shared_lag;

  Duration clean = std::max(needed, least);
  // With every path up, one alone is taken only below the least delay.
  const std::size_t fewest_paths =
      ways_.size() < known_ways_.size() ? 1 : std::min<std::size_t>(ways_.size(), 2);
  for (std::size_t paths = fewest_paths; paths <= ways_.size(); ++paths)
    clean = std::max(clean, time_too_short(supply, passage, paths));
  return Advice{flow.intake + needed, flow.intake + clean};
}

/// There and back by the quickest path that was working, or else a middling one, and a period for the threads
/// at both ends.
Duration Hindsight::time_to_resend(Rate rate, const Arrival& arrival) const {
  const auto working = std::ranges::find_if(paths_, [&](Path path) { return arrival.by_path[path] > 0ns; });
  const Duration way = working != paths_.end() ? steady_ways_[*working] : ways_[ways_.size() / 2];
  return 2 * way + FrameTimeline::venue_pacing(rate) + rate.period();
}

Hindsight::Passage Hindsight::passage_of(const Show& show, const Flow& flow, const Arrival& arrival,
                                         const Crossing& crossing) const {
  const Duration sent_by = flow.intake + crossing.pacing;
  Passage passage{.enough = arrival.after - sent_by};
  std::vector<Duration> seen;
  std::vector<Duration> lags;
  for (std::size_t at = 0; at < paths_.size(); ++at) {
    const Duration last = arrival.by_path[paths_[at]];
    if (last > 0ns) lags.push_back(seen.emplace_back(last - sent_by) - ways_[at]);
    if (last > 0ns || crossing.takes(ways_[at])) passage.paths = at + 1;
  }
  std::ranges::sort(lags);
  passage.shared_lag = std::max(
      lags.size() > 1 ? lags[(lags.size() - 1) / 2] : passage.enough - ways_[passage.paths - 1], 0ns);
  // The packets of the latest path were taken, but not waited for.
  if (seen.size() == passage.paths) passage.enough -= std::ranges::max(seen) - all_but_the_latest(seen);
  if (passage.enough > ways_[passage.paths - 1])
    passage.trouble = passage.enough - all_but_the_latest(std::span(ways_).first(passage.paths));

  const bool has_share_on_every_path =
      show.protection == Protection::kCoded && usual_shape(show, flow).symbols >= kPacketsForEveryPath;
  for (std::size_t at = 0; at < paths_.size(); ++at) {
    const Duration last = arrival.by_path[paths_[at]];
    const bool was_missed = at < passage.paths && has_share_on_every_path && ways_[at] < passage.enough;
    // A path's share may have left early in the frame's turn, and another frame's will leave at the end.
    const Duration taken = std::max(last - sent_by, arrival.transit_by[paths_[at]]);
    // A path that was not tried may have shared the trouble, unless its way already tells of that.
    const Duration told = std::max(probed_troubles_[paths_[at]] - probed_troubles_[paths_.front()], 0ns);
    const Duration untried = ways_[at] + std::max(passage.trouble - told, 0ns);
    passage.ways.push_back(last > 0ns ? taken : was_missed ? Duration::max() : untried);
  }
  return passage;
}

Duration Hindsight::time_too_short(Supply supply, const Passage& passage, std::size_t paths) const {
  const Duration slowest = ways_[paths - 1];
  Duration enough =
      paths == passage.paths ? passage.enough : all_but_the_latest(std::span(passage.ways).first(paths));
  if (paths > passage.paths) enough = std::min(enough, std::max(passage.enough, slowest + passage.trouble));
  if (enough <= slowest + kHandling) return 0ns;

  const Duration sending = FrameTimeline::venue_pacing(supply.rate()) + kHandling;
  if (paths == ways_.size()) return enough + sending;
  // From then on, it takes one path more. A gateway decides that by its own probes, with all their noise.
  const auto more = std::span(ways_).first(paths + 1);
  const Duration next =
      paths == 1 ? least_crossing_time(supply, more) : easy_crossing_time(supply.rate(), more) + kNoise / 2;
  return std::min(enough, next - sending) + sending;
}

}  // namespace framelock
