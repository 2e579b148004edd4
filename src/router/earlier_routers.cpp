#include "router/earlier_routers.h"

#include "schedule/ledger.h"

namespace framelock {
namespace {

constexpr Duration kAskEvery = 50ms;
/// Enough to meet a router anywhere, and to be back on air within 4 s of a power cut if it is dead.
constexpr Duration kWaitForUnmet = 1500ms;
/// One that has a link is alive. If it has just started, it may spend 2 s on asking about its show file.
constexpr Duration kWaitForMet = 6s;
constexpr Duration kAskFor = 10s;

}  // namespace

void EarlierRouters::ask(Id production) {
  const Show& show = node_.show();
  Asking asking{store_.load(production).snapshot};
  for (const auto& [id, node] : show.nodes) {
    if (node.role == Role::kRouter) asking.silent.insert(id);
  }
  for (const Id member : show.productions.at(production).routers) asking.silent.erase(member);
  asking_.erase(production);
  if (is_unjoined(production, asking)) asking_[production] = std::move(asking);
}

bool EarlierRouters::are_awaited(MonoTime now, Id production) const {
  const Asking* asking = lookup(asking_, production);
  return asking != nullptr && std::ranges::any_of(asking->silent, [&](Id router) {
           return !asking->since ||
                  now < *asking->since + (asking->met.contains(router) ? kWaitForMet : kWaitForUnmet);
         });
}

bool EarlierRouters::is_unjoined(Id production, const Asking& asking) const {
  const schedule::Stored stored = store_.load(production);
  return stored.snapshot == asking.snapshot && stored.custody == schedule::Custody::kKept;
}

FrameNumber EarlierRouters::last_start_of(Bytes snapshot) const {
  if (snapshot.empty()) return schedule::kNoTick;
  const auto ledger = schedule::Ledger::read(snapshot);
  return ledger ? node_.show().rate.frame_at(ledger->state.rate.capture(ledger->first)) : 0;
}

MonoTime EarlierRouters::poll(MonoTime now) {
  if (asking_.empty()) return kNever;
  if (now < next_round_) return next_round_;
  const Show& show = node_.show();
  std::erase_if(asking_, [&](const auto& asked) {
    const auto& [production, asking] = asked;
    return asking.silent.empty() || (asking.since && now > *asking.since + kAskFor) ||
           !show.productions.contains(production) || !is_unjoined(production, asking);
  });
  const auto is_reached = [&](Id router) { return router == node_.self().id || node_.link(now, router).up; };
  for (auto& [production, asking] : asking_) {
    if (!asking.since && std::ranges::count_if(show.productions.at(production).routers, is_reached) >= 2)
      asking.since = now;
    for (const Id router : asking.silent) {
      node_.keep(now, router, Attention::kSteady);
      if (asking.since) {
        if (is_reached(router)) asking.met.insert(router);
        node_.send(now, router, Topic::kSchedule,
                   schedule::Report{.production = production, .wants_ledger = true});
      }
    }
  }
  return next_round_ = now + kAskEvery;
}

bool EarlierRouters::on_report(MonoTime now, Id from, const schedule::Report& report) {
  if (report.wants_ledger) {
    const FrameNumber last_start = last_start_of(store_.load(report.production).snapshot);
    node_.send(now, from, Topic::kSchedule,
               schedule::Report{.production = report.production, .standing = {.next = last_start}});
    return false;
  }
  Asking* asking = lookup(asking_, report.production);
  if (asking == nullptr || asking->silent.erase(from) == 0) return false;
  const FrameNumber theirs = report.standing.next;
  if (theirs == schedule::kNoTick || !is_unjoined(report.production, *asking)) return false;
  // A time to come is only that of wrong clocks.
  const bool ran_later = theirs > last_start_of(asking->snapshot) &&
                         theirs <= node_.show().rate.frame_at(node_.host().wall(now));
  if (ran_later) ++asking->later;
  // A production runs on three disks. One alone may be from a rehearsal, and must not outvote sound ones.
  if (!asking->snapshot.empty() && asking->later < 2) return false;
  asking_.erase(report.production);
  store_.set_custody(report.production, schedule::Custody::kElsewhere);
  return true;
}

}  // namespace framelock
