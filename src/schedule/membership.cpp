#include "schedule/membership.h"

#include <tuple>

#include "schedule/retime.h"

namespace framelock::schedule {
namespace {

bool less_advanced(const Standing& one, const Standing& other) {
  return std::tie(one.generation, one.next) < std::tie(other.generation, other.next);
}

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

Membership::Membership(int self, const Roster& on_disk, Random random, Rate rate)
    : self_(self), random_(std::move(random)), rate_(rate), roster_(on_disk) {
  outbid(on_disk[self]);
}

void Membership::raise(int member, Incarnation incarnation) {
  roster_[member] = incarnation;
  views_ = {};
  replies_ = {};
  first_.reset();
  needs_order_ = false;
  ordered_ = false;
}

void Membership::outbid(const Incarnation& rival) {
  raise(self_, {.number = rival.number + 1, .tag = static_cast<std::uint32_t>(random_())});
}

bool Membership::admit(const Report& report) {
  const Roster& theirs = report.standing.roster;
  for (const int peer : peers_of(self_)) {
    if (theirs[peer] > roster_[peer]) raise(peer, theirs[peer]);
  }
  if (theirs[self_] > roster_[self_]) {
    replaced_ = has_joined_;
    if (!replaced_) outbid(theirs[self_]);
  }
  return !replaced_ && theirs[report.from] == roster_[report.from] && theirs[self_] == roster_[self_];
}

void Membership::note(const Report& report) {
  const Standing& standing = report.standing;
  if (!standing.firm || standing.roster != roster_) return;
  views_[report.from] = standing;
  if (starting_ && !report.ledger.empty()) replies_[report.from] = {standing, report.ledger};
}

void Membership::offer_first(FrameNumber tick) {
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
  standing.wants_ledger =
      (std::ranges::all_of(peers, has_view) && !needs_order_) || std::ranges::any_of(peers, has_begun);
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
  } else if (one && other && count_voters({&one->standing, &other->standing}) == 2) {
    entry = load(less_advanced(one->standing, other->standing) ? *other : *one,
                 std::max(one->standing.high, other->standing.high));
  } else if (one && other && one->standing.first && other->standing.first && mine.first && mine.firm) {
    entry = cold_start(mine, offer);
  }
  if (!entry) return entry;
  starting_ = false;
  has_joined_ = true;
  needs_order_ = false;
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
  PerMember<Standing> offers;
  for (int member = 0; member < kMembers; ++member)
    offers[member] = member == self_ ? mine : replies_[member]->standing;
  const auto best = static_cast<int>(std::ranges::max_element(offers, less_advanced) - offers.begin());
  const auto empty_disks = std::ranges::count(offers, Generation{}, &Standing::generation);
  const bool any_lost = std::ranges::count(offers, Custody::kLost, &Standing::custody) > 0;
  needs_order_ = (empty_disks >= 2 && any_lost) || (empty_disks == 2 && offers[best].used);
  if (needs_order_ && !ordered_) return std::nullopt;

  auto entry = best == self_ ? Entry{offer} : load(*replies_[best], kNoTick);
  if (!entry) return entry;
  // The median, so that one wrong clock neither darkens the show nor airs a frame again.
  std::ranges::sort(offers, {}, &Standing::first);
  FrameNumber first = *offers[1].first;
  Ledger& ledger = entry->ledger;
  if (ledger.state.rate != rate_)
    retime(ledger, rate_, ledger.state.rate.frame_from(rate_.capture(first)) - 1);
  first = std::max(first, ledger.next);
  ledger.begin(roster_, first);
  return entry;
}

bool Membership::must_freeze(const Standing& mine) const {
  const auto& one = views_[peers_of(self_)[0]];
  const auto& other = views_[peers_of(self_)[1]];
  return one && other && mine.generation != roster_ && count_voters({&mine, &*one, &*other}) < 2;
}

void Membership::freeze() {
  Incarnation frozen = roster_[self_];
  ++frozen.freezes;
  raise(self_, frozen);
  starting_ = true;
}

}  // namespace framelock::schedule
