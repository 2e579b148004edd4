#include "router/catalogue/member.h"

#include "router/production/life.h"

namespace framelock {
namespace {

/// No frame waits for a tick, so the lead need only cover the longest round of voting.
constexpr Duration kLead = 500ms;
/// A router that starts, or a cold start, takes less than this.
constexpr Duration kAlarmAfter = 5s;

}  // namespace

CatalogueMember::CatalogueMember(Node& node, schedule::Store& store, MonoTime now, int place, Entries entries)
    : node_(node),
      place_(place),
      entries_(std::move(entries)),
      member_({catalogue::kId, place, life_of(node.host(), store, now, catalogue::kRate),
               [this](FrameNumber tick) { return batch_for(tick); }},
              store.load(catalogue::kId)),
      saver_(store, node.host().port(kControlThread)),
      ran_at_(now) {}

void CatalogueMember::on_show() {
  production_ = {.id = catalogue::kId, .routers = node_.show().catalogue};
  usual_hops_ = schedule::usual_hops(node_.show(), production_);
}

bool CatalogueMember::on_report(MonoTime now, Id from, const schedule::Report& report) {
  for (const int peer : schedule::peers_of(place_)) {
    if (production_.routers.at(peer) != from) continue;
    member_.receive(now, peer, report);
    return true;
  }
  return false;
}

MonoTime CatalogueMember::poll(MonoTime now) {
  for (const int peer : schedule::peers_of(place_)) {
    const Id router = production_.routers.at(peer);
    node_.keep(now, router, Attention::kSteady);
    links_.at(peer) = measure_hop(links_.at(peer), node_.link(now, router));
  }
  if (saver_.take_finished()) member_.saved();
  schedule::Effects effects = member_.poll(
      now, {node_.timebase(), catalogue::kRate, production_, kLead, links_, usual_hops_, node_.is_time_confirmed()});
  for (const auto& report : effects.reports)
    node_.send(now, production_.routers.at(report.to), Topic::kSchedule, report, Haste::kPrompt);
  if (effects.save) saver_.start(catalogue::kId, std::move(*effects.save));
  // Nothing in its state has a date, so clocks that were ahead leave nothing in doubt.
  if (member_.doubt() == schedule::Doubt::kAhead) member_.give_order();
  if (is_running(now)) ran_at_ = now;
  return std::min(effects.wake, now + 100ms);
}

CommandBatch CatalogueMember::batch_for(FrameNumber tick) {
  CommandBatch batch;
  if (offered_ <= member_.committed() || offered_ > tick) batch.catalogue = entries_();
  if (!batch.empty()) offered_ = tick;
  return batch;
}

bool CatalogueMember::is_running(MonoTime now) const {
  return member_.trusted() && node_.timebase().locked &&
         time_of(member_.committed()) > node_.timebase().show(now) - 2 * kLead;
}

bool CatalogueMember::is_settled(MonoTime now) const {
  return is_running(now) && state().tick <= member_.durable();
}

ShowTime CatalogueMember::time_of(FrameNumber tick) { return catalogue::kRate.capture(tick) - kLead; }

void CatalogueMember::add_status(MonoTime now, Status& status) const {
  status.add("catalogue_votes", {}, member_.votes() ? 1 : 0);
  if (member_.needs_order()) {
    status.alarm("start_needs_order", std::string(catalogue::kName),
                 "Two of the catalogue's routers have empty, damaged or old disks, so the show cannot be "
                 "changed. Restore a disk, or order a start from the newest version that any of them has.");
  } else if (now > ran_at_ + kAlarmAfter) {
    status.alarm("catalogue_down", node_.self().name,
                 "This router is not in touch with a running catalogue, so the show may not be open to change. "
                 "Nothing on air depends on that.",
                 "", now - ran_at_);
  }
}

}  // namespace framelock
