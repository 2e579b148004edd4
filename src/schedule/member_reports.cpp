// Whom a member reports to, when, and how much it says.
#include <set>

#include <boost/container/flat_set.hpp>
#include <boost/container/small_vector.hpp>
#include "schedule/member.h"

namespace framelock::schedule {
namespace {

/// What a peer may take to confirm something, beyond the round trip.
constexpr Duration kConfirmTime = 100ms;

/// What a router must hear at once. `closing` is among it, so there is a report each tick. Nothing waits for
/// the save of a tick past `changed`.
bool is_news(const Standing& standing, const Standing& told, FrameNumber changed) {
  const auto urgent_part = [&](const Standing& each) {
    std::optional<Starting> starting = each.starting;
    // Each report brings a new tick to quote. Two routers would answer each other without end.
    if (starting && starting->request) starting->request->next = 0;
    if (starting) starting->is_busy_with_ledger = false;
    return std::tuple(each.life, each.era, each.closing, starting, std::min(each.saved, changed + 1),
                      each.nominee);
  };
  return urgent_part(standing) != urgent_part(told);
}

}  // namespace

void Member::send_reports(MonoTime now, const Conditions& conditions, Effects& effects) {
  boost::container::small_flat_set<Id, 2 * std::size_t{kMembers}> routers;
  for (const Caller* caller : callers_.current()) {
    routers.insert(caller->node);
    if (!joined() && caller->seats)
      std::ranges::copy(caller->seats->routers(), std::inserter(routers, routers.end()));
  }
  if (joined()) {
    for (const int peer : peers_of(self_)) routers.insert(peers_[peer].node);
    // They may be running another generation, and one of the two must yield.
    if (ledger_.is_ruled_out_by(conditions.known))
      routers.insert(conditions.known.routers.begin(), conditions.known.routers.end());
  } else {
    routers.insert(conditions.wanted.begin(), conditions.wanted.end());
    for (const Seat& seat : seats().places) routers.insert(seat.node);
  }
  routers.erase(setup_.node);
  routers.erase(Id{});
  std::erase_if(told_, [&](const auto& each) { return !routers.contains(each.first); });

  const Standing mine = standing(now);
  for (const Id router : routers) {
    if (auto report = report_to(router, now, mine)) effects.reports.push_back(*std::move(report));
    effects.wake = std::min(effects.wake, told_[router].report_due);
  }
}

/// To the stayers a clone looks like a quick restart. Only the process that loses the seat can tell them.
Effects Member::last_words(MonoTime now) const {
  Effects effects;
  if (!has_met_its_clone_) return effects;
  for (const Id router : seats().routers()) {
    if (router == Id{} || router == setup_.node) continue;
    effects.reports.push_back({.production = setup_.production,
                               .to = router,
                               .rate = setup_.rate,
                               .standing = standing(now),
                               .has_met_its_clone = true});
  }
  return effects;
}

std::optional<int> Member::peer_at(Id router) const {
  for (const int peer : peers_of(self_)) {
    if (joined() && peers_[peer].node == router) return peer;
  }
  return std::nullopt;
}

Duration Member::round_trip_to(std::optional<int> peer) const {
  Duration hop{};
  for (const int other : peers_of(self_)) {
    if (peer ? other == peer : links_[other].up)
      hop = std::max(hop, hops_.measured()[third_of(self_, other)]);
  }
  return 2 * hop + kConfirmTime;
}

std::optional<Report> Member::report_to(Id router, MonoTime now, const Standing& mine) {
  Told& told = told_[router];
  const std::optional<int> peer = peer_at(router);
  Report report{
      .production = setup_.production, .to = router, .rate = setup_.rate, .heard = callers_.lives_of(router)};

  const Ledger* ledger = nullptr;
  bool has_new_ledger = false;
  for (const Caller* caller : callers_.current()) {
    if (caller->node != router) continue;
    report.wants_ledger |= wants_ledger_of(*caller);
    if (ledger == nullptr && callers_.is_heard(*caller) && (ledger = ledger_for(*caller)) != nullptr)
      has_new_ledger = give_ledger(now, *caller, *ledger, report);
  }

  const bool is_behind = peer && needs_catching_up(*peer, now) &&
                         (peers_[*peer].next >= slots_.first() || give_ledger_to_peer(now, *peer, report));
  if (!has_new_ledger && !is_behind && !(peer && slots_.has_news_for(*peer)) && now < told.report_due &&
      !is_news(mine, told.standing, state().changed) && report.heard == told.heard &&
      report.wants_ledger == told.wants_ledger)
    return std::nullopt;

  if (told.parcel) report.label = told.parcel->label;
  if (peer) tell_peer(*peer, now, is_behind, report);
  if (joined() && (!peer || !report.heard.empty() || !is_heard(*peer, now))) {
    report.seats = seats();
    report.lineage = ledger_.lineage();
  }
  report.serial = ++serial_;
  report.standing = told.standing = mine;
  told.heard = report.heard;
  told.wants_ledger = report.wants_ledger;
  told.report_due = now + setup_.rate.period() + kGiveUpAfter;
  return report;
}

/// A peer that is only a little behind soon hears the rest, unless this router came in past those ticks and
/// the two are all that can vote.
bool Member::needs_catching_up(int peer, MonoTime now) const {
  const Peer& other = peers_[peer];
  const Duration round_trip = round_trip_to(peer);
  if (!is_heard(peer, now) || (now < other.catch_up_due && other.next < other.catch_up_to)) return false;
  return other.next < ledger_.next - setup_.rate.frames_in(round_trip) ||
         (other.next < slots_.first() && now > committed_at_ + round_trip + silence());
}

void Member::tell_peer(int peer, MonoTime now, bool is_behind, Report& report) {
  Peer& other = peers_[peer];
  const Duration round_trip = round_trip_to(peer);
  report.third_delay_us = static_cast<std::uint32_t>(hops_.measured()[peer] / 1us);
  report.third_up = links_[third_of(self_, peer)].up;
  report.checksum = cross_check_.checksum();
  if (is_behind || now >= other.repeat_due) {
    slots_.repeat_batches(peer);
    other.repeat_due = now + round_trip;
  }
  const FrameNumber recent = ledger_.next - setup_.rate.frames_in(round_trip);
  const bool needs_ledger = is_behind && other.next < slots_.first();
  slots_.tell(peer, is_behind && !needs_ledger ? other.next : std::max(other.next, recent), report);
  if (other.parcel) report.label = other.parcel->label;
  if (!is_behind) return;
  other.catch_up_due = now + round_trip;
  other.catch_up_to = ledger_.next;
}

}  // namespace framelock::schedule
