#include "router/production/era_asker.h"

#include "node/seatings.h"

namespace framelock {
namespace {

constexpr Duration kAskEvery = 100ms;
/// A first start needs no order, and the catalogue has begun it by then.
constexpr Duration kDoubtSettles = 3s;
/// Long enough for a catalogue that was ordered to start at the same time.
constexpr Duration kOrderLasts = 15s;
/// An order that has taken this long may have lost voters to another hub's, and must outrank that.
constexpr Duration kOutrankAgainAfter = 6s;

}  // namespace

EraAsker::EraAsker(Node& node, Records& records, schedule::Member& member, const Usher& usher,
                   AnswerLease& lease, Id production, MonoTime now)
    : node_(node),
      records_(records),
      member_(member),
      usher_(usher),
      lease_(lease),
      id_(production),
      ask_at_(now),
      doubted_since_(now) {
  recall_era(records, production, member);
  era_ = member.papers().era;
}

void EraAsker::note_era(MonoTime now) {
  if (std::exchange(era_, member_.papers().era) != member_.papers().era) era_since_ = now;
}

void EraAsker::hear(MonoTime now, Id router, const EraReply& reply) {
  if (std::ranges::count(node_.show().catalogue, router) == 0) return;
  heard_at_ = now;
  learn_era(records_, id_, member_, reply.era);
  node_.seatings().learn(id_, {.era = reply.era.number, .routers = reply.era.routers});
  if (reply.called <= member_.papers().era) return;
  member_.draw_ticket(reply.called);
  doubted_since_ = now;
  if (!reply.wants_bid || !to_outrank_ || !is_ordered(now)) return;
  bid_ = std::max(bid_, reply.called);
  insists_ = true;
}

void EraAsker::order(MonoTime now, Id survivor) {
  // Its tickets are good, so it needs no catalogue.
  if (schedule::needs_only_consent(member_.doubt())) return member_.give_order();
  // The order that called a new era is still repeated, and the node's show has the old seats for a moment.
  note_era(now);
  if (member_.ledger().generation.era < era_ && now < era_since_ + kDoubtSettles) return;
  const bool takes_back = member_.votes() && is_superseded(now);
  if (!needs_order(now) && !takes_back) return;
  if (!is_ordered(now)) {
    to_outrank_.reset();
    bid_ = 0;
  }
  insists_ |= takes_back;
  survivor_ = survivor;
  ordered_until_ = now + kOrderLasts;
  ordered_in_ = member_.papers().era;
}

bool EraAsker::needs_order(MonoTime now) const {
  if (usher_.is_stranded(now)) return true;
  if (!usher_.is_seated()) return false;  // The routers that have the schedule can tell.
  if (usher_.is_outdated(now)) return true;
  // An era that has just been called is in doubt for a moment, and the order that called it is still
  // repeated.
  const std::uint64_t era = std::max(member_.papers().era, first_era(node_.show().productions.at(id_).added));
  const bool has_run = member_.ledger().generation.era >= era;
  return member_.needs_order() && (has_run || now >= doubted_since_ + kDoubtSettles);
}

bool EraAsker::hears_catalogue(MonoTime now) const { return heard_at_ > now - 1s; }

bool EraAsker::is_superseded(MonoTime now) const {
  return usher_.is_superseded(now) || lease_.is_outranked(now);
}

bool EraAsker::is_ordered(MonoTime now) const {
  return now < ordered_until_ && ordered_in_ == member_.papers().era;
}

void EraAsker::aim_lease(MonoTime now) {
  if (bid_ != 0) return lease_.aim(now, {.kind = Motion::Kind::kBid, .era = bid_, .may_order = true});
  lease_.aim(now, {.era = usher_.is_seated() || member_.joined() ? member_.papers().era : 0,
                   .is_running = member_.joined() && usher_.is_running(now),
                   .may_order = is_ordered(now) || needs_order(now)});
}

MonoTime EraAsker::poll(MonoTime now) {
  note_era(now);
  if (!member_.needs_order()) doubted_since_ = now;
  const bool is_well = usher_.is_running(now) && !member_.needs_order();
  if (!is_ordered(now) || (is_well && !insists_)) {
    ordered_until_ = MonoTime::min();
    to_outrank_.reset();
    bid_ = 0;
    insists_ = false;
  }
  aim_lease(now);
  if (is_well && !insists_) return kNever;
  if (now < ask_at_) return ask_at_;
  // A promise is never taken back, so none is asked for unless enough can be had.
  if (is_ordered(now) && (!to_outrank_ || now >= outranked_at_ + kOutrankAgainAfter) &&
      lease_.could_win(now)) {
    outranked_at_ = now;
    const bool trusts_media_peers = insists_ || usher_.is_outdated(now);
    to_outrank_ = std::max(lease_.era_to_outrank(now), trusts_media_peers ? usher_.era_at_media_peers() : 0);
  }
  const schedule::Papers& papers = member_.papers();
  const EraRequest request{.production = id_,
                           .added = node_.show().productions.at(id_).added,
                           .era = std::max(papers.era, to_outrank_.value_or(0)),
                           .drawn_for = papers.drawn.era,
                           .ticket = member_.drawn_ticket().value_or(kNoTicket),
                           .is_ordered = to_outrank_.has_value(),
                           .survivor = is_ordered(now) ? survivor_ : Id{},
                           .has_won = lease_.has_won(now, bid_) ? bid_ : 0};
  for (const Id router : node_.show().catalogue) node_.call(now, router, Topic::kEraRequest, request);
  return ask_at_ = now + kAskEvery;
}

}  // namespace framelock
