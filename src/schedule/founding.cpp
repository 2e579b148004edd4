#include "schedule/founding.h"

namespace framelock::schedule {
namespace {

/// Two routers wait this long for the third, whose disk could show that one of theirs is old.
constexpr Duration kWaitForUnheard = 2s;
/// One that is heard is alive, and may only be waiting for its clock.
constexpr Duration kWaitForHeard = 6s;
/// Each router leaves proposing to those in lower places for this long, since two tries spoil each other.
constexpr Duration kTurnToPropose = 1s;
/// It doubles with each try, so that slow disks get there in the end.
constexpr Duration kFirstTryLasts = 3s;
constexpr int kMostDoublings = 3;
constexpr Duration kVerdictLasts = 250ms;
/// Two clocks that are further apart cannot air anything, and nothing says which is wrong.
constexpr Duration kClocksAgreeWithin = 2s;

/// Routers report once a tick, so no wait may be shorter than a few of those.
Duration at_this_rate(Duration wait, Rate rate) { return wait + 2 * rate.period(); }

PerMember<Life> lives_in(const Gathering& gathering) {
  PerMember<Life> lives{};
  for (int place = 0; place < kMembers; ++place) {
    if (gathering[place]) lives[place] = gathering[place]->life;
  }
  return lives;
}

bool names(const Proposal& proposal, Life life) { return std::ranges::count(proposal.lives, life) > 0; }

bool has_taken_up(const Caller* caller, const Proposal& proposal) {
  return caller != nullptr && caller->is_starting() && caller->standing.starting->proposal == proposal;
}

bool is_busy_with_ledger(const Caller* caller) {
  return caller != nullptr && caller->is_starting() && caller->standing.starting->is_busy_with_ledger;
}

/// Whether it has been named in a proposal, and the opening is on its way.
bool awaits_opening(const Founding::Scene& scene) {
  return std::ranges::any_of(scene.callers.current(), [&](const Caller* caller) {
    return caller->is_starting() && caller->standing.starting->proposal &&
           names(*caller->standing.starting->proposal, scene.mine.life) &&
           (scene.is_fetching || is_busy_with_ledger(caller));
  });
}

/// An offer counts once its router has heard this life, so that its clock was read after both had stopped. It
/// must know of this era too, or it may be from before its ticket was drawn.
std::vector<Offer> offers_of(const Founding::Scene& scene) {
  std::vector<Offer> offers{
      {scene.setup.node, scene.mine.life, *scene.mine.starting, *scene.mine.closing, &scene.ledger}};
  for (const Caller* caller : scene.callers.current()) {
    const Standing& theirs = caller->standing;
    const Ledger* ledger = caller->ledger_of(theirs.generation);
    if (caller->offers() && caller->hears(scene.mine.life) && theirs.era >= scene.mine.era &&
        ledger != nullptr)
      offers.push_back({caller->node, theirs.life, *theirs.starting, *theirs.closing, ledger});
  }
  return offers;
}

/// Of three clocks the median, so that a wrong one neither darkens the show nor airs a frame again. Of two
/// the later, if they agree.
std::optional<FrameNumber> first_tick(std::vector<Offer> offers, Rate rate) {
  std::ranges::sort(offers, {}, &Offer::closing);
  const FrameNumber apart = offers[1].closing - offers[0].closing;
  if (offers.size() == 2 && apart > rate.frames_in(at_this_rate(kClocksAgreeWithin, rate)))
    return std::nullopt;
  return offers[1].closing + 1;
}

/// The last generation may have aired cuts past its saved ticks, and a longer delay puts them ahead of
/// `first` again. At another rate they would be made and logged on other frames, so the start goes past them.
FrameNumber past_aired_cuts(const Founding::Scene& scene, const ScheduleState& before, FrameNumber first) {
  const Rate rate = scene.setup.rate;
  if (before.rate == rate) return first;
  const FrameNumber captured =
      before.rate.frame_at(rate.capture(first) + scene.conditions.production.longest_delay());
  for (const auto& [id, output] : before.outputs) {
    const auto later = output.cuts.upper_bound(captured);
    if (later != output.cuts.begin())
      first = std::max(first, rate.frame_from(before.rate.capture(std::prev(later)->first + 1)));
  }
  return first;
}

Generation next_generation(const Founding::Scene& scene, std::span<const Offer> offers) {
  std::uint64_t highest = scene.mine.note.generation;
  for (const Offer& offer : offers)
    highest = std::max({highest, offer.terms.number, offer.ledger->generation.number});
  return {scene.mine.era, std::max(highest + 1, scene.conditions.least_generation), scene.setup.draw()};
}

/// Names some processes, so that an order to start with them holds for no others.
std::uint64_t name_of_order(std::span<const Life> lives) {
  std::uint64_t name = 0;
  for (const Life& life : lives) name += life.process;
  return name;
}

/// None once an era has begun. A ledger of no era is empty, or has been migrated.
std::vector<const Ledger*> migrated_ledgers(const MemberSetup& setup, std::span<const Offer> offers) {
  if (most_advanced(offers).ledger->generation.era != 0 || !setup.choose_migrated) return {};
  std::vector<const Ledger*> ledgers(offers.size());
  std::ranges::transform(offers, ledgers.begin(), &Offer::ledger);
  return ledgers;
}

/// Whether it is an earlier era of the same production, and not of one that had its name.
bool is_forerunner(std::uint64_t earlier, std::uint64_t era) {
  return earlier != 0 && earlier < era && earlier / first_era(1) == era / first_era(1);
}

/// A router that has just lost its seat is no founder of an era, but may alone have what it acknowledged.
/// This is the most advanced of those that are starting, if it is ahead of all the `founders`.
const Caller* ahead_of(const Founding::Scene& scene, std::span<const Offer> founders) {
  const Ledger& best = *most_advanced(founders).ledger;
  std::pair furthest(best.generation, best.next);
  const Caller* ahead = nullptr;
  for (const Caller* caller : scene.callers.current()) {
    const std::pair theirs(caller->standing.generation, caller->standing.next);
    if (caller->is_starting() && is_forerunner(theirs.first.era, scene.mine.era) && theirs > furthest)
      std::tie(ahead, furthest) = std::pair(caller, theirs);
  }
  return ahead;
}

const Ledger& empty_ledger() {
  static const Ledger kEmpty;
  return kEmpty;
}

/// What desks have told any of these routers.
std::vector<Milestone> answers_known_to(std::span<const Offer> offers) {
  std::vector<Milestone> answered;
  for (const Offer& offer : offers) std::ranges::copy(offer.terms.answered, std::back_inserter(answered));
  return answered;
}

/// What an era begins with. A router that has left may have bookings that have since been cancelled. So its
/// ledger counts only as a later state of a seated router's.
const Ledger& ledger_to_inherit(const Founding::Scene& scene, std::vector<Offer> offers) {
  if (const Caller* ahead = ahead_of(scene, offers))
    offers.push_back({.terms = *ahead->standing.starting, .ledger = &ahead->ledger.value()});
  if (const auto migrated = migrated_ledgers(scene.setup, offers); !migrated.empty())
    return scene.setup.choose_migrated(migrated);
  std::vector<Offer> seated{{.ledger = &empty_ledger()}};
  std::ranges::copy_if(offers, std::back_inserter(seated),
                       [](const Offer& each) { return !each.terms.has_left; });
  const Ledger& best_seated = *most_advanced(seated).ledger;
  const auto is_of_use = [&](const Offer& offer) {
    return best_seated.generation != Generation{} && !offer.ledger->lacks(best_seated.milestone());
  };
  std::ranges::copy_if(offers, std::back_inserter(seated), is_of_use);
  return *most_advanced(seated).ledger;
}

/// Tickets that only such a ledger names are void, though those routers' disks may not know it. But the known
/// seats came of a start on old disks, if their routers lack answers that such a ledger has.
std::vector<Offer> without_ledgers_ruled_out(std::vector<Offer> offers, const Seating& known) {
  const std::vector<Milestone> answered = answers_known_to(offers);
  const auto has_all = [&](const Offer& offer) {
    return std::ranges::none_of(answered, std::bind_front(&Ledger::lacks, offer.ledger));
  };
  const auto is_ruled_out = [&](const Offer& offer) { return offer.ledger->is_ruled_out_by(known); };
  const auto is_seated = [&](const Offer& offer) {
    return offer.ledger->generation.era == known.era && !is_ruled_out(offer);
  };
  const auto count_whole = [&](const auto& is_of_kind) {
    return std::ranges::count_if(offers,
                                 [&](const Offer& offer) { return is_of_kind(offer) && has_all(offer); });
  };
  const bool are_seats_false = std::ranges::count_if(offers, is_seated) >= 2 && count_whole(is_seated) == 0 &&
                               count_whole(is_ruled_out) > 0;
  for (Offer& offer : offers) {
    if (is_ruled_out(offer) != are_seats_false) offer.ledger = &empty_ledger();
  }
  return offers;
}

/// Whether a seat's router that is not among these could have answers that they lack.
bool may_be_ahead_elsewhere(const Founding::Scene& scene, std::span<const Offer> offers) {
  const Ledger& best = *most_advanced(offers).ledger;
  const auto has_no_more = [&](Id router) {
    const Caller* caller = scene.callers.of(router);
    const Ledger* theirs = caller != nullptr ? caller->ledger_of(caller->standing.generation) : nullptr;
    return std::ranges::count(offers, router, &Offer::node) > 0 ||
           (theirs != nullptr && caller->is_starting() && !best.lacks(theirs->milestone()));
  };
  return !are_all_heard(offers) && !std::ranges::all_of(best.state.seats.routers(), has_no_more);
}

Doubt doubt_of_migrated(const Founding::Scene& scene, std::span<const Offer> offers, bool is_wound_back) {
  const std::vector<const Ledger*> ledgers = migrated_ledgers(scene.setup, offers);
  if (ledgers.empty()) return Doubt::kNone;
  if (scene.setup.may_be_mixed(ledgers)) return Doubt::kMixedStores;
  if (was_ordered(scene.mine.era)) return Doubt::kNone;
  if (std::ssize(ledgers) - std::ranges::count(ledgers, Generation{}, &Ledger::generation) == 1)
    return Doubt::kLoneStore;
  return is_wound_back ? Doubt::kAhead : Doubt::kNone;
}

}  // namespace

void Founding::forget_try() {
  if (try_) failed_tries_ = std::min(failed_tries_ + 1, kMostDoublings);
  try_.reset();
  verdict_ = {};
  ready_since_.reset();
}

void Founding::finish() {
  forget_try();
  failed_tries_ = 0;
  order_ = 0;
  partnered_since_.reset();
}

void Founding::give_order() {
  if (needs_only_consent(doubt())) order_ = name_of_order(verdict_.lives);
}

void Founding::describe(Starting& starting, std::uint64_t number_on_disk) const {
  starting.order = order_;
  if (!try_) return;
  starting.proposal = try_->proposal;
  starting.has_promised = number_on_disk >= try_->proposal.generation.number;
}

bool Founding::wants_ledger(const Caller& caller, Life mine) const {
  if (try_ || !caller.is_starting()) return false;
  if (const auto& proposal = caller.standing.starting->proposal)
    return names(*proposal, mine) && caller.ledger_of(proposal->generation) == nullptr;
  return caller.ledger_of(caller.standing.generation) == nullptr;
}

Founding::Outcome Founding::poll(const Scene& scene) {
  if (try_) {
    wait_for_ledgers(scene);
    return pursue(scene);
  }
  take_up_a_proposal(scene);
  if (!try_) propose(scene);
  return Outcome::kWaits;
}

/// A try lasts for as long as its opening is on its way to any founder, and a while longer.
void Founding::wait_for_ledgers(const Scene& scene) {
  const auto is_at_work = [&](Life life) {
    return life == scene.mine.life ? scene.mine.starting->is_busy_with_ledger
                                   : is_busy_with_ledger(scene.callers.of(life));
  };
  if (std::ranges::any_of(try_->proposal.lives, is_at_work))
    try_->ends = std::max(try_->ends, scene.now + kFirstTryLasts);
}

Founding::Outcome Founding::pursue(const Scene& scene) const {
  const Proposal& proposal = try_->proposal;
  bool have_all_promised = scene.mine.starting->has_promised;
  bool is_hopeless = scene.now >= try_->ends || proposal.generation.era < scene.mine.era;
  for (int place = 0; place < kMembers; ++place) {
    const Life life = proposal.lives[place];
    if (life == kNoLife || life == scene.mine.life) continue;
    const Caller* caller = scene.callers.of(life);
    // It has opened the generation, so it has seen every promise.
    if (caller != nullptr && !caller->is_starting() && caller->standing.generation == proposal.generation)
      return Outcome::kOpens;
    have_all_promised &= has_taken_up(caller, proposal) && caller->standing.starting->has_promised;
    const Caller* successor = scene.callers.of(try_->opening.state.seats[place].node);
    if (caller == nullptr) {
      is_hopeless |= successor != nullptr;
    } else {
      const Standing& theirs = caller->standing;
      is_hopeless |= theirs.life != life || !theirs.starting ||
                     (theirs.starting->proposal && !has_taken_up(caller, proposal));
    }
  }
  // One that is no founder must keep its promise in view until the founders have seen it.
  if (have_all_promised && try_->opening.state.seats.place_of(scene.mine.life)) return Outcome::kOpens;
  return is_hopeless ? Outcome::kGivesUp : Outcome::kWaits;
}

void Founding::take_up_a_proposal(const Scene& scene) {
  for (const Caller* caller : scene.callers.current()) {
    if (!caller->is_starting() || !caller->standing.starting->proposal) continue;
    const Proposal& proposal = *caller->standing.starting->proposal;
    const Ledger* opening = caller->ledger_of(proposal.generation);
    if (opening != nullptr && names(proposal, scene.mine.life) && proposal.generation.era >= scene.mine.era)
      return take_up(scene, proposal, *opening);
  }
}

void Founding::take_up(const Scene& scene, const Proposal& proposal, Ledger opening) {
  const Duration lasts = (kFirstTryLasts + 4 * scene.setup.rate.period()) * (1 << failed_tries_);
  try_ = {proposal, std::move(opening), scene.now + lasts};
  verdict_ = {};
}

Founding::Plan Founding::plan_for(const Scene& scene, const std::vector<Offer>& offers) const {
  const Ledger& best = *most_advanced(offers).ledger;
  if (best.generation.era == scene.mine.era) {
    if (const auto holders = gather_holders(without_ledgers_ruled_out(offers, scene.conditions.known),
                                            scene.conditions.wanted)) {
      const Ledger& theirs = *most_advanced(offers_in(*holders)).ledger;
      if (theirs.generation.era == scene.mine.era) return Plan{*holders, Plan::Right::kTickets};
    }
  }
  // An era's own tickets found it only until it has run.
  const bool has_run = best.generation.era == scene.mine.era && best.do_tickets_count();
  if (era_ && era_->number == scene.mine.era && !has_run &&
      !scene.conditions.known.rules_out(era_->number, era_->routers)) {
    if (const auto holders = gather_era(offers, *era_)) return Plan{*holders, Plan::Right::kEra};
  }
  return Plan{gather_routers(offers, scene.conditions.wanted), Plan::Right::kNone};
}

bool Founding::waits_for_the_third(const Scene& scene, const Plan& plan) {
  const std::vector<Offer> offers = offers_in(plan.gathering);
  if (!partnered_since_) partnered_since_ = scene.now;
  const bool have_all_come =
      plan.right == Plan::Right::kTickets ? are_all_heard(offers) : offers.size() == kMembers;
  if (have_all_come || plan.right == Plan::Right::kEra) return false;
  const PerMember<Id> routers = plan.right == Plan::Right::kTickets
                                    ? most_advanced(offers).ledger->state.seats.routers()
                                    : scene.conditions.wanted;
  const bool is_heard = std::ranges::any_of(routers, [&](Id router) {
    return std::ranges::count(offers, router, &Offer::node) == 0 && scene.callers.of(router) != nullptr;
  });
  if (is_heard && scene.is_fetching) return true;
  return scene.now <
         *partnered_since_ + at_this_rate(is_heard ? kWaitForHeard : kWaitForUnheard, scene.setup.rate);
}

Founding::Opening Founding::open(const Scene& scene, const Plan& plan, const Generation& fresh,
                                 FrameNumber first) const {
  const std::vector<Offer> offers = offers_in(plan.gathering);
  if (plan.right == Plan::Right::kNone)
    return {.doubt = offers.size() < kMembers ? Doubt::kThirdMissing : Doubt::kDisksLost};
  if (plan.right == Plan::Right::kTickets && !may_start(offers, scene.mine.note))
    return {.doubt = Doubt::kThirdMissing};
  const Ledger& before =
      plan.right == Plan::Right::kEra ? ledger_to_inherit(scene, offers) : *most_advanced(offers).ledger;
  // The answers of earlier eras were given up by an order.
  const auto is_lost = [&](const Milestone& answered) {
    return answered.generation.era == scene.mine.era && before.lacks(answered);
  };
  if (std::ranges::any_of(answers_known_to(offers), is_lost)) return {.doubt = Doubt::kBehind};
  if (plan.right == Plan::Right::kTickets && !scene.conditions.desks.lets_two_start() &&
      may_be_ahead_elsewhere(scene, offers))
    return {.doubt = Doubt::kDeskMissing};
  Opening opening{before};
  const bool is_wound_back =
      begin_generation(opening.ledger, fresh, scene.setup.rate, past_aired_cuts(scene, before.state, first));
  if (plan.right == Plan::Right::kEra) {
    seat_anew(opening.ledger, plan.gathering, *era_);
    opening.doubt = doubt_of_migrated(scene, offers, is_wound_back);
  } else {
    seat_holders(opening.ledger, plan.gathering);
    if (is_wound_back) opening.doubt = Doubt::kAhead;
  }
  return opening;
}

void Founding::propose(const Scene& scene) {
  if (std::ranges::none_of(scene.callers.current(), &Caller::is_starting)) partnered_since_.reset();
  const auto is_mine = [&](const std::optional<Offer>& offer) {
    return offer && offer->node == scene.setup.node;
  };
  const auto is_whole = [&](const Plan& plan) {
    return std::ranges::any_of(plan.gathering, is_mine) && offers_in(plan.gathering).size() >= 2;
  };
  const auto rest = [&] {
    verdict_ = {};
    ready_since_.reset();
  };
  const auto runs_it = [&](const Caller* caller) {
    const std::uint64_t era = caller->standing.generation.era;
    return scene.callers.is_running(*caller) && era == scene.mine.era && caller->seats &&
           !scene.conditions.known.rules_out(era, caller->seats->routers());
  };
  if (!scene.mine.closing || std::ranges::any_of(scene.callers.current(), runs_it) || awaits_opening(scene))
    return rest();

  std::vector<Offer> offers = offers_of(scene);
  Plan plan = plan_for(scene, offers);
  if (!is_whole(plan) || waits_for_the_third(scene, plan)) return rest();
  if (plan.right == Plan::Right::kTickets && scene.conditions.desks.is_awaited) return rest();
  // A router whose disk is stuck cannot promise, so it is left out if the others can do without it.
  const auto is_stuck = [&](const Offer& offer) {
    return (offer.node == scene.setup.node ? scene.mine : scene.callers.of(offer.life)->standing)
        .is_disk_stuck;
  };
  if (std::erase_if(offers, is_stuck) > 0 && offers.size() >= 2) {
    const Plan without = plan_for(scene, offers);
    if (without.right == Plan::Right::kTickets && may_start(offers_in(without.gathering), scene.mine.note))
      plan = without;
    if (!is_whole(plan)) return rest();
  }
  offers = offers_in(plan.gathering);
  const std::optional<FrameNumber> first = first_tick(offers, scene.setup.rate);
  if (!first) return rest();
  if (const Caller* ahead = plan.right == Plan::Right::kEra ? ahead_of(scene, offers) : nullptr;
      ahead != nullptr && ahead->ledger_of(ahead->standing.generation) == nullptr)
    return rest();

  const PerMember<Life> lives = lives_in(plan.gathering);
  const auto may_go_ahead = [&](Doubt doubt) {
    const auto has_order = [&](const Offer& offer) { return offer.terms.order == name_of_order(lives); };
    return doubt == Doubt::kNone || (needs_only_consent(doubt) && std::ranges::any_of(offers, has_order));
  };
  if (verdict_.lives != lives || (scene.now >= verdict_.expires && !ready_since_)) {
    if (!scene.take_time_to_copy()) return;
    verdict_ = {lives, open(scene, plan, {}, *first).doubt, scene.now + kVerdictLasts};
  }
  if (!may_go_ahead(verdict_.doubt)) return ready_since_.reset();

  if (!ready_since_) ready_since_ = scene.now;
  const auto turn = std::ranges::find(offers, scene.setup.node, &Offer::node) - offers.begin();
  if (scene.now < *ready_since_ + turn * at_this_rate(kTurnToPropose, scene.setup.rate)) return;
  const auto is_busy = [](const Offer& offer) { return offer.terms.is_busy_with_ledger; };
  if (std::any_of(offers.begin(), offers.begin() + turn, is_busy) || !scene.take_time_to_copy()) return;
  const Generation fresh = next_generation(scene, offers);
  Opening opening = open(scene, plan, fresh, *first);
  verdict_ = {lives, opening.doubt, scene.now + kVerdictLasts};
  if (may_go_ahead(opening.doubt))
    take_up(scene, {fresh, lives, plan.right == Plan::Right::kEra}, std::move(opening.ledger));
}

}  // namespace framelock::schedule
