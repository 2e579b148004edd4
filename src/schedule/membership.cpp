#include "schedule/membership.h"

namespace framelock::schedule {
namespace {

/// How many of these routers may vote on the first tick that none of them has committed.
int count_voters(std::initializer_list<const Standing*> routers) {
  FrameNumber uncommitted = 0;
  for (const Standing* router : routers) {
    if (!router->starting) uncommitted = std::max(uncommitted, router->next);
  }
  return static_cast<int>(std::ranges::count_if(
      routers, [&](const Standing* router) { return !router->starting && router->floor < uncommitted; }));
}

}  // namespace

Membership::Membership(int self, const Roster& on_disk, Life life)
    : self_(self), life_(std::move(life)), roster_(on_disk) {
  outbid(on_disk[self]);
}

void Membership::raise(int member, Incarnation incarnation) {
  ordered_ &= roster_[member].tag == incarnation.tag;
  roster_[member] = incarnation;
  views_ = {};
  replies_ = {};
  first_.reset();
  doubt_ = Doubt::kNone;
}

void Membership::outbid(const Incarnation& rival) {
  raise(self_, {.number = std::max(rival.number + 1, life_.began),
                .tag = std::uint64_t{life_.lock} << 32 | static_cast<std::uint32_t>(life_.random())});
}

/// Makes a roster that nobody has held, so nothing that was said under an earlier one counts.
void Membership::renew() {
  Incarnation renewed = roster_[self_];
  ++renewed.freezes;
  raise(self_, renewed);
}

/// The first ticks on offer are as old as the wait, so they are asked for again.
void Membership::give_order() {
  if (doubt_ == Doubt::kNone || ordered_) return;
  ordered_ = true;
  renew();
}

/// To renew its incarnation would pass for an order at its peers, so it takes a new one.
void Membership::on_new_file() {
  if (doubt_ == Doubt::kFileLoses && !ordered_ && !has_joined_) outbid(roster_[self_]);
}

/// A disk from another show lists lives that never were in this one. So a peer of another origin speaks only
/// for itself. To ignore the rest is always safe, since nothing happens until the three rosters are the same.
bool Membership::admit(const Report& report, Origin origin) {
  const Roster& theirs = report.standing.roster;
  const bool is_kin = report.standing.origin == origin;
  last_heard_[report.from] = report.standing;
  // While a start waits, only an order renews an incarnation. So an order to one router reaches the others.
  ordered_ |= doubt_ == Doubt::kFileLoses && std::ranges::any_of(peers_of(self_), [&](int peer) {
                return theirs[peer].tag == roster_[peer].tag && theirs[peer].freezes > roster_[peer].freezes;
              });
  for (const int peer : peers_of(self_)) {
    if ((is_kin || peer == report.from) && theirs[peer] > roster_[peer]) raise(peer, theirs[peer]);
  }
  if (theirs[self_] > roster_[self_]) {
    if (has_joined_) {
      replaced_ |= is_kin || last_heard_[third_of(self_, report.from)].roster[self_] > roster_[self_];
    } else {
      outbid(theirs[self_]);
    }
  }
  shed_another_shows_roster(origin);
  return !replaced_ && theirs[report.from] == roster_[report.from] && theirs[self_] == roster_[self_];
}

/// Peers with one roster that names this life have both run beside it, and beside each other. If neither has
/// its origin then its disk is the bad one, and may as well have been empty.
void Membership::shed_another_shows_roster(Origin origin) {
  const Standing& one = last_heard_[peers_of(self_)[0]];
  const Standing& other = last_heard_[peers_of(self_)[1]];
  if (!starting_ || one.origin == origin || other.origin == origin || one.roster != other.roster ||
      one.roster[self_] != roster_[self_] || one.roster == roster_)
    return;
  for (const int peer : peers_of(self_)) raise(peer, one.roster[peer]);
  renew();
}

void Membership::note(const Report& report) {
  const Standing& standing = report.standing;
  if (!standing.firm || standing.roster != roster_) return;
  views_[report.from] = standing;
  if (starting_ && !report.ledger.empty()) replies_[report.from] = {standing, report.ledger};
}

void Membership::offer_first(FrameNumber tick) {
  if (doubt_ == Doubt::kAhead && first_ && tick - *first_ >= ahead_by_) renew();
  if (!first_) first_ = tick;
}

void Membership::describe(Standing& standing) const {
  standing.roster = roster_;
  standing.starting = starting_;
  if (!starting_) return;
  standing.first = first_;
  // A ledger is large, so it is asked for only when it could let this router in.
  const auto peers = peers_of(self_);
  const auto has_view = [&](int peer) { return views_[peer].has_value(); };
  const auto has_begun = [&](int peer) { return views_[peer] && views_[peer]->generation == roster_; };
  const bool may_enter = doubt_ == Doubt::kNone || doubt_ == Doubt::kRejoinLoses || ordered_;
  standing.wants_ledger =
      (std::ranges::all_of(peers, has_view) && may_enter) || std::ranges::any_of(peers, has_begun);
}

std::optional<Entry> Membership::enter(const Standing& mine, const Ledger& offer) {
  const auto& one = replies_[peers_of(self_)[0]];
  const auto& other = replies_[peers_of(self_)[1]];
  const auto has_begun = [&](const std::optional<Reply>& reply) {
    return reply && !reply->standing.starting && reply->standing.generation == roster_;
  };
  std::optional<Entry> entry;
  if (has_begun(one) || has_begun(other)) {
    // This incarnation is one of those that began the generation, so no earlier one has voted in it.
    entry = load(has_begun(one) ? *one : *other, kNoTick);
    // A peer that began alone judged by its own show file, which may be the old one.
    if (entry && !ordered_ && has_begun(one) != has_begun(other) && life_.would_lose(entry->ledger.state)) {
      doubt_ = Doubt::kFileLoses;
      entry.reset();
    }
  } else if (one && other && count_voters({&one->standing, &other->standing}) == 2 &&
             one->standing.generation == other->standing.generation) {
    entry = load(one->standing.next < other->standing.next ? *other : *one,
                 std::max(one->standing.high, other->standing.high));
    if (entry && !ordered_ && life_.would_end(entry->ledger.state)) {
      doubt_ = Doubt::kRejoinLoses;
      entry.reset();
      replies_ = {};  // It judges the next that come, since the peers' files may change.
    }
  } else if (one && other && one->standing.first && other->standing.first && mine.first && mine.firm) {
    entry = cold_start(mine, offer);
  }
  if (!entry) return entry;
  starting_ = false;
  has_joined_ = true;
  doubt_ = Doubt::kNone;
  replies_ = {};
  return entry;
}

std::optional<Entry> Membership::load(const Reply& from, FrameNumber floor) const {
  auto ledger = Ledger::read(from.ledger);
  if (!ledger) return std::nullopt;
  Entry entry{*std::move(ledger), floor};
  for (const int peer : peers_of(self_)) {
    if (replies_[peer] && replies_[peer]->standing.generation == entry.ledger.generation) {
      entry.saved[peer] = replies_[peer]->standing.saved;
    }
  }
  return entry;
}

std::optional<Entry> Membership::cold_start(const Standing& mine, const Ledger& offer) {
  if (doubt_ != Doubt::kNone) return std::nullopt;  // Offers are fixed for the roster.
  PerMember<Offer> offers;
  PerMember<FrameNumber> firsts{};
  for (int member = 0; member < kMembers; ++member) {
    const Standing& standing = member == self_ ? mine : replies_[member]->standing;
    auto ledger = member == self_ ? offer : Ledger::read(replies_[member]->ledger);
    if (!ledger || !standing.first) return std::nullopt;
    offers[member] = {*std::move(ledger), standing.custody};
    firsts[member] = *standing.first;
  }
  // The median, so that one wrong clock neither darkens the show nor airs a frame again.
  std::ranges::sort(firsts);
  Opening opening = open_generation(offers, roster_, life_.rate, firsts[1]);
  if (life_.would_lose(opening.ledger.state) &&
      (opening.doubt == Doubt::kNone || opening.doubt == Doubt::kLevelsMoved ||
       opening.doubt == Doubt::kAhead))
    opening.doubt = Doubt::kFileLoses;
  if (opening.doubt == Doubt::kNone || ordered_) return Entry{std::move(opening.ledger)};
  doubt_ = opening.doubt;
  ahead_by_ = opening.wound_back;
  return std::nullopt;
}

bool Membership::must_freeze(const Standing& mine) const {
  const auto& one = views_[peers_of(self_)[0]];
  const auto& other = views_[peers_of(self_)[1]];
  return one && other && mine.generation != roster_ && count_voters({&mine, &*one, &*other}) < 2;
}

void Membership::freeze() {
  renew();
  starting_ = true;
}

}  // namespace framelock::schedule
