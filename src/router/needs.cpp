#include "router/needs.h"

#include <algorithm>
#include <functional>

#include "media/packet.h"
#include "router/recipe.h"
#include "schedule/sound_levels.h"
#include "show/crossing.h"
#include "show/placement.h"
#include "show/shuffles.h"

namespace framelock {
namespace {

std::vector<Duration> ways_of(const std::vector<PathHealth>& paths) {
  std::vector<Duration> ways;
  std::ranges::transform(paths, std::back_inserter(ways), &PathHealth::way);
  return ways;
}

Path quickest_path_of(const LinkHealth& link) {
  const auto rank = [](const PathHealth& path) { return std::pair(!path.up, path.delay); };
  return static_cast<Path>(std::ranges::min_element(link.paths, {}, rank) - link.paths.begin());
}

void keep_if_any(std::vector<PathHealth>& paths, const auto& is_kept) {
  if (std::ranges::any_of(paths, is_kept)) std::erase_if(paths, std::not_fn(is_kept));
}

/// A standby that cannot reach the other waits for no receipt.
Id first_replica_of(const Show& show, const Output& output, const std::vector<Id>& out_of_reach) {
  if (output.deliveries.empty()) return {};
  const Id standby = standby_of(show, output, show.nodes.at(output.deliveries.front().receiver).site);
  const Id first = output.replicas[output.replicas[0] == standby ? 1 : 0];
  return std::ranges::count(out_of_reach, first) > 0 ? standby : first;
}

}  // namespace

bool makes(const Output& output, Id router) { return std::ranges::count(output.replicas, router) > 0; }

bool is_replica(const Show& show, const Production& production, Id router) {
  return std::ranges::any_of(production.outputs,
                             [&](Id output) { return makes(show.outputs.at(output), router); });
}

Mergers::Mergers(const Show& show, const Production& production, Id hub,
                 const std::vector<Id>& out_of_reach) {
  if (show.protection != Protection::kDuplicate) return;
  std::ranges::copy_if(production.routers, std::back_inserter(replicas_), [&](Id router) {
    return show.nodes.at(router).site == hub && is_replica(show, production, router) &&
           std::ranges::count(out_of_reach, router) == 0;
  });
}

Id Mergers::of(Id camera) const {
  return replicas_.empty() ? Id{}
                           : replicas_[static_cast<std::uint32_t>(camera) / kMaxWorkers % replicas_.size()];
}

std::vector<Subscription> frames_on_air(const Show& show, const Output& output, const OutputCuts& cuts,
                                        Duration delay, FrameNumber oldest, FrameNumber horizon) {
  std::vector<Subscription> subscriptions;
  for (auto cut = cuts.cuts.begin(); cut != cuts.cuts.end() && cut->frame <= horizon; ++cut) {
    const FrameNumber last = cut + 1 == cuts.cuts.end() ? kForever : cut[1].frame - 1;
    if (last < oldest) continue;
    const Cut& before = cut == cuts.cuts.begin() ? *cut : cut[-1];
    for (const Id id : output.flows()) {
      const Recipe recipe = recipe_of(show, id, *cut, before);
      for (const Id flow : named_sources(recipe.flows))
        subscriptions.push_back({flow, cut->frame, last, Priority::kOnAir, delay});
      if (recipe.outgoing != Id{})
        subscriptions.push_back({recipe.outgoing, cut->frame, cut->frame, Priority::kOnAir, delay});
      for (const Id sound : sounds_in(recipe.picks))
        subscriptions.push_back({sound, cut->frame, last, Priority::kOnAir, delay});
      for (const Id sound : sounds_in(recipe.outgoing_picks))
        subscriptions.push_back({sound, cut->frame, cut->frame, Priority::kOnAir, delay});
    }
  }
  return subscriptions;
}

std::vector<Subscription> frames_kept_warm(const Show& show, const Production& production,
                                           const CutList& cut_list, FrameNumber oldest, FrameNumber horizon,
                                           Id hub, const std::vector<Id>& out_of_reach) {
  // A venue chooses paths and a pace that only just fit, so while the delay changes it is told the shorter.
  const Duration delay =
      std::min(production.delay_at(show.rate, oldest), production.delay_at(show.rate, horizon));
  std::vector<Subscription> subscriptions;
  std::set<const Show*> older_settings;
  for (const auto& [id, output] : *cut_list.outputs) {
    for (const Cut& cut : output.cuts) {
      if (cut.settings) older_settings.insert(cut.settings.get());
    }
    // One that only the other routers' show files have is not made here.
    const Output* config = lookup(show.outputs, id);
    const std::size_t its_first = subscriptions.size();
    if (config != nullptr)
      std::ranges::copy(frames_on_air(show, *config, output, delay, oldest, horizon),
                        std::back_inserter(subscriptions));
    for (const Standby& standby : output.standby) {
      if (standby.first > horizon) continue;
      subscriptions.push_back({standby.camera, standby.first, kForever,
                               standby.imminent ? Priority::kOnAir : Priority::kPreview, delay});
      if (standby.backlog < standby.first)
        subscriptions.push_back(
            {standby.camera, standby.backlog, standby.first - 1, Priority::kBacklog, delay});
    }
    const Id first_replica = config != nullptr ? first_replica_of(show, *config, out_of_reach) : Id{};
    for (Subscription& subscription : std::span(subscriptions).subspan(its_first))
      subscription.first_replica = first_replica;
  }
  const Mergers mergers(show, production, hub, out_of_reach);
  for (const Id camera : production.carried) {
    subscriptions.push_back({camera, 0, kForever, Priority::kCarried, delay});
    subscriptions.back().first_replica = mergers.of(camera);
  }
  Followers followers(show, production);
  // Until a version's frame, a cut brings the sounds that follow it by the older file.
  for (const Show* older : older_settings) followers.add(*older, older->productions.at(production.id));
  for (const Id sound : followers.standing())
    subscriptions.push_back({sound, 0, kForever, Priority::kPreview, delay});
  for (std::size_t at = 0, leaders = subscriptions.size(); at < leaders; ++at) {
    for (const Id flow : followers.of(subscriptions[at].flow)) {
      subscriptions.push_back(subscriptions[at]);
      subscriptions.back().flow = flow;
    }
  }
  for (Subscription& subscription : subscriptions) subscription.production = production.id;
  return subscriptions;
}

Need time_need(const Show& show, const Subscription& frames, Id output, const LinkHealth& venue) {
  constexpr Duration kMargin = 2ms;
  const Flow& flow = show.flows.at(frames.flow);
  const Supply supply(show.rate, flow);
  std::vector<PathHealth> paths;
  std::ranges::copy_if(venue.paths, std::back_inserter(paths),
                       [](const PathHealth& path) { return path.up || path.delay > 0ns; });
  if (paths.empty()) paths.push_back({.delay = venue.delay});
  // A path that seems down may be back before a resend leaves, and the gateway knows best whether it is.
  keep_if_any(paths, &PathHealth::was_just_up);
  const Duration quickest = std::ranges::min(paths, {}, &PathHealth::delay).delay;
  keep_if_any(paths, &PathHealth::up);

  const Crossing crossing = plan_crossing(supply, ways_of(paths), frames.delay - flow.intake);
  // A path that is in trouble is not waited for: parity stands in for it.
  Duration slowest{};
  for (const PathHealth& path : paths)
    slowest = std::max(slowest, crossing.takes(path.way()) ? path.ordinary_way() : 0ns);
  return {frames,
          output,
          flow.intake + crossing.pacing + slowest + kMargin,
          2 * quickest + PathHealth::kOrdinaryJitter,
          static_cast<int>(usual_shape(show, flow).symbols),
          placed_as(show, flow.id),
          quickest_path_of(venue)};
}

const Cut* cut_at(const OutputCuts& output, FrameNumber frame) {
  const auto after = std::ranges::upper_bound(output.cuts, frame, {}, &Cut::frame);
  return after == output.cuts.begin() ? nullptr : &*std::prev(after);
}

}  // namespace framelock
