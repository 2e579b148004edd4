#include "schedule/member.h"

#include "time/invariant.h"

namespace framelock::schedule {

Member::Member(MemberSetup setup, const Stored& disk, std::optional<Ledger> restored)
    : setup_(std::move(setup)),
      self_(setup_.member),
      found_damage_(!restored),
      membership_(self_, disk.roster, setup_.life),
      archive_(self_, disk.roster, found_damage_ ? Custody::kLost : disk.custody),
      ledger_(std::move(restored).value_or(Ledger{})),
      slots_(self_, ledger_.next) {}

void Member::receive(MonoTime now, int from, const Report& report) {
  if (report.from != from || report.to != self_ || from == self_ || report.rate != setup_.life.rate ||
      !report.is_valid()) {
    ++counters_.bad_reports;
    return;
  }
  const Roster before = membership_.roster();
  const bool current = membership_.admit(report, ledger_.origin);
  for (const int peer : peers_of(self_)) {
    if (membership_.roster()[peer] == before[peer]) continue;
    peers_[peer] = {};
    slots_.forget_peer(peer);
    cross_check_.forget(peer);
  }
  if (!current) return;
  membership_.note(report);
  peers_[from].standing = report.standing;
  peers_[from].heard = now;
  peers_[from].third_hop = {std::chrono::microseconds(report.third_delay_us), report.third_up};
  if (joined() && is_member(from)) learn(from, report);
}

void Member::learn(int peer, const Report& report) {
  ceiling_ = std::max(ceiling_, report.ceiling);
  high_ = std::max(high_, report.ceiling);
  peers_[peer].next = std::max(peers_[peer].next, report.standing.next);
  if (!report.ledger.empty() && report.standing.next > ledger_.next) {
    if (auto ahead = Ledger::read(report.ledger); ahead && ahead->next > ledger_.next) {
      ledger_ = *std::move(ahead);
      slots_.trim(ledger_.next, ledger_.next);
      archive_.need_snapshot();
      cross_check_ = CrossCheck(self_);
      ++counters_.ledgers_loaded;
    }
  }
  slots_.hear(peer, report);
  commit();
  cross_check_.hear(peer, report.standing.next - 1, report.checksum);
  // The peer's disk may be lost next. It counts only for ticks that this router could hand to its successor.
  archive_.mark(peer, std::min(report.standing.saved, ledger_.next));
  if (report.standing.closing) archive_.vouch();
}

void Member::commit() {
  const FrameNumber from = ledger_.next;
  const bool had_run = from > ledger_.first;
  const CommitResult committing = slots_.commit(ledger_);
  // Even in a quiet show. It is how a cold start knows that a disk of an earlier generation was rolled back.
  if (!had_run && ledger_.next > ledger_.first) archive_.need_snapshot();
  for (const CommittedTick& committed : committing.filled) archive_.add(committed);
  // An empty tick tells the disk that a booking has aired. A start on an earlier time would air it again.
  const FrameNumber unnoted = committing.filled.empty() ? from : committing.filled.back().tick + 1;
  if (has_booking_in(ledger_.state, unnoted, ledger_.next)) archive_.add({.tick = ledger_.next - 1});
  stopped_ |= committing.unreadable;
  cross_check_.follow(ledger_);
  const auto [one, other] = peers_of(self_);
  slots_.trim(std::min(peers_[one].next, peers_[other].next), ledger_.next);
}

Effects Member::poll(MonoTime now, const Conditions& conditions) {
  Effects effects;
  if (replaced() || stopped_) return effects;
  measure(now, conditions);
  join_or_freeze(now, conditions);
  closing_.reset();
  if (joined() && archive_.saved_by_all()) effects.wake = vote(now, conditions);
  if (stopped_) return {};
  in_dispute_ = finds_dispute(now, conditions);
  effects.save = archive_.take_save(now, membership_.roster(), joined() ? &ledger_ : nullptr);
  for (const int peer : peers_of(self_)) {
    if (auto report = report_to(peer, now, conditions)) effects.reports.push_back(*std::move(report));
    effects.wake = std::min(effects.wake, peers_[peer].report_due);
  }
  return effects;
}

void Member::measure(MonoTime now, const Conditions& conditions) {
  const auto [one, other] = peers_of(self_);
  PerMember<Hop> hops;
  hops[one] = conditions.links[other];
  hops[other] = conditions.links[one];
  hops[self_] = {std::max(peers_[one].third_hop.delay, peers_[other].third_hop.delay),
                 peers_[one].third_hop.up && peers_[other].third_hop.up};
  hops_.measure(hops, conditions.usual);
  if (hops_.is_troubled(one) && hops_.is_troubled(other)) troubled_at_ = now;
}

void Member::join_or_freeze(MonoTime now, const Conditions& conditions) {
  const bool outvoted = joined() && cross_check_.is_outvoted();
  counters_.divergences += outvoted ? 1 : 0;
  if (outvoted || (joined() && membership_.must_freeze(standing()))) {
    membership_.freeze();
    archive_.reset();
    slots_ = Slots(self_, ledger_.next);
    ++counters_.freezes;
  }
  if (joined()) return;
  // Until the last router has locked, its host may yet help to overrule a time that is only a guess.
  const auto has_time = [&](int peer) { return conditions.links[peer].has_time; };
  if (conditions.timebase.locked && conditions.may_cold_start &&
      (conditions.is_time_confirmed || std::ranges::all_of(peers_of(self_), has_time)))
    membership_.offer_first(conditions.closed_by(now) + 1);
  auto entry = membership_.enter(standing(), ledger_);
  if (!entry) return;
  ledger_ = std::move(entry->ledger);
  slots_ = Slots(self_, ledger_.next);
  floor_ = entry->floor;
  high_ = entry->floor;
  ceiling_ = kNoTick;
  contest_ = {};
  cross_check_ = CrossCheck(self_);
  cross_check_.follow(ledger_);
  archive_.reset();
  for (const int peer : peers_of(self_)) {
    archive_.mark(peer, std::min(entry->saved[peer], ledger_.next));
    peers_[peer].next = kNoTick;
  }
  ++counters_.joins;
}

/// While the third router is heard its word is on the way, and a router that is right must not leave the air.
bool Member::finds_dispute(MonoTime now, const Conditions& conditions) const {
  return std::ranges::any_of(peers_of(self_), [&](int peer) {
    const int third = third_of(self_, peer);
    return cross_check_.is_in_dispute_with(peer) && !(is_member(third) && is_heard(third, now, conditions));
  });
}

FrameNumber Member::durable() const {
  invariant(!joined() || archive_.saved_twice() <= ledger_.next,
            "no answer is released before its tick is committed");
  return trusted() ? std::clamp(archive_.saved_twice() - 1, kNoTick, cross_check_.agreed()) : kNoTick;
}

/// If the direct link has failed, the third router passes it on with its vote.
Duration Member::time_to_tell(int member) const {
  if (member == self_) return 0ns;
  const Hops& hops = hops_.allowed();
  return std::max(hops[third_of(self_, member)], hops[member] + hops[self_]);
}

/// A cold start needs the very roster on disk, since that orders the generations. A rejoin needs it only so
/// that a process that has been replaced, and wakes later, is known for what it is. None can wake whose lock
/// has passed on, so a router that restarts in place does not wait for its peers' disks.
bool Member::is_firm() const {
  const Roster& on_disk = archive_.roster_on_disk();
  return on_disk == roster() ||
         (joined() && std::ranges::equal(on_disk, roster(), {}, &Incarnation::lock, &Incarnation::lock));
}

Standing Member::standing() const {
  Standing standing{.firm = is_firm(),
                    .origin = ledger_.origin,
                    .generation = ledger_.generation,
                    .next = ledger_.next,
                    .custody = archive_.custody()};
  membership_.describe(standing);
  if (!joined()) return standing;
  standing.floor = floor_;
  standing.high = high_;
  standing.saved = archive_.saved();
  standing.closing = closing_;
  return standing;
}

bool Member::is_member(int peer) const {
  const Standing& theirs = peers_[peer].standing;
  return !theirs.starting && theirs.generation == ledger_.generation;
}

bool Member::is_heard(int peer, MonoTime now, const Conditions& conditions) const {
  return peers_[peer].heard > now - 2 * conditions.rate.period() - kLeadMargin;
}

FrameNumber Member::votes_from(int peer, MonoTime now, const Conditions& conditions) const {
  const Standing& theirs = peers_[peer].standing;
  return is_heard(peer, now, conditions) && is_member(peer) && theirs.closing ? theirs.floor + 1 : kForever;
}

Duration Member::nearest_voter(MonoTime now, const Conditions& conditions) const {
  std::optional<Duration> nearest;
  for (const int peer : peers_of(self_)) {
    if (votes_from(peer, now, conditions) > ledger_.next) continue;
    nearest = std::min(nearest.value_or(kLongestHop), hops_.measured()[third_of(self_, peer)]);
  }
  return nearest.value_or(0ns);
}

}  // namespace framelock::schedule
