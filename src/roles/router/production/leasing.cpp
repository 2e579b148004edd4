#include "router/production/leasing.h"

#include "show/crossing.h"
#include "show/placing/carriers.h"

namespace framelock {
namespace {

/// Routers that disagree on whether a receiver is alive would otherwise change the list in every tick.
constexpr Duration kBetweenChanges = 250ms;
/// A lease also tells of frames that were handed on this long ago, for a receiver whose clock is behind.
constexpr Duration kLookBack = 100ms;
constexpr Duration kAlarmHold = 5s;

/// Whether any camera's frames reach the hub before their tick is closed. If not, a lease would have nothing
/// to send ahead, and would only slow a cut whenever a receiver stops (journal/world-saturday.md).
bool has_slack(const Show& show, const Production& production, Id hub) {
  return std::ranges::any_of(production.venues, [&](Id venue) {
    const Site& site = show.sites.at(venue);
    Duration way = kMaxDelay;
    for (const Id gateway : site.gateways)
      way = std::min(way, std::ranges::min(usual_ways(show, show.nodes.at(gateway).site, hub)));
    return std::ranges::any_of(site.cameras, [&](Id camera) {
      return show.flows.at(camera).intake + way + schedule::kLeastLead < production.longest_delay();
    });
  });
}

}  // namespace

void Leasing::on_show(const Production& production) {
  production_ = &production;
  recipients_.clear();
  const Show& show = node_.show();
  may_lease_ = production.leases && has_slack(show, production, node_.self().site) &&
               routers_at(show, production, node_.self().site).size() == production.routers.size() &&
               carriers_at(show, production, node_.self().site) == carriers_of(production);
  for (const Id output : production.outputs) {
    for (const Delivery& delivery : show.outputs.at(output).deliveries) {
      if (show.nodes.at(delivery.receiver).site != node_.self().site) continue;
      Recipient& recipient = recipients_[delivery.receiver];
      recipient.outputs.push_back(output);
      recipient.window = std::max(recipient.window, delivery.window);
    }
  }
}

void Leasing::poll(MonoTime now) {
  const ScheduleState& state = member_.state();
  if (const std::optional<Hold> hold = lessor_.take_request()) {
    for (const auto& holder : state.leases.holders) {
      if (recipients_.contains(holder.first))
        node_.send(now, holder.first, Topic::kLease, LeaseMessage{production_->id, *hold});
    }
  }

  const schedule::TickRange ticks = member_.airable();
  if (ticks.empty() || !node_.timebase().locked || leased_ == ticks.last) return;
  const FrameNumber told = std::exchange(leased_, ticks.last);
  // Copies that were sent ahead before a reload or a move ended the leases still need a word on what was
  // decided.
  if (!may_lease_ && first_unleased_frame(state.leases, state.rate, told) == told) return;
  for (const auto& [receiver, recipient] : recipients_) {
    node_.keep(now, receiver, Attention::kActive);
    // It counts back from the tick, since this router's clock or delay may not be the receiver's.
    const Duration unplayed = state.lead + production_->slack + recipient.window + kLookBack;
    const FrameNumber first =
        std::max(ticks.first, ticks.last - state.rate.frames_in(std::min(unplayed, kHistory)));
    node_.send(now, receiver, Topic::kLease,
               LeaseMessage{production_->id,
                            write_lease(state, ticks.first, ticks.last, receiver, recipient.outputs, first)});
  }
}

Holders Leasing::changes_of_holders(MonoTime now) {
  if (now < next_change_) return {};
  std::set<Id> reachable;
  for (const auto& recipient : recipients_) {
    // A take would wait for the lease of one that has been switched off.
    if (node_.show().nodes.at(recipient.first).is_drained) continue;
    if (may_lease_ && node_.link(now, recipient.first).up) reachable.insert(recipient.first);
  }
  Holders changes = lessor_.take_changes(member_.state().leases, reachable);
  if (!changes.empty()) next_change_ = now + kBetweenChanges;
  return changes;
}

void Leasing::note_slow_cut(MonoTime now) {
  ++slow_cuts_;
  alarm_until_ = now + kAlarmHold;
}

void Leasing::add_status(MonoTime now, Status& status, const Labels& labels) const {
  if (now < alarm_until_) {
    status.alarm("cuts_slow", production_->name,
                 "A take had to wait for a lease to run out: a receiver did not answer this router in time, "
                 "or this machine is short of cores.");
  }
  status.add("schedule_slow_cuts_total", labels, static_cast<double>(slow_cuts_));
  status.add("schedule_lease_holders", labels, static_cast<double>(member_.state().leases.holders.size()));
}

}  // namespace framelock
