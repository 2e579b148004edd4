#include "router/earlier_routers.h"

namespace framelock {
namespace {

constexpr Duration kAskEvery = 50ms;
/// A router that waits longer than this for its peers leaves the asking to them.
constexpr Duration kAskFor = 10s;

}  // namespace

bool EarlierRouters::is_blank(Id production) const {
  const schedule::Stored stored = store_.load(production);
  return stored.snapshot.empty() && stored.custody == schedule::Custody::kKept;
}

MonoTime EarlierRouters::poll(MonoTime now) {
  if (asking_.empty()) return kNever;
  if (now < next_round_) return next_round_;
  const Show& show = node_.show();
  std::erase_if(asking_, [&](const auto& asked) {
    return now > asked.second + kAskFor || !show.productions.contains(asked.first) || !is_blank(asked.first);
  });
  for (const auto& [production, since] : asking_) {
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
                 schedule::Report{.production = report.production, .from = schedule::kMembers});
    return false;
  }
  if (asking_.erase(report.production) == 0 || !is_blank(report.production)) return false;
  store_.set_custody(report.production, schedule::Custody::kElsewhere);
  return true;
}

}  // namespace framelock
