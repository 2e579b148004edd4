#include "router/production/era_asker.h"

#include "node/seatings.h"

namespace framelock {
namespace {

constexpr Duration kAskEvery = 100ms;
/// A first start needs no order, and the catalogue has begun it by then.
constexpr Duration kDoubtSettles = 3s;
/// Long enough for a catalogue that was ordered to start at the same time.
constexpr Duration kOrderLasts = 15s;

}  // namespace

EraAsker::EraAsker(Node& node, Records& records, schedule::Member& member, const Usher& usher, Id production,
                   MonoTime now)
    : node_(node),
      records_(records),
      member_(member),
      usher_(usher),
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
}

void EraAsker::order(MonoTime now, Id survivor) {
  // Its tickets are good, so it needs no catalogue.
  if (schedule::needs_only_consent(member_.doubt())) return member_.give_order();
  // The order that called a new era is still repeated, and the node's show has the old seats for a moment.
  note_era(now);
  if (member_.ledger().generation.era < era_ && now < era_since_ + kDoubtSettles) return;
  const bool is_superseded = member_.votes() && usher_.is_superseded(now);
  if (!needs_order(now) && !is_superseded) return;
  to_outrank_ = is_superseded || usher_.is_outdated(now) ? usher_.era_at_media_peers() : 0;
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

MonoTime EraAsker::poll(MonoTime now) {
  note_era(now);
  if (!member_.needs_order()) doubted_since_ = now;
  if (usher_.is_running(now) && !member_.needs_order() &&
      (to_outrank_ <= member_.papers().era || now >= ordered_until_)) {
    ordered_until_ = MonoTime::min();
    return kNever;
  }
  if (now < ask_at_) return ask_at_;
  const schedule::Papers& papers = member_.papers();
  const bool is_ordered = now < ordered_until_ && ordered_in_ == papers.era;
  const EraRequest request{.production = id_,
                           .added = node_.show().productions.at(id_).added,
                           .era = is_ordered ? std::max(papers.era, to_outrank_) : papers.era,
                           .drawn_for = papers.drawn.era,
                           .ticket = member_.drawn_ticket().value_or(kNoTicket),
                           .is_ordered = is_ordered,
                           .survivor = is_ordered ? survivor_ : Id{}};
  for (const Id router : node_.show().catalogue) node_.call(now, router, Topic::kEraRequest, request);
  return ask_at_ = now + kAskEvery;
}

}  // namespace framelock
