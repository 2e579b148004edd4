#include "node/voter.h"

#include "node/seatings.h"
#include "show/seats.h"

namespace framelock {
namespace {

/// A little more than the lease, since the router's clock may be the slower.
constexpr Duration kGrantBinds = kAnswerLease + 100ms;

}  // namespace

Voter::Voter(Node& node, Records& records)
    : node_(node),
      records_(records),
      record_(decode<Record>(records.get(kVotesRecord).value_or(Buffer())).value_or(Record{})) {}

void Voter::on_file() {
  const Show& show = node_.show();
  if (show.version == 0) return;
  if (record_.show != show.id) record_ = {.show = show.id};
  has_changed_ |= std::erase_if(record_.stances, [&](const auto& each) {
                    return node_.seatings().has_ended(each.first, {.era = each.second.era});
                  }) > 0;
  std::erase_if(dealings_, [&](const auto& each) { return !show.productions.contains(each.first); });
  routers_to_call_.clear();
  if (node_.self().role != Role::kVenue) return;
  // It may be behind NAT, and sends no pictures to a production that takes its cameras through a cascade.
  for (const auto& [id, production] : show.productions) {
    const auto is_cascade = [&](Id venue) { return show.sites.at(venue).is_cascade; };
    if (std::ranges::any_of(production.venues, is_cascade) &&
        std::ranges::count(electorate_of(show, production).gateways, node_.self().id) > 0)
      std::ranges::copy(possible_routers(production), std::back_inserter(routers_to_call_));
  }
}

void Voter::poll(MonoTime now) {
  began_ = began_.value_or(now);
  for (const Id router : std::exchange(routers_to_call_, {})) node_.keep(now, router, Attention::kIdle);
  save();
}

bool Voter::on_request(MonoTime now, const Message& message) {
  const auto request = decode<VoteRequest>(message.body);
  if (!request) return false;
  Votes votes{request->asked};
  for (const auto& [production, motion] : request->motions)
    votes.cast[production] = vote(now, message.from, production, *request);
  if (message.from == node_.self().id) {
    node_.call(now, message.from, Topic::kVotes, votes);
  } else {
    node_.send(now, message.from, Topic::kVotes, votes,
               request->is_pressing ? Haste::kUrgent : Haste::kQuiet);
  }
  return true;
}

Vote Voter::vote(MonoTime now, Id router, Id production, const VoteRequest& request) {
  const Motion& motion = request.motions.at(production);
  record_.show = node_.show().id;
  advance(production, node_.seatings().of(production).era, true);
  // Such an era may have a higher number than the one in force, after a restore.
  const bool is_void = node_.show().productions.contains(production) &&
                       node_.seatings().has_ended(production, {.era = motion.era});
  Vote vote;
  if (motion.era != 0 && !is_void) {
    vote.verdict = motion.kind == Motion::Kind::kBid ? promise(now, router, production, request)
                                                     : grant(now, router, production, motion);
  }
  const Stance& stance = record_.stances[production];
  vote.bid_above = stance.bid_above(request);
  if (motion.wants_electorate) vote.electorate = stance.electorate;
  return vote;
}

/// It waits for no disk, since the era's bid has shut the earlier ones out already.
Vote::Verdict Voter::grant(MonoTime now, Id router, Id production, const Motion& motion) {
  Stance& stance = record_.stances[production];
  if (motion.era < stance.era) return Vote::Verdict::kOutranked;
  advance(production, motion.era, true);
  dealings_[production].granted_until[router] = now + kGrantBinds;
  const Show& show = node_.show();
  if (motion.running_on == show.version && stance.electorate.version != show.version &&
      show.productions.contains(production)) {
    const Electorate before =
        std::exchange(stance.electorate, electorate_of(show, show.productions.at(production)));
    has_changed_ |= !before.has_same_voters(stance.electorate);
  }
  return Vote::Verdict::kYes;
}

Vote::Verdict Voter::promise(MonoTime now, Id router, Id production, const VoteRequest& request) {
  Stance& stance = record_.stances[production];
  const std::uint64_t era = request.motions.at(production).era;
  if (era <= stance.bid_above(request)) return Vote::Verdict::kOutranked;
  stance.promised_to = request.catalogue;
  advance(production, era, false);
  Dealings& dealings = dealings_[production];
  // A router that bids has given up its own grant.
  std::erase_if(dealings.granted_until,
                [&](const auto& each) { return each.first == router || each.second <= now; });
  // Its last process may have granted just before it ended.
  if (!dealings.granted_until.empty() || now < began_.value_or(now) + kGrantBinds)
    return Vote::Verdict::kGrantRunning;
  return *saves_ended_ >= dealings.saved_by ? Vote::Verdict::kYes : Vote::Verdict::kUnsaved;
}

void Voter::advance(Id production, std::uint64_t era, bool is_on_record) {
  Stance& stance = record_.stances[production];
  if (era == 0 || std::pair(era, is_on_record) <= std::pair(stance.era, stance.is_on_record)) return;
  stance.era = era;
  stance.is_on_record = is_on_record;
  dealings_[production].saved_by = saves_begun_ + 1;
  has_changed_ = true;
}

void Voter::save() {
  if (!std::exchange(has_changed_, false)) return;
  records_.put(kVotesRecord, encode(record_),
               [ended = saves_ended_, number = ++saves_begun_] { *ended = number; });
}

}  // namespace framelock
