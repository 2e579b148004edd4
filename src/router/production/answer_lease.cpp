#include "router/production/answer_lease.h"

#include "catalogue/era.h"

namespace framelock {
namespace {

using Verdict = Vote::Verdict;

/// With less of the lease left, a voter whose last answer is older than kStaleAfter is asked at each beat.
constexpr Duration kShortLease = kAnswerLease / 2;
constexpr Duration kStaleAfter = 500ms;
/// Long enough to open a link to a voter that is far away, and ask it.
constexpr Duration kTimeToAsk = 1500ms;

}  // namespace

void AnswerLease::on_show() {
  const Show& show = node_.show();
  electorate_ = electorate_of(show, show.productions.at(id_));
  std::erase_if(heard_, [&](const auto& each) { return !show.nodes.contains(each.first); });
}

void AnswerLease::aim(MonoTime now, const Aim& aim) {
  const Aim before = std::exchange(aim_, aim);
  if (before.kind == aim.kind && before.era == aim.era) return;
  aimed_at_ = now;
  for (auto& [voter, heard] : heard_) heard.verdict = Verdict::kNone;
}

void AnswerLease::ask(MonoTime now, bool is_renewal, std::map<Id, VoteRequest>& requests) {
  if (aim_.era == 0 && !aim_.may_order) return;
  const bool is_bid = aim_.kind == Motion::Kind::kBid;
  if (is_held(now, aim_.era)) held_at_ = now;
  const bool is_short = !lasts_until(now + kShortLease);
  const Motion motion{aim_.kind, aim_.era, aim_.is_running ? node_.show().version : 0, aim_.may_order};
  const auto add = [&](Id voter) {
    const Heard* heard = heard_since(voter, std::max(now - kStaleAfter, aimed_at_));
    const bool is_pressing = is_short && (heard == nullptr || (is_bid && heard->verdict != Verdict::kYes));
    if (!is_renewal && !is_pressing) return;
    requests[voter].motions[id_] = motion;
    requests[voter].is_pressing |= is_pressing;
  };
  add(node_.self().id);
  std::ranges::for_each(electorate_.desks, add);
  std::ranges::for_each(electorate_.gateways, add);

  // Links to all the routers would grow with the square of their number, so those are the last resort.
  const auto grants = [&](Id voter) {
    const Heard* heard = heard_since(voter, now + kShortLease - kAnswerLease);
    return heard != nullptr && heard->verdict == Verdict::kYes;
  };
  const auto grants_and_is_no_router = [&](Id voter) {
    return grants(voter) && node_.show().nodes.at(voter).role != Role::kRouter;
  };
  if (aim_.may_order ||
      (std::ranges::any_of(electorate_.desks, grants) && !electorate_.gives_lease(grants_and_is_no_router)))
    std::ranges::for_each(electorate_.routers, add);
}

void AnswerLease::hear(MonoTime now, Id voter, MonoTime asked, const Vote& vote) {
  Heard& heard = heard_[voter];
  // A question from the very turn in which the aim changed may have been about either.
  if (asked > now || asked <= std::max(heard.asked, aimed_at_)) return;
  heard = {asked, vote.verdict, vote.bid_above};
  if (vote.electorate && vote.electorate->version > last_run_under_.version)
    last_run_under_ = *vote.electorate;
}

const AnswerLease::Heard* AnswerLease::heard_since(Id voter, MonoTime time) const {
  const Heard* heard = lookup(heard_, voter);
  return heard != nullptr && heard->asked > time ? heard : nullptr;
}

bool AnswerLease::lasts_until(MonoTime time) const {
  const auto grants = [&](Id voter) {
    const Heard* heard = heard_since(voter, time - kAnswerLease);
    return heard != nullptr && heard->verdict == Verdict::kYes;
  };
  return aim_.kind == Motion::Kind::kGrant && grants(node_.self().id) && electorate_.gives_lease(grants);
}

bool AnswerLease::is_held(MonoTime now, std::uint64_t era) const {
  return era == aim_.era && lasts_until(now);
}

bool AnswerLease::is_lost(MonoTime now) const { return now > aimed_at_ + kTimeToAsk && !lasts_until(now); }

bool AnswerLease::hears_a_desk(MonoTime now) const {
  return std::ranges::any_of(electorate_.desks,
                             [&](Id desk) { return heard_since(desk, now - kShortLease) != nullptr; });
}

bool AnswerLease::is_outranked(MonoTime now) const {
  const auto says_so = [&](const auto& each) {
    return each.second.verdict == Verdict::kOutranked && each.second.asked > now - kAnswerLease;
  };
  return aim_.kind == Motion::Kind::kGrant && std::ranges::any_of(heard_, says_so) && is_lost(now);
}

/// To remove a node from the file is the engineer's word that it is off.
bool AnswerLease::would_shut_out(const Electorate::Test& has_promised) const {
  const auto is_removed = [&](Id voter) { return !node_.show().nodes.contains(voter); };
  return electorate_.shuts_out(has_promised, is_removed) &&
         last_run_under_.shuts_out(has_promised, is_removed);
}

bool AnswerLease::could_win(MonoTime now) const {
  return would_shut_out([&](Id voter) { return heard_since(voter, now - kAnswerLease) != nullptr; });
}

std::uint64_t AnswerLease::era_to_outrank(MonoTime now) const {
  // A false number must not use up the production's eras.
  const std::uint64_t highest = first_era(node_.show().productions.at(id_).added) + first_era(1) / 2;
  std::uint64_t era = 0;
  for (const auto& [voter, heard] : heard_) {
    if (heard.asked > now - kAnswerLease && heard.bid_above < highest) era = std::max(era, heard.bid_above);
  }
  return era;
}

bool AnswerLease::has_won(MonoTime now, std::uint64_t era) const {
  if (aim_.kind != Motion::Kind::kBid || aim_.era != era) return false;
  // Even if the engineer's word makes that vote needless, the routers that hold its grant are not off.
  const auto is_awaited = [&](const auto& each) {
    return each.second.verdict == Verdict::kGrantRunning && now < aimed_at_ + kAnswerLease + kStaleAfter;
  };
  // Gateways are trusted less, so one alone stops no order.
  const auto has_a_rival = [&](const auto& each) {
    return each.second.verdict == Verdict::kOutranked &&
           node_.show().nodes.at(each.first).is_router_or_desk();
  };
  const auto has_promised = [&](Id voter) {
    const Heard* heard = lookup(heard_, voter);
    return heard != nullptr && heard->verdict == Verdict::kYes;
  };
  return std::ranges::none_of(heard_, is_awaited) && std::ranges::none_of(heard_, has_a_rival) &&
         would_shut_out(has_promised);
}

std::vector<Id> AnswerLease::silent_voters(MonoTime now) const {
  std::vector<Id> silent = electorate_.desks;
  std::ranges::copy(electorate_.gateways, std::back_inserter(silent));
  std::erase_if(silent, [&](Id voter) { return heard_since(voter, now - kAnswerLease) != nullptr; });
  return silent;
}

}  // namespace framelock
