#include "desk/api/panels/tally.h"

namespace framelock {
namespace {

constexpr Duration kUpdatePeriod = 10ms;
constexpr Duration kRefreshPeriod = 1s;

}  // namespace

Tally::Tally(ApiContext& context, Node& desk) : context_(context) {
  desk.add_reporter([sender = sender_](Status& status) { sender->report(status); });
  context_.thread.every(kUpdatePeriod, [this] { update(); });
}

void Tally::update() {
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
      has_news |= listener.lookout.has_news(snapshot, show.productions.at(production));
    }
    // A cut upstream changes the lamps only when it has come through the cascade, which no lookout sees.
    if (has_news || listener.has_cascade) tell_changes(snapshot, config, listener);
    sender_->send(config.to,
                  listener.displays.refresh(context_.desk_handle.now(), kRefreshPeriod, show, api.cameras));
  }
}

/// While a production is not live its lamps stay as they were, since the camera may well still be on air.
void Tally::tell_changes(const Snapshot& snapshot, const TallyConfig& config, Listener& listener) {
  if (!snapshot.time) return;
  const Show& show = *snapshot.show;
  // A desk that has just started must not put out lamps of which it knows nothing yet.
  bool knows_all = true;
  Routing routing;
  for (const Id production : listener.productions) {
    const Watched* watched = lookup(*snapshot.views, production);
    knows_all = knows_all && watched != nullptr && watched->view->changed != 0;
    if (watched != nullptr) add_routing(show, show.productions.at(production), *watched->view, routing);
  }
  const Lamps lamps = lit_sources(show, config.productions, routing, *snapshot.time);
  sender_->send(config.to, listener.displays.set(show, context_.self().api.cameras, lamps, knows_all));
}

}  // namespace framelock
