#include "router/router.h"

#include "router/needs.h"

namespace framelock {
namespace {

/// The plan is made again at each tick, and this often when there are none.
constexpr Duration kPlanInterval = 50ms;
/// Venues hear of a booked cut this long before its frame is captured.
constexpr Duration kAskAhead = 1s;

bool makes(const Output& output, Id router) { return std::ranges::count(output.replicas, router) > 0; }

bool is_replica(const Show& show, const Production& production, Id router) {
  return std::ranges::any_of(production.outputs,
                             [&](Id output) { return makes(show.outputs.at(output), router); });
}

double expected_bytes(const Show& show, Id router) {
  double bytes = 0;
  for (const auto& [id, production] : show.productions) {
    if (!is_replica(show, production, router)) continue;
    double mbps = 0;
    for (const Id output : production.outputs) {
      for (const Id camera : show.outputs.at(output).initial) mbps += 2 * show.cameras.at(camera).mbps;
    }
    for (const Id camera : production.carried) mbps += show.cameras.at(camera).mbps;
    bytes += bytes_in(mbps, production.longest_delay());
  }
  return bytes;
}

}  // namespace

Router::Router(NodeSetup setup, schedule::Store& store)
    : Node(std::move(setup)),
      crew_(*this, expected_bytes(show(), self().id), shared_),
      productions_(*this, *this, store) {
  shared_.plan.publish({shared_show()});
}

void Router::on_show(MonoTime now) {
  productions_.on_show(now);
  hold_ = {};
  for (const auto& [id, production] : show().productions) {
    if (std::ranges::count(production.routers, self().id) == 0) continue;
    hold_ = std::max(hold_, production.longest_delay());
    for (const Id venue : production.venues) keep(now, venue, Attention::kIdle);
  }
  next_plan_ = now;
}

void Router::on_message(MonoTime now, const Message& message) {
  if (message.topic == Topic::kSupply) {
    asker_.on_supply(now, message);
  } else {
    productions_.on_message(now, message);
  }
}

MonoTime Router::on_poll(MonoTime now) {
  const MonoTime schedule_wake = productions_.on_poll(now);
  if (productions_.take_changed() || now >= next_plan_) make_plan(now);
  for (const Gaps& gaps : shared_.resends.take()) {
    if (const Camera* camera = lookup(show().cameras, gaps.stream))
      send(now, camera->venue, Topic::kResend, gaps);
  }
  return std::min({schedule_wake, next_plan_, asker_.poll(now)});
}

void Router::make_plan(MonoTime now) {
  next_plan_ = now + kPlanInterval;
  for (const Aired& aired : shared_.aired.take()) log_.add(now, aired);
  if (!timebase().locked) return;

  const ShowTime time = timebase().show(now);
  AirPlan plan{shared_show(), hold_, productions_.rundowns()};
  std::map<Id, std::vector<Want>> wants;
  for (const auto& [id, rundown] : plan.rundowns) {
    const Production& production = show().productions.at(id);
    if (!is_replica(show(), production, self().id)) continue;
    for (const Id output : production.outputs) plan_output(now, show().outputs.at(output), rundown, plan);
    for (const Want& want :
         frames_kept_warm(production, rundown, production.first_due_from(show().rate, time),
                          show().rate.frame_at(time + kAskAhead))) {
      if (const Camera* camera = lookup(show().cameras, want.stream)) wants[camera->venue].push_back(want);
    }
  }
  asker_.ask(now, std::move(wants));

  const auto last = shared_.plan.get();
  const bool is_news = last->show != plan.show ||
                       !std::ranges::equal(last->needs, plan.needs, {}, &Need::frames, &Need::frames);
  shared_.plan.publish(std::move(plan));
  if (is_news) crew_.wake();
}

void Router::plan_output(MonoTime now, const Output& output, const Rundown& rundown, AirPlan& plan) {
  if (!makes(output, self().id)) return;
  auto& routes = plan.routes[output.id];
  for (const Delivery& delivery : output.deliveries) {
    keep(now, delivery.receiver, Attention::kActive);
    routes.push_back(route_to(show().nodes.at(delivery.receiver), link(now, delivery.receiver), output.id,
                              delivery.window + show().rate.period()));
  }

  const OutputRundown* cuts = lookup(*rundown.outputs, output.id);
  if (cuts == nullptr) return;
  const Production& production = show().productions.at(output.production);
  const ShowTime time = timebase().show(now);
  const FrameNumber oldest = production.first_due_from(show().rate, time);
  for (const Want& want : frames_on_air(*cuts, production.delay_at(show().rate, oldest), oldest,
                                        show().rate.frame_at(time + kPlanInterval))) {
    if (const Camera* camera = lookup(show().cameras, want.stream))
      plan.needs.push_back(need_for(now, *camera, want));
  }
}

Need Router::need_for(MonoTime now, const Camera& camera, const Want& want) {
  const LinkHealth& venue = link(now, camera.venue);
  return {want, send_span(show().rate) + venue.delay + 3ms, 2 * venue.delay};
}

FrameNumber Router::first_cold_frame(MonoTime now, const Production& production, const Camera& camera,
                                     ShowTime asked) {
  // A request that is slower than this is still served, from the venue's recent frames, with less slack.
  constexpr Duration kUsualJitter = 5ms;
  Duration way{};
  for (const Id router : production.routers) {
    if (!is_replica(show(), production, router)) continue;
    const Id hub = show().nodes.at(router).site;
    way = std::max(way, hub == self().site ? link(now, camera.venue).delay
                                           : show().usual_delay(hub, camera.venue) + kUsualJitter);
  }
  return show().rate.frame_from(asked + std::min(way, production.longest_delay()));
}

bool Router::is_shed(const Camera& camera) const {
  return std::ranges::count(asker_.supply(camera.venue).shed, camera.id) > 0;
}

bool Router::has_signal(MonoTime /*now*/, const Camera& camera) const {
  return std::ranges::count(asker_.supply(camera.venue).no_signal, camera.id) == 0;
}

void Router::on_status(MonoTime now, Status& status) {
  productions_.on_status(now, status);
  crew_.report(status);
  log_.report(now, show(), status);
}

}  // namespace framelock
