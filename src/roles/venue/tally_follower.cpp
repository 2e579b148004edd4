#include "venue/tally_follower.h"

namespace framelock {
namespace {

constexpr Duration kRequestPeriod = 200ms;
/// Twins share their lamps, and one that is cut off or stopped puts them out. The other soon lights them
/// again.
constexpr Duration kRefreshPeriod = 200ms;
/// The links and the clock come first.
constexpr Duration kFirstReportWithin = 5s;

/// Those that can put the venue on air, and those through which they can.
std::set<Id> productions_to_follow(const Show& show, const NodeConfig& gateway) {
  std::vector<Id> on_air;
  for (const TallyConfig& listener : gateway.api.tally) {
    std::ranges::copy_if(listener.productions, std::back_inserter(on_air), [&](Id production) {
      return std::ranges::any_of(show.productions.at(production).outputs,
                                 [&](Id output) { return show.outputs.at(output).is_on_air; });
    });
  }
  std::set<Id> productions = with_upstream(show, on_air);
  const std::set<Id> showing = productions_showing(show, gateway.venue());
  std::erase_if(productions, [&](Id production) { return !showing.contains(production); });
  return productions;
}

/// A venue's groups share one list of displays, and each leaves the others' cameras alone.
bool works_lamp_of(const Show& show, const NodeConfig& gateway, Id source) {
  const Flow* flow = lookup(show.flows, source);
  return flow == nullptr || gateway.sends(*flow);
}

/// A twin would work the lamps on.
TallyWill will_of(const Show& show, const NodeConfig& gateway) {
  if (show.twin_of(gateway.id)) return {};
  std::vector<Buffer> dark;
  dark.reserve(gateway.api.cameras.size());
  for (std::size_t display = 0; display < gateway.api.cameras.size(); ++display) {
    if (const Id source = gateway.api.cameras[display]; works_lamp_of(show, gateway, source))
      dark.push_back(tsl_display(display, Lamp::kOff, show.name_of(source)));
  }
  TallyWill will;
  for (const TallyConfig& listener : gateway.api.tally) will.push_back({listener.to, dark});
  return will;
}

}  // namespace

void TallyFollower::on_show(MonoTime now) {
  if (outlet_ == nullptr) return;
  const std::vector<TallyConfig>& listeners = node_.self().api.tally;
  std::map<Address, Displays> kept;
  for (const TallyConfig& listener : listeners) kept.insert(listeners_.extract(listener.to));
  darken();  // Those that the file no longer has.
  listeners_ = std::move(kept);
  outlet_->forget_all_but(listeners);
  if (TallyWill will = will_of(node_.show(), node_.self()); will != will_)
    outlet_->send_after_a_crash(will_ = std::move(will));
  auto before = std::exchange(productions_, {});
  for (const Id id : productions_to_follow(node_.show(), node_.self())) {
    productions_[id] = std::move(before.try_emplace(id, Followed{now}).first->second);
    for (const Id router : node_.show().productions.at(id).routers) node_.keep(now, router, Attention::kIdle);
  }
  next_look_ = now;
}

void TallyFollower::on_report(MonoTime now, const Message& message) {
  auto report = decode<TallyReport>(message.body);
  Followed* followed = report ? lookup(productions_, report->production) : nullptr;
  if (followed == nullptr || report->asked > now || report->asked < followed->since) return;
  if (report->twin && (now >= twin_lapses_ || report->twin->sent > twin_.sent)) {
    twin_ = *report->twin;
    twin_lapses_ = std::max(twin_lapses_, report->asked + kTallyLife);
  }
  if (followed->is_fresh(now)) {
    if (report->committed < followed->report->committed) return;
    report->asked = std::max(report->asked, followed->report->asked);
  }
  if (!followed->is_fresh(now) || report->routing != followed->report->routing) next_look_ = now;
  followed->report = std::move(report);
}

MonoTime TallyFollower::poll(MonoTime now) {
  if (outlet_ == nullptr || node_.self().api.tally.empty()) return kNever;
  if (now < next_look_) return next_look_;
  const std::set<Id> before = std::exchange(hears_, heard(now));
  if (hears_ != before || now >= next_request_) ask(now);
  light_lamps(now);
  return next_look_ = beat_after(now);
}

std::set<Id> TallyFollower::heard(MonoTime now) const {
  std::set<Id> productions;
  for (const auto& [id, followed] : productions_) {
    if (followed.is_fresh(now) && node_.timebase().locked) productions.insert(id);
  }
  return productions;
}

void TallyFollower::ask(MonoTime now) {
  next_request_ = now + kRequestPeriod;
  for (const auto& [id, followed] : productions_) {
    for (const Id router : node_.show().productions.at(id).routers) {
      node_.send(now, router, Topic::kTallyRequest, TallyRequest{id, now, hears_},
                 followed.is_fresh(now) ? Haste::kRoutine : Haste::kUrgent);
    }
  }
}

void TallyFollower::light_lamps(MonoTime now) {
  const Show& show = node_.show();
  const ApiConfig& api = node_.self().api;
  const bool is_locked = node_.timebase().locked;
  Routing routing;
  for (const Id id : hears_) {
    const Routing& share = productions_.at(id).report->routing;
    routing.insert(share.begin(), share.end());
  }
  // Twins share their lamps. One that is in doubt must not fight one that knows, or may know, what it does
  // not.
  const bool is_current = is_locked && hears_.size() == productions_.size();
  const bool has_word = now < twin_lapses_;
  const bool has_the_say = is_current || !show.twin_of(node_.self().id) ||
                           (has_word && std::ranges::includes(hears_, twin_.hears));
  if (!has_the_say && has_word && std::ranges::includes(twin_.hears, hears_)) return;
  const auto is_sure = [&](Id source, Lamp lamp) {
    return works_lamp_of(show, node_.self(), source) && (has_the_say || lamp == Lamp::kRed);
  };
  for (const TallyConfig& listener : api.tally) {
    const Lamps lamps =
        is_locked ? lit_sources(show, listener.productions, routing, node_.timebase().show(now)) : Lamps{};
    Displays& displays = listeners_[listener.to];
    outlet_->send(listener.to, displays.set(show, api.cameras, lamps, is_sure));
    outlet_->send(listener.to, displays.refresh(now, kRefreshPeriod, show, api.cameras));
  }
}

void TallyFollower::darken() {
  for (auto& [to, displays] : listeners_)
    outlet_->send(to, displays.darken(node_.show(), node_.self().api.cameras));
}

void TallyFollower::report(MonoTime now, Status& status) const {
  for (const auto& [id, followed] : productions_) {
    if (followed.is_fresh(now) || (!followed.report && now < followed.since + kFirstReportWithin)) continue;
    status.alarm(
        "tally_stale", node_.show().name_of(id),
        "No router says what this production shows, so it lights no lamp at " + node_.self().name + ".");
  }
}

}  // namespace framelock
