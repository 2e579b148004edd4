#include "desk/api/panels/tally.h"

namespace framelock {
namespace {

constexpr Duration kUpdatePeriod = 10ms;
constexpr Duration kRefreshPeriod = 1s;
/// A desk that starts hears of its productions one by one. One that it has not heard by then is down.
constexpr Duration kAllHeardWithin = 2s;

std::int64_t desks_of(const Show& show, const Address& lamps) {
  const auto works_them = [&](const auto& node) {
    return node.second.role == Role::kDesk &&
           std::ranges::count(node.second.api.tally, lamps, &TallyConfig::to) > 0;
  };
  return std::ranges::count_if(show.nodes, works_them);
}

/// The cameras and sounds that this production could put on air, at first hand or through a cascade.
void add_cameras_of(const Show& show, Id production, std::set<Id>& cameras) {
  for (const Id each : with_upstream(show, {production})) {
    for (const Id id : show.productions.at(each).venues) {
      const Site& venue = show.sites.at(id);
      cameras.insert(venue.cameras.begin(), venue.cameras.end());
      cameras.insert(venue.sounds.begin(), venue.sounds.end());
    }
  }
}

/// Those that other desks may light at these lamps, for productions that this one does not send.
std::set<Id> cameras_of_others(const Show& show, const TallyConfig& own) {
  std::set<Id> cameras;
  for (const auto& [id, node] : show.nodes) {
    const auto other = std::ranges::find(node.api.tally, own.to, &TallyConfig::to);
    if (node.role != Role::kDesk || other == node.api.tally.end()) continue;
    for (const Id production : other->productions) {
      if (std::ranges::count(own.productions, production) == 0) add_cameras_of(show, production, cameras);
    }
  }
  return cameras;
}

/// Bookings may have been cancelled since.
void forget_cuts_after(FrameNumber frame, Routing& routing) {
  for (auto& [flow, crosspoints] : routing) {
    auto& program = crosspoints.program;
    if (!program.empty())
      program.erase(program.upper_bound(std::max(frame, program.begin()->first)), program.end());
  }
}

}  // namespace

Tally::Tally(ApiContext& context, Node& desk) : context_(context) {
  desk.add_reporter([sender = sender_](Status& status) { sender->report(status); });
  context_.thread.every(kUpdatePeriod, [this] { update(); });
}

void Tally::darken_those_that_left() {
  const Show& show = *context_.desk_handle.show();
  const ApiConfig& api = context_.self().api;
  const auto has_left = [&](const auto& listener) {
    return std::ranges::count(api.tally, listener.first, &TallyConfig::to) == 0;
  };
  for (auto& listener : listeners_) {
    if (has_left(listener) && desks_of(show, listener.first) == 0)
      sender_->send(listener.first, listener.second.displays.darken(show, api.cameras));
  }
  std::erase_if(listeners_, has_left);
}

void Tally::update() {
  darken_those_that_left();
  const ApiConfig& api = context_.self().api;
  sender_->forget_all_but(api.tally);
  if (api.tally.empty()) return;
  const Snapshot snapshot = context_.desk_handle.snapshot();
  const Show& show = *snapshot.show;
  for (const TallyConfig& config : api.tally) {
    Listener& listener = listeners_[config.to];
    bool has_news = std::exchange(listener.show, snapshot.show) != snapshot.show;
    if (has_news) {
      listener.productions = with_upstream(show, config.productions);
      listener.has_cascade = std::ranges::any_of(listener.productions,
                                                 [&](Id id) { return with_upstream(show, {id}).size() > 1; });
    }
    for (const Id production : listener.productions) {
      context_.desk_handle.follow(production);
      if (snapshot.is_live(production)) listener.live_at[production] = snapshot.frame().value_or(0);
      has_news |= listener.lookout.has_news(snapshot, show.productions.at(production));
    }
    // A cut upstream changes the lamps only when it has come through the cascade, which no lookout sees.
    if (has_news || listener.has_cascade || listener.is_starting) tell_changes(snapshot, config, listener);
    sender_->send(config.to,
                  listener.displays.refresh(context_.desk_handle.now(), kRefreshPeriod, show, api.cameras));
  }
}

/// While a production is not live its lamps stay as they were, since the camera may well still be on air. But
/// they are not said again, since it may not be.
void Tally::tell_changes(const Snapshot& snapshot, const TallyConfig& config, Listener& listener) {
  if (!snapshot.time) return;
  const Show& show = *snapshot.show;
  bool has_heard_all = true;
  std::size_t live = 0;
  Routing last_heard;
  std::set<Id> unheard;  // A production that has yet to be heard may have these on air.
  std::set<Id> contested = cameras_of_others(show, config);  // Another desk may know these to be on air.
  for (const Id production : listener.productions) {
    const Watched* watched = lookup(*snapshot.views, production);
    if (watched == nullptr || watched->view->changed == 0) {
      has_heard_all = false;
      add_cameras_of(show, production, unheard);
    }
    Routing own;
    if (watched != nullptr) add_routing(show, show.productions.at(production), *watched->view, own);
    if (!snapshot.is_live(production)) forget_cuts_after(listener.live_at[production], own);
    last_heard.merge(own);
    live += snapshot.is_live(production) ? 1 : 0;
    if (!snapshot.is_live(production) && desks_of(show, config.to) > 1)
      add_cameras_of(show, production, contested);
  }
  if (live > 0 && !listener.first_heard) listener.first_heard = snapshot.taken;
  listener.is_starting =
      !has_heard_all && (!listener.first_heard || snapshot.taken < *listener.first_heard + kAllHeardWithin);

  const Lamps lamps = lit_sources(show, config.productions, last_heard, *snapshot.time);
  Lamps confirmed = lamps;
  if (live < listener.productions.size()) {
    std::erase_if(last_heard, [&](const auto& flow) {
      return !snapshot.is_live(show.outputs.at(show.output_flows.at(flow.first).output).production);
    });
    confirmed = lit_sources(show, config.productions, last_heard, *snapshot.time);
  }
  const auto is_sure = [&](Id source, Lamp lamp) {
    if (lamp != Lamp::kRed && contested.contains(source)) return false;
    // A desk that has just started must not put out lamps of which it knows nothing yet.
    if (lamp == Lamp::kOff) return !unheard.contains(source) && (live > 0 || listener.productions.empty());
    const Lamp* by_the_live = lookup(confirmed, source);
    return by_the_live != nullptr && *by_the_live == lamp && (lamp == Lamp::kRed || !listener.is_starting);
  };
  sender_->send(config.to, listener.displays.set(show, context_.self().api.cameras, lamps, is_sure));
}

}  // namespace framelock
