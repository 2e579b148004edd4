// How a member comes into a generation, and when it leaves one.
#include "schedule/member.h"
#include "schedule/rivals.h"
#include "schedule/vouching.h"
#include "wire/codec.h"

namespace framelock::schedule {
namespace {

/// A router that has committed nothing for this long stops waiting for a silent peer, if it can start anew
/// with the other.
constexpr Duration kStalledAfter = 2s;
/// A router that cannot be reached for this long is no longer waited for to confirm the time.
constexpr Duration kWaitForClocks = 2s;
/// A generation whose seats the show's nodes rule out has this long to meet the other, and prevail.
constexpr Duration kTimeToPrevail = 5s;
constexpr Duration kThirdDroppedOutAfter = 500ms;
/// Copying a ledger is so much quicker than encoding it.
constexpr std::size_t kCopiesPerEncoding = 2;

/// A router that never stopped, and that saw the third drop out before its partner, is the witness in place
/// of a silent desk, if the partner's disk is as it was left or nobody could give an order. The disk's own
/// word is not enough, since a snapshot of a machine's memory brings that back too.
bool may_stand_in_for_desks(const DesksWord& desks, const Standing& partner) {
  return desks.are_all_silent || (partner.starting && partner.starting->is_unbroken && !desks.may_see_it_run);
}

}  // namespace

Doubt Member::doubt() const { return is_in_generation_ ? doubt_of_partner_ : founding_.doubt(); }

std::optional<Id> Member::leaver() const {
  if (is_in_generation_) return std::nullopt;
  std::vector<Offer> offers{{.terms = offer(), .ledger = &ledger_}};
  for (const Caller* caller : callers_.current()) {
    const Ledger* ledger = caller->ledger_of(caller->standing.generation);
    if (caller->is_starting() && ledger != nullptr)
      offers.push_back({.terms = *caller->standing.starting, .ledger = ledger});
  }
  for (const Seat& seat : most_advanced(offers).ledger->state.seats.places) {
    if (may_be_untaken(seat, offers)) return seat.handover->node;
  }
  return std::nullopt;
}

Starting Member::offer() const {
  Starting starting{.ticket = papers_.ticket,
                    .number = papers_.number,
                    .point = ledger_.point(),
                    .seen = papers_.seen,
                    .drawn = drawn_ticket() ? papers_.drawn : DrawnTicket{},
                    .has_left = has_left_,
                    .answered = desks_answered_,
                    .is_unbroken = setup_.is_disk_as_left || counters_.joins > 0};
  if (papers_.unseated_since == archive_.on_disk().unseated_since)
    starting.unseated_since = papers_.unseated_since;
  founding_.describe(starting, archive_.on_disk().number);
  if (!starting.proposal) starting.request = applicant_.request();
  return starting;
}

void Member::begin_life() {
  ++life_.count;
  if (papers_.unseated_since == kNoLife) papers_.unseated_since = life_;
  is_in_generation_ = false;
  closing_.reset();
  slots_ = Slots(self_, ledger_.next);
  drop_parcels();
  founding_.forget_try();
  applicant_ = {};
}

/// Until the last router has locked, its host may yet help to overrule a time that is only a guess.
bool Member::may_found(MonoTime now, const Conditions& conditions) const {
  const auto is_settled = [&](int peer) {
    const Hop& link = conditions.links[peer];
    return link.has_time || (!link.up && now >= *starting_since_ + kWaitForClocks);
  };
  return conditions.timebase.locked &&
         (conditions.is_time_confirmed || std::ranges::all_of(peers_of(self_), is_settled));
}

void Member::start(MonoTime now, const Conditions& conditions, Effects& effects) {
  if (!starting_since_) starting_since_ = now;
  closing_ = may_found(now, conditions) ? std::optional(conditions.closed_by(now)) : std::nullopt;
  const bool has_saved_its_leaving =
      papers_.ticket != kNoTicket && !seats().place_of(papers_.ticket) && !seats().place_of(setup_.node);
  // A copy of a store that had left already is no backup. What its router learns afterwards says nothing of
  // it.
  if (std::exchange(is_fresh_copy_, false) && !conditions.has_left) papers_.is_backup = true;
  if (std::ranges::any_of(callers_.current(), [&](const Caller* each) { return callers_.is_running(*each); }))
    papers_.is_backup = false;
  has_left_ = !papers_.is_backup && (conditions.has_left || has_saved_its_leaving);
  desks_answered_.assign(conditions.desks.answered.begin(), conditions.desks.answered.end());
  if (founding_.proposal() == nullptr) {
    if (auto ledger = applicant_.poll(standing(now), callers_))
      return enter(now, *std::move(ledger), effects);
  }
  Conditions witnessed = conditions;
  if (const Caller* partner = callers_.of(last_partner_))
    witnessed.desks.is_whole |= may_stand_in_for_desks(conditions.desks, partner->standing);
  const auto take_time_to_copy = [&] {
    if (!post_.has_time(now)) return false;
    post_.charge(now, weight_of(state()) / kCopiesPerEncoding);
    return true;
  };
  const Founding::Outcome outcome = founding_.poll(
      {now, setup_, witnessed, standing(now), ledger_, callers_, post_.is_fetching(now), take_time_to_copy});
  if (const Proposal* proposal = founding_.proposal())
    papers_.number = std::max(papers_.number, proposal->generation.number);
  if (outcome == Founding::Outcome::kWaits) return;
  if (outcome == Founding::Outcome::kOpens && founding_.opening().state.seats.place_of(life_))
    return enter(now, founding_.opening(), effects);
  begin_life();
}

void Member::enter(MonoTime now, Ledger ledger, Effects& effects) {
  const bool is_ordered = founding_.proposal() != nullptr && founding_.proposal()->is_ordered;
  if (ledger.lacks(papers_.answered)) {
    if (!is_ordered) effects.other_history = encode(ledger_);
    papers_.answered = {};
  }
  ledger_ = std::move(ledger);
  self_ = *seats().place_of(life_);
  first_ = seats()[self_].first;
  papers_.ticket = seats()[self_].ticket;
  papers_.unseated_since = kNoLife;
  papers_.is_backup = false;
  papers_.number = std::max(papers_.number, ledger_.generation.number);
  papers_.era = std::max(papers_.era, ledger_.generation.era);
  // It has yielded, or has heard from one that has.
  if (papers_.note.generation > ledger_.generation.number) papers_.note = ledger_.point();
  archive_.enter(self_);
  slots_ = Slots(self_, ledger_.next);
  cross_check_ = CrossCheck(self_);
  cross_check_.follow(ledger_);
  const PerMember<Peer> earlier = std::exchange(peers_, {});
  for (const int peer : peers_of(self_)) {
    const Seat& seat = seats()[peer];
    track(now, peer, seat.node, seat.life, seat.first);
    if (earlier[peer].node == seat.node) peers_[peer].third_hop = earlier[peer].third_hop;
  }
  callers_.forget_ledgers();
  drop_parcels();
  founding_.finish();
  applicant_ = {};
  starting_since_.reset();
  last_partner_ = kNoLife;
  is_in_generation_ = true;
  has_heard_a_vote_ = is_unseated_ = false;
  doubt_of_partner_ = Doubt::kNone;
  committed_at_ = seats_known_at_ = now;
  claim_offered_ = kNoTick;
  unanswered_.clear();
  note_commands(0, 0);
  horizons_ = {};
  contest_ = {};
  ++counters_.joins;
}

/// A peer that votes knows that they have saved, though one of them may have said nothing since.
bool Member::awaits_founders_disks() const {
  if (ledger_.do_tickets_count()) return false;
  const auto is_unsaved = [&](int place) {
    return seats()[place].life != kNoLife && archive_.saved(place) == kNoTick;
  };
  return is_unsaved(self_) || (!has_heard_a_vote_ && std::ranges::any_of(peers_of(self_), is_unsaved));
}

/// Two machines under one name would take the seat from each other for ever, so the one that loses it exits.
void Member::check_seats(const Generation& generation, const Seats& theirs) {
  if (counters_.joins == 0 || generation < ledger_.generation) return;
  const bool is_later = generation > ledger_.generation;
  if (is_in_generation_ && !is_later) is_unseated_ |= theirs[self_].first > first_;
  const std::optional<int> place = theirs.place_of(setup_.node);
  if (!place) return;
  const Seat& seat = theirs[*place];
  if (seat.life == kNoLife || seat.life.process == life_.process || (!is_later && seat.first <= first_))
    return;
  replaced_ = true;
  has_met_its_clone_ = seat.ticket == papers_.ticket;
}

/// A sound start takes two of the last generation's lives, so a higher number ends no generation that has
/// two.
bool Member::must_yield_to(MonoTime now, const Seating& known, const Caller& rival) {
  const Generation& theirs = rival.standing.generation;
  if (rival.is_starting() || theirs == ledger_.generation || theirs.era != ledger_.generation.era)
    return false;
  const Duration patience = lacks(rival.lineage, papers_.answered) ? kStalledAfter : 0s;
  if (theirs > ledger_.generation && !hears_a_peer(now - patience)) return true;
  if (!rival.seats || rival.lineage.empty()) return false;
  if (prevails({rival.lineage, !known.rules_out(theirs.era, rival.seats->routers())},
               {ledger_.lineage(), !ledger_.is_ruled_out_by(known)}))
    return callers_.is_running(rival);
  prevailed_at_ = now;
  return false;
}

bool Member::must_leave(MonoTime now, const Conditions& conditions) {
  doubt_of_partner_ = Doubt::kNone;
  if (cross_check_.is_outvoted()) {
    ++counters_.divergences;
    return true;
  }
  if (!ledger_.is_ruled_out_by(conditions.known)) seats_known_at_ = now;
  const auto must_yield = [&](const Caller* caller) { return must_yield_to(now, conditions.known, *caller); };
  if (!is_seated() || is_unseated_ || papers_.era > ledger_.generation.era ||
      now >= seats_known_at_ + kTimeToPrevail || std::ranges::any_of(callers_.current(), must_yield))
    return true;

  // Ticks that only a silent peer has committed must be decided again, so they need voters.
  FrameNumber uncommitted = ledger_.next;
  for (const int peer : peers_of(self_)) {
    if (is_heard(peer, now)) uncommitted = std::max(uncommitted, peers_[peer].next);
  }
  int voters = first_ <= uncommitted ? 1 : 0;
  std::vector<const Standing*> present;
  for (const int peer : peers_of(self_)) {
    const Peer& other = peers_[peer];
    const Caller* caller = callers_.of(other.node);
    if (caller != nullptr) peers_[peer].missed_since = std::max(other.missed_since, caller->heard);
    if (is_heard(peer, now)) {
      voters += other.first <= uncommitted ? 1 : 0;
      present.push_back(&other.standing);
    } else if (caller != nullptr && callers_.is_heard(*caller)) {
      const Standing& theirs = caller->standing;
      const bool is_on_its_way =
          theirs.life == other.life && (seats()[peer].claimed == kNoTick || !theirs.starting);
      if (is_on_its_way) return false;
      if (!caller->hears(life_)) continue;
      // That founder's new ticket was never saved, as far as this router can tell.
      if (awaits_founders_disks() && other.life != kNoLife) return true;
      present.push_back(&theirs);
    }
  }
  if (voters >= 2 || present.empty()) return false;
  return present.size() == 2 || must_start_with(now, conditions.desks, *present.front());
}

/// The silent peer may come back, and then this generation goes on with no help from any disk. So it is given
/// up only for a start that can be made.
bool Member::must_start_with(MonoTime now, const DesksWord& desks, const Standing& partner) {
  if (now < committed_at_ + kStalledAfter + silence()) return false;
  if (partner.starting &&
      !(seat_held(*partner.starting, ledger_) && do_vouch(papers_.note, offer(), *partner.starting))) {
    doubt_of_partner_ = Doubt::kThirdMissing;
    return false;
  }
  last_partner_ = kNoLife;
  if (partner.starting) {
    const int place = seat_held(*partner.starting, ledger_).value();
    const bool had_outlasted_third =
        place != self_ && !peers_[place].third_hop.up &&
        peers_[third_of(self_, place)].heard + kThirdDroppedOutAfter + silence() < peers_[place].heard;
    if (had_outlasted_third && may_stand_in_for_desks(desks, partner)) last_partner_ = partner.life;
  }
  if (partner.starting && !desks.lets_two_start() && last_partner_ == kNoLife) {
    doubt_of_partner_ = desks.is_awaited ? Doubt::kNone : Doubt::kDeskMissing;
    return false;
  }
  const bool is_elsewhere = !partner.starting && partner.generation != ledger_.generation;
  return !is_elsewhere && !partner.is_disk_stuck && !archive_.is_stuck(now);
}

}  // namespace framelock::schedule
