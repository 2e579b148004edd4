#include "router/production/tally_watchers.h"

namespace framelock {
namespace {

/// For a gateway whose clock is a little behind.
constexpr Duration kClockError = 200ms;
/// A share has the cuts that are captured within this time. It is made again long before that has passed.
constexpr Duration kLookAhead = 10s;

/// Lamps show what any production has between its capture and its air, which may be by way of this one.
Routing routing_for_lamps(const Show& show, Id production, const ScheduleState& state, ShowTime time) {
  Duration longest{};
  for (const auto& [id, each] : show.productions) longest = std::max(longest, each.longest_delay());
  const View view = view_between(state, show.rate.frame_at(time - longest - kClockError) - 1,
                                 show.rate.frame_from(time + kLookAhead));
  Routing routing;
  add_routing(show, show.productions.at(production), view, routing);
  return routing;
}

}  // namespace

void TallyWatchers::on_show() {
  const Show& show = node_.show();
  auto before = std::exchange(watchers_, {});
  for (const Id venue : show.venue_order) {
    for (const Id gateway : show.sites.at(venue).gateways) {
      if (show.nodes.at(gateway).api.tally.empty()) continue;
      std::set<Id> showing = productions_showing(show, venue);
      if (showing.contains(production_))
        watchers_[gateway] = {venue, std::move(showing), before[gateway].request, before[gateway].until};
    }
  }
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
  for (auto& [gateway, watcher] : watchers_) {
    if (now >= watcher.until) continue;
    bool is_news = false;
    if (std::exchange(watcher.changed, state.changed) != state.changed ||
        now >= watcher.made + kLookAhead / 2) {
      if (!routing) routing = routing_for_lamps(show, production_, state, node_.timebase().show(now));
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
