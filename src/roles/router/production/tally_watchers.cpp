#include "router/production/tally_watchers.h"

#include "show/groups.h"

namespace framelock {
namespace {

/// For a gateway whose clock is a little behind.
constexpr Duration kClockError = 200ms;
/// A share has the cuts that are captured within this time. It is made again long before that has passed.
constexpr Duration kLookAhead = 10s;

/// Lamps show what any production has between its capture and its air, which may be by way of this one.
Routing routing_for_lamps(const Show& show, Id production, const ScheduleState& state, const Lamps& at_mixers,
                          ShowTime time) {
  Duration longest{};
  for (const auto& [id, each] : show.productions) longest = std::max(longest, each.longest_delay());
  const View view = view_between(state, show.rate.frame_at(time - longest - kClockError) - 1,
                                 show.rate.frame_from(time + kLookAhead));
  Routing routing;
  add_routing(show, show.productions.at(production), view, routing);
  for (const auto& [output, lamp] : at_mixers) {
    for (const Id flow : show.outputs.at(output).flows()) routing[flow].at_mixer = lamp;
  }
  return routing;
}

}  // namespace

void TallyWatchers::on_show() {
  const Show& show = node_.show();
  auto before = std::exchange(watchers_, {});
  for (const Id venue : with_groups(show, show.venue_order)) {
    for (const Id gateway : show.sites.at(venue).gateways) {
      if (show.nodes.at(gateway).api.tally.empty()) continue;
      std::set<Id> showing = productions_showing(show, venue);
      if (showing.contains(production_))
        watchers_[gateway] = {venue, std::move(showing), before[gateway].request, before[gateway].until};
    }
  }
  auto desks_before = std::exchange(mixer_desks_, {});
  for (const auto& [id, node] : show.nodes) {
    std::vector<Id> inputs;
    for (const MixerConfig& mixer : node.api.mixers) {
      for (const auto& [display, output] : mixer.inputs) {
        if (show.outputs.at(output).production == production_) inputs.push_back(output);
      }
    }
    if (!inputs.empty())
      mixer_desks_[id] = {std::move(inputs), desks_before[id].tally, desks_before[id].until};
  }
}

void TallyWatchers::on_mixer_tally(MonoTime now, Id desk, const MixerTally& tally) {
  MixerDesk* known = lookup(mixer_desks_, desk);
  if (known == nullptr || (now < known->until && tally.sent < known->tally.sent)) return;
  known->tally = tally;
  known->until = now + kTallyLife;
}

Lamps TallyWatchers::lamps_at_mixers(MonoTime now) const {
  Lamps lamps;
  for (const auto& [id, desk] : mixer_desks_) {
    for (const Id output : desk.inputs) {
      const Lamp* said = now < desk.until ? lookup(desk.tally.outputs, output) : nullptr;
      lamps[output] = brighter(lamps[output], said == nullptr ? Lamp::kOff : *said);
    }
  }
  return lamps;
}

void TallyWatchers::on_request(MonoTime now, Id gateway, const TallyRequest& request) {
  Watcher* watcher = lookup(watchers_, gateway);
  if (watcher == nullptr) return;
  TallyRequest known = request;
  std::erase_if(known.hears, [&](Id production) { return !watcher->showing.contains(production); });
  if (Watcher* twin = twin_of(now, gateway); twin != nullptr && known.hears != watcher->request.hears)
    twin->awaits_answer = true;
  watcher->request = std::move(known);
  watcher->until = now + kTallyLife;
  watcher->awaits_answer = true;
}

TallyWatchers::Watcher* TallyWatchers::twin_of(MonoTime now, Id gateway) {
  const auto twin = node_.show().twin_of(gateway);
  Watcher* watcher = twin ? lookup(watchers_, *twin) : nullptr;
  return watcher != nullptr && now < watcher->until ? watcher : nullptr;
}

void TallyWatchers::tell(MonoTime now, const ScheduleState& state, FrameNumber committed) {
  const Show& show = node_.show();
  std::optional<Routing> routing;
  if (Lamps at_mixers = lamps_at_mixers(now); at_mixers != at_mixers_) {
    at_mixers_ = std::move(at_mixers);
    for (auto& [gateway, watcher] : watchers_) watcher.changed.reset();
  }
  for (auto& [gateway, watcher] : watchers_) {
    if (now >= watcher.until) continue;
    bool is_news = false;
    if (std::exchange(watcher.changed, state.changed) != state.changed ||
        now >= watcher.made + kLookAhead / 2) {
      if (!routing)
        routing = routing_for_lamps(show, production_, state, at_mixers_, node_.timebase().show(now));
      watcher.made = now;
      Routing share = share_of(show, watcher.venue, watcher.showing, *routing);
      is_news = share != watcher.share;
      watcher.share = std::move(share);
    }
    if (!std::exchange(watcher.awaits_answer, false) && !is_news) continue;
    TallyReport report{production_, watcher.request.sent, committed, watcher.share};
    if (const Watcher* twin = twin_of(now, gateway)) report.twin = twin->request;
    node_.send(now, gateway, Topic::kTally, report, is_news ? Haste::kUrgent : Haste::kRoutine);
  }
}

}  // namespace framelock
