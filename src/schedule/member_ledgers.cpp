// Which ledgers a member gives to other routers, and which it fetches from them.
#include "schedule/member.h"

namespace framelock::schedule {
namespace {

/// A parcel of a running schedule goes out of date, so it is dropped when nobody has wanted it for this long.
constexpr Duration kParcelLingers = 3s;

}  // namespace

/// A ledger is large, so it goes only to a life that could come in by it.
const Ledger* Member::ledger_for(const Caller& caller) const {
  if (!caller.is_starting()) return nullptr;
  const Life life = caller.standing.life;
  if (joined()) return caller.wants_ledger && seats().place_of(life) ? &ledger_ : nullptr;
  const Proposal* proposal = founding_.proposal();
  if (proposal == nullptr) return caller.wants_ledger ? &ledger_ : nullptr;
  const bool is_named = std::ranges::count(proposal->lives, life) > 0;
  const bool is_first_word = !caller.standing.starting->proposal &&
                             told_.at(caller.node).ledger_sent != std::pair(life, proposal->generation);
  return is_named && (caller.wants_ledger || is_first_word) ? &founding_.opening() : nullptr;
}

bool Member::give_ledger(MonoTime now, const Caller& caller, const Ledger& ledger, Report& report) {
  Told& told = told_.at(caller.node);
  const std::pair sent(caller.standing.life, ledger.generation);
  if (told.ledger_sent != sent) told.parcel = nullptr;
  told.parcel_wanted = now;
  if (told.parcel || (told.ledger_sent == sent && now < told.ledger_due) || !post_.has_time(now))
    return false;
  told.parcel = pack(now, ledger, report);
  told.ledger_sent = sent;
  told.ledger_due = now + round_trip_to(peer_at(caller.node));
  return true;
}

bool Member::give_ledger_to_peer(MonoTime now, int peer, Report& report) {
  Peer& other = peers_[peer];
  other.parcel_wanted = now;
  if (other.parcel) return true;
  if (!post_.has_time(now)) return false;
  other.parcel = pack(now, ledger_, report);
  return true;
}

/// If the memory is bad, nothing of this turn leaves it.
ParcelPtr Member::pack(MonoTime now, const Ledger& ledger, Report& report) {
  ParcelPtr parcel = post_.pack(now, ledger, report);
  check_memory();
  return parcel;
}

void Member::drop_old_parcels(MonoTime now) {
  if (!is_in_generation_) return;
  for (auto& [router, told] : told_) {
    if (told.parcel && now > told.parcel_wanted + kParcelLingers) told.parcel = nullptr;
  }
  for (Peer& peer : peers_) {
    if (peer.parcel && (peer.next >= peer.parcel->label.next || now > peer.parcel_wanted + kParcelLingers))
      peer.parcel = nullptr;
  }
}

void Member::drop_parcels() {
  for (auto& [router, told] : told_) told.parcel = nullptr;
  for (Peer& peer : peers_) peer.parcel = nullptr;
}

bool Member::has_parcels() const {
  return std::ranges::any_of(told_, [](const auto& each) { return each.second.parcel != nullptr; }) ||
         std::ranges::any_of(peers_, [](const Peer& peer) { return peer.parcel != nullptr; });
}

bool Member::wants_ledger_of(const Caller& caller) const {
  return !joined() && (applicant_.wants_ledger(caller) || founding_.wants_ledger(caller, life_));
}

std::vector<LedgerPost::Wanted> Member::labels_wanted(MonoTime now) const {
  std::vector<LedgerPost::Wanted> wanted;
  for (const int peer : peers_of(self_)) {
    const std::optional<LedgerLabel>& label = peers_[peer].label;
    if (label && joined() && label->generation == ledger_.generation && label->next > ledger_.next &&
        now < peers_[peer].heard + kParcelLingers)
      wanted.push_back({peers_[peer].node, *label});
  }
  for (const Caller* caller : callers_.current()) {
    if (!caller->label || !wants_ledger_of(*caller)) continue;
    const Ledger* held = caller->ledger_of(caller->label->generation);
    if (held == nullptr || held->next < caller->label->next) wanted.push_back({caller->node, *caller->label});
  }
  return wanted;
}

void Member::collect_ledger(MonoTime now) {
  auto come = post_.collect(now);
  if (!come) return;
  if (!joined()) return callers_.add_ledger(come->first.source, come->first.label, std::move(come->second));
  if (come->second.generation != ledger_.generation) return;
  catch_up(now, std::move(come->second));
  commit(now);
}

void Member::catch_up(MonoTime now, Ledger ahead) {
  if (ahead.next <= ledger_.next) return;
  const Ledger before = std::exchange(ledger_, std::move(ahead));
  note_commands(before.next, before.state.commands);
  slots_.trim(ledger_.next, ledger_.next);
  archive_.need_snapshot();
  cross_check_ = CrossCheck(self_);
  committed_at_ = now;
  ++counters_.ledgers_loaded;
}

}  // namespace framelock::schedule
