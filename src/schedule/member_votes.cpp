// When a member closes, gives up and contests slots. A clock says when, and the voting range whether.
#include "schedule/batch_seal.h"
#include "schedule/member.h"
#include "wire/codec.h"

namespace framelock::schedule {
namespace {

constexpr int kMostDoublings = 4;

BatchBytes bytes_of(const CommandBatch& batch) {
  return std::make_shared<const Buffer>(sealed(encode(batch)));
}

}  // namespace

MonoTime Member::vote(MonoTime now, const Conditions& conditions) {
  MonoTime wake = kNever;
  horizons_.note(now, ledger_.horizon());
  // Following the others needs no clock, and may decide a slot that would otherwise be given up.
  slots_.follow(voting_range());
  if (conditions.timebase.locked) {
    const Conditions lenient = lenient_conditions(now, conditions, lead_for_giving_up_);
    hops_.fit(now, lenient.lead);
    const FrameNumber closing = conditions.closed_by(now);
    closing_ = closing;
    close(now, closing, conditions);
    wake = conditions.closes(closing + 1);
    for (const int owner : peers_of(self_)) wake = std::min(wake, give_up(owner, now, lenient));
    slots_.follow(voting_range());
    commit(now);
    // Likewise many slots are given up at once, and a contest that began then would only get in the way.
    wake = std::min(wake, contest(now, lenient_conditions(now, lenient, lead_for_contests_)));
  }
  commit(now);
  // Slots that are overdue have just come within the horizon.
  const FrameNumber reached = horizons_.at(now);
  return closing_ > reached && ledger_.horizon() > reached ? now + 1ns : wake;
}

/// When the lead rises, many slots close at once, but only as each owner commits the change. Until they have
/// had time to be decided, lateness is judged by the old lead.
Conditions Member::lenient_conditions(MonoTime now, Conditions conditions, SettlingLead& lead) const {
  conditions.lead = lead.follow(now, conditions.lead, 2 * (decision_time(hops_.allowed()) + kLeadMargin));
  return conditions;
}

/// While its slots are being given up, a batch would only be lost, and an empty slot needs no ballot. But
/// routers that stood still together give up on each other, which says nothing once they are on time again.
bool Member::is_being_passed_over(MonoTime now, FrameNumber closing, const Conditions& conditions) {
  const bool is_late = now > conditions.closes(closing) + kGiveUpAfter / 2;
  const auto is_later = [&](int peer) {
    return votes_from(peer, now) <= closing && peers_[peer].standing.closing < closing;
  };
  if (std::exchange(last_closed_, closing) != closing && is_late &&
      std::ranges::all_of(peers_of(self_), is_later))
    all_were_late_ = closing;
  if (!is_late && slots_.last_passed_over() == all_were_late_) return false;
  const Duration hop = std::max(std::ranges::max(hops_.waits()), nearest_voter(now));
  return slots_.last_passed_over() >= closing - conditions.rate.frames_in(2 * hop);
}

void Member::close(MonoTime now, FrameNumber closing, const Conditions& conditions) {
  // The slow router of the three would also judge cameras by its own slow way to their venues.
  const auto [one, other] = peers_of(self_);
  const bool on_time = !is_being_passed_over(now, closing, conditions) &&
                       !(hops_.is_beyond_limit(one) && hops_.is_beyond_limit(other));
  // A batch needs only one peer. The other may give up on every slot early, by another clock or delay.
  const auto waits = [&](int member) {
    return closing >= slots_.first() && slots_.is_open_at(member, closing);
  };
  const auto would_vote = [&](int peer) { return waits(peer) && votes_from(peer, now) <= closing; };
  const bool is_open = waits(self_) && ((waits(one) && waits(other)) || would_vote(one) || would_vote(other));
  if (voting_range().contains(closing) && on_time && is_open &&
      closing - ledger_.next <= conditions.rate.frames_in(kMaxBacklog)) {
    CommandBatch batch = setup_.batch_for(closing);
    if (has_time_to_change(now)) batch.seats.claim = next_claim(now);
    if (!batch.empty() && batch.commands.empty()) post_.charge_change(now, state());
    if (batch.seats.claim) claim_offered_ = closing;
    if (!batch.empty()) slots_.close({closing, closing}, bytes_of(batch));
  }
  raise_horizon(now, closing);
  slots_.close(voting_range().up_to(closing), nullptr);
}

/// Otherwise a stall would be made up only half a second at a time.
void Member::raise_horizon(MonoTime now, FrameNumber closing) {
  FrameNumber peers_closing = kNoTick;
  for (const int peer : peers_of(self_)) {
    if (votes_from(peer, now) != kForever)
      peers_closing = std::max(peers_closing, *peers_[peer].standing.closing);
  }
  // By the slower of two clocks, so that one wrong clock cannot put a restarted router's vote out of reach.
  const FrameNumber present = std::min(closing, peers_closing);
  const TickRange range = voting_range();
  if (range.empty() || present <= range.last || !slots_.is_open_at(self_, range.last)) return;
  const Duration time_to_agree = 4 * nearest_voter(now);
  const CommandBatch batch{
      .seats = {.horizon = present + reach_of(state().rate, state().lead + time_to_agree)}};
  slots_.close({range.last, range.last}, bytes_of(batch));
}

MonoTime Member::give_up(int owner, MonoTime now, const Conditions& conditions) {
  // It takes both peers. Giving up alone, or with a slow one, would only refuse a late batch that could have
  // been decided sooner.
  const int third = third_of(self_, owner);
  const TickRange useful = voting_range().from(votes_from(third, now));
  const Duration wait = hops_.waits()[third] + kGiveUpAfter;
  const FrameNumber late = conditions.closed_by(now - wait);
  const FrameNumber overdue = std::min(late, horizons_.at(now - wait));
  // An owner that is silent, or has no vote yet, has no batch coming, and is not waited for.
  const FrameNumber absent = std::min(*closing_, votes_from(owner, now) - 1);
  // A hop is measured as slow for a while after it has recovered, but each report shows who keeps pace.
  const FrameNumber usual_lag = conditions.rate.frames_in(hops_.waits()[owner] + kGiveUpAfter);
  const bool is_third_slow = hops_.is_slow(owner) && peers_[third].next < ledger_.next - usual_lag;
  slots_.give_up(owner, useful.up_to(is_third_slow ? absent : std::max(overdue, absent)));
  return conditions.closes(std::max(late + 1, std::min(ledger_.next, *closing_ + 1))) + wait;
}

MonoTime Member::contest(MonoTime now, const Conditions& conditions) {
  // A slot must be overdue by this router's own clock, so that a peer's fast clock cannot empty the future.
  // A router that is itself the slow one must still give its ballots time to go round.
  const Duration wait = std::max(decision_time(hops_.waits()), 3 * nearest_voter(now)) + 2 * kGiveUpAfter;
  const FrameNumber overdue = conditions.closed_by(now - wait);
  const MonoTime wake =
      conditions.closes(std::max(overdue + 1, std::min(ledger_.next, *closing_ + 1))) + wait;
  const TickRange ticks = voting_range().up_to(std::min(overdue, horizons_.at(now - wait)));
  if (ticks.empty()) return wake;

  if (contest_.tick != ledger_.next) contest_ = {.tick = ledger_.next, .began = now};
  // The ballot's leader may have gone, or a majority come back, so earlier failures say nothing of the next
  // try.
  PerMember<bool> voters{};
  for (const int peer : peers_of(self_)) voters[peer] = votes_from(peer, now) <= ledger_.next;
  if (std::exchange(contest_.voters, voters) != voters) contest_.doublings = 0;

  // Each member waits a different time, so that they do not outbid each other for ever. It follows the delays
  // as they are now, which may be far shorter than when the ballot began.
  const auto retry = [&] { return contest_.began + wait * (self_ + 2) * (1 << contest_.doublings); };
  const bool afresh = now >= retry();
  if (afresh) {
    contest_.began = now;
    contest_.doublings = std::min(contest_.doublings + 1, kMostDoublings);
  }
  slots_.contest(ticks, afresh);
  return std::min(wake, retry());
}

}  // namespace framelock::schedule
