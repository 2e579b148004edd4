#include "router/earlier_routers.h"

#include "schedule/ledger.h"

namespace framelock {
namespace {

constexpr Duration kAskEvery = 50ms;
/// A router that waits longer than this for its peers leaves the asking to them.
constexpr Duration kAskFor = 10s;

}  // namespace

void EarlierRouters::ask(MonoTime now, Id production) {
  asking_[production] = {now, store_.load(production).snapshot};
}

bool EarlierRouters::is_unjoined(Id production, const Asking& asking) const {
  const schedule::Stored stored = store_.load(production);
  return stored.snapshot == asking.snapshot && stored.custody == schedule::Custody::kKept;
}

FrameNumber EarlierRouters::last_start_of(Bytes snapshot) const {
  const auto ledger = schedule::Ledger::read(snapshot);
  return ledger ? node_.show().rate.frame_at(ledger->state.rate.capture(ledger->first)) : schedule::kNoTick;
}

MonoTime EarlierRouters::poll(MonoTime now) {
  if (asking_.empty()) return kNever;
  if (now < next_round_) return next_round_;
  const Show& show = node_.show();
  std::erase_if(asking_, [&](const auto& asked) {
    return now > asked.second.since + kAskFor || !show.productions.contains(asked.first) ||
           !is_unjoined(asked.first, asked.second);
  });
  for (const auto& [production, asking] : asking_) {
    const auto& members = show.productions.at(production).routers;
    for (const auto& [id, node] : show.nodes) {
      if (node.role != Role::kRouter || std::ranges::count(members, id) > 0) continue;
      node_.keep(now, id, Attention::kSteady);
      node_.send(now, id, Topic::kSchedule,
                 schedule::Report{.production = production, .to = schedule::kMembers});
    }
  }
  return next_round_ = now + kAskEvery;
}

bool EarlierRouters::on_report(MonoTime now, Id from, const schedule::Report& report) {
  if (report.to == schedule::kMembers) {
    const schedule::Stored stored = store_.load(report.production);
    if (stored.custody == schedule::Custody::kElsewhere && !stored.snapshot.empty())
      node_.send(now, from, Topic::kSchedule,
                 schedule::Report{.production = report.production,
                                  .from = schedule::kMembers,
                                  .standing = {.next = last_start_of(stored.snapshot)}});
    return false;
  }
  const Asking* asking = lookup(asking_, report.production);
  if (asking == nullptr || !is_unjoined(report.production, *asking)) return false;
  // A time to come is only that of wrong clocks.
  const FrameNumber theirs = report.standing.next;
  const bool ran_later = theirs > last_start_of(asking->snapshot) &&
                         theirs <= node_.show().rate.frame_at(node_.host().wall(now));
  if (!asking->snapshot.empty() && !ran_later) return false;
  asking_.erase(report.production);
  store_.set_custody(report.production, schedule::Custody::kElsewhere);
  return true;
}

}  // namespace framelock
