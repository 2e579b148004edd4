// When a member offers a claim for another router's seat.
#include "schedule/member.h"

namespace framelock::schedule {

/// A request counts only if it was made since the seat last changed hands.
bool Member::asks_for(const Caller* caller, int place) const {
  if (caller == nullptr || !caller->is_starting() || seats().place_of(caller->standing.life)) return false;
  const std::optional<SeatRequest>& request = caller->standing.starting->request;
  return request && request->generation == ledger_.generation && request->next > seats()[place].claimed;
}

std::optional<Nomination> Member::nomination(MonoTime now, const Conditions& conditions) const {
  if (conditions.ready.empty()) return std::nullopt;
  PerMember<Presence> presence{};
  for (const int peer : peers_of(self_)) {
    const MonoTime missed_since = peers_[peer].missed_since;
    if (now >= missed_since + kLeastSilence + silence()) presence[peer] = Presence::kSilent;
    if (now >= missed_since + kDeadAfter) presence[peer] = Presence::kDead;
  }
  return nominate(seats(), presence, conditions.wanted, conditions.spares, [&](Id router) {
    const Caller* caller = callers_.of(router);
    // Its disk must be able to show after a power cut whether it took the seat.
    return caller != nullptr && caller->is_starting() && caller->standing.starting->request &&
           caller->standing.starting->unseated_since != kNoLife &&
           std::ranges::count(conditions.ready, router) > 0;
  });
}

std::optional<Claim> Member::next_claim(MonoTime now) const {
  if (claim_offered_ > committed() || seats().is_changing(ledger_.next)) return std::nullopt;
  for (const int place : peers_of(self_)) {
    const Seat& seat = seats()[place];
    // Until the newcomer votes, every tick needs both stayers.
    const int stayer = third_of(self_, place);
    const Standing& theirs = peers_[stayer].standing;
    if (votes_from(stayer, now) > ledger_.next) continue;

    // A seat changes its router only if both stayers would choose alike.
    const bool is_move = nomination_ && nomination_->place == place &&
                         theirs.nominee == Nominee{nomination_->node, static_cast<std::uint8_t>(place)};
    const Caller* caller = callers_.of(is_move ? nomination_->node : seat.node);
    if (!asks_for(caller, place) || !callers_.is_heard(*caller)) continue;

    const bool holds_ticket = seat.ticket != kNoTicket && caller->standing.starting->ticket == seat.ticket;
    // Two tickets must be on disk at all times, or a power cut would need an order.
    const bool are_stayers_on_disk = archive_.saved(self_) != kNoTick && archive_.saved(stayer) != kNoTick;
    const bool can_stayers_save = !archive_.is_stuck(now) && !theirs.is_disk_stuck;
    if (!holds_ticket && !(are_stayers_on_disk && can_stayers_save)) continue;
    return Claim{.place = static_cast<std::uint8_t>(place),
                 .node = caller->node,
                 .life = caller->standing.life,
                 .ticket = holds_ticket ? seat.ticket : Ticket{setup_.draw()},
                 .stands_for = is_move ? nomination_->stands_for : seat.stands_for,
                 .unseated_since = caller->standing.starting->unseated_since};
  }
  return std::nullopt;
}

}  // namespace framelock::schedule
