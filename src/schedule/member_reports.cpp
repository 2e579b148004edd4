// When a member reports to a peer, and how much it says.
#include "schedule/member.h"
#include "wire/codec.h"

namespace framelock::schedule {
namespace {

/// A ceiling is this far past the clock, plus the lead. A restarted router waits about that long for its
/// vote.
constexpr Duration kReach = 500ms;
/// What a peer may take to confirm something, beyond the round trip.
constexpr Duration kConfirmTime = 100ms;

/// What a peer must hear at once. `closing` is among it, so there is a report each tick.
auto urgent_part(const Standing& standing) {
  return std::tie(standing.roster, standing.firm, standing.starting, standing.wants_ledger, standing.first,
                  standing.saved, standing.closing);
}

}  // namespace

FrameNumber Member::grant(int peer, const Conditions& conditions) {
  // The slower of two clocks, so that one wrong clock cannot push a restarted router's floor out of reach.
  const FrameNumber present =
      std::min(closing_.value_or(kNoTick), peers_[peer].standing.closing.value_or(kNoTick));
  const FrameNumber ceiling =
      std::max(present, ledger_.next) + conditions.rate.frames_in(kReach + conditions.lead);
  high_ = std::max(high_, ceiling);
  return ceiling;
}

std::optional<Report> Member::report_to(int peer, MonoTime now, const Conditions& conditions) {
  Peer& other = peers_[peer];
  const Standing mine = standing();
  const Duration round_trip = 2 * hops_.measured()[third_of(self_, peer)] + kConfirmTime;
  const FrameNumber recent = ledger_.next - conditions.rate.frames_in(round_trip);

  const bool may_catch_up =
      (now >= other.catch_up_due || other.next >= other.catch_up_to) && is_heard(peer, now, conditions);
  const bool asked = may_catch_up && other.standing.wants_ledger && other.standing.roster == mine.roster &&
                     mine.firm && (joined() || mine.first);
  const bool behind = may_catch_up && joined() && is_member(peer) && other.next < recent;
  if (!asked && !behind && !slots_.has_news_for(peer) && now < other.report_due &&
      urgent_part(mine) == urgent_part(other.told)) {
    return std::nullopt;
  }

  Report report{.production = setup_.production,
                .from = static_cast<std::uint8_t>(self_),
                .to = static_cast<std::uint8_t>(peer),
                .rate = setup_.life.rate,
                .third_delay_us = static_cast<std::uint32_t>(hops_.measured()[peer] / 1us),
                .third_up = conditions.links[third_of(self_, peer)].up};
  if (joined()) {
    report.checksum = cross_check_.checksum();
    report.ceiling = grant(peer, conditions);
    if (behind || now >= other.repeat_due) {
      slots_.repeat_batches(peer);
      other.repeat_due = now + round_trip;
    }
    const bool needs_ledger = behind && other.next < slots_.first();
    slots_.tell(peer, behind && !needs_ledger ? other.next : std::max(other.next, recent), report);
    if (needs_ledger) report.ledger = encode(ledger_);
  }
  if (asked) report.ledger = encode(ledger_);
  if (asked || behind) {
    other.catch_up_due = now + round_trip;
    other.catch_up_to = behind ? ledger_.next : kForever;
  }
  report.standing = other.told = standing();
  other.report_due = now + conditions.rate.period() + kGiveUpAfter;
  return report;
}

}  // namespace framelock::schedule
