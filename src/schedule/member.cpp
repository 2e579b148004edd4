#include "schedule/member.h"

#include "time/invariant.h"

namespace framelock::schedule {
namespace {

/// Past this, as while two disks hang, later ticks are answered together.
constexpr std::size_t kMostUnanswered = 1000;
/// Operators are shown the state too, however long it lies unchanged.
constexpr Duration kCheckMemoryEvery = 1s;

}  // namespace

Member::Member(MemberSetup setup, const Stored& disk, std::optional<Ledger> restored)
    : setup_(std::move(setup)),
      found_damage_(!restored),
      papers_(disk.papers),
      archive_(disk),
      ledger_(std::move(restored).value_or(Ledger{})),
      life_{.process = setup_.draw()} {
  if (found_damage_ || disk.is_copy) papers_.drop_tickets();
  is_fresh_copy_ = disk.is_copy && ledger_.generation != Generation{};
  if (papers_.unseated_since == kNoLife) papers_.unseated_since = life_;
  papers_.note = std::max(papers_.note, ledger_.point());
}

void Member::draw_ticket(std::uint64_t era) {
  if (era > papers_.drawn.era) papers_.drawn = {era, Ticket{setup_.draw()}};
}

std::optional<Ticket> Member::drawn_ticket() const {
  const DrawnTicket& drawn = papers_.drawn;
  return drawn.ticket != kNoTicket && drawn == archive_.on_disk().drawn ? std::optional(drawn.ticket)
                                                                        : std::nullopt;
}

void Member::found(const Era& era) {
  if (era.number < papers_.era) return;
  papers_.era = era.number;
  founding_.set_era(era);
}

Seating Member::seating() const {
  return {ledger_.generation.era, ledger_.generation.number,
          std::ranges::max(seats().places, {}, &Seat::first).first, seats().routers()};
}

void Member::receive(MonoTime now, Id from, const Report& report) {
  if (report.to != setup_.node || from == setup_.node || report.rate != setup_.rate || !report.is_valid()) {
    ++counters_.bad_reports;
    return;
  }
  if (report.has_met_its_clone) {
    clones_[from] = now;
    return;
  }
  const Standing& theirs = report.standing;
  take_note(now, theirs);
  if (report.seats) check_seats(theirs.generation, *report.seats);
  if (!joined()) return callers_.hear(now, from, report);

  const int place = theirs.place;
  if (!theirs.starting && theirs.generation == ledger_.generation && place != self_ &&
      theirs.first >= peers_[place].first) {
    if (theirs.first > peers_[place].first) track(now, place, from, theirs.life, theirs.first);
    callers_.forget(from, theirs.life.process);
    return learn(now, place, report);
  }
  const auto has_since_joined = [&](const Peer& peer) {
    return peer.life.process == theirs.life.process && theirs.life <= peer.life &&
           peer.heard != MonoTime::min();
  };
  if (std::ranges::none_of(peers_, has_since_joined)) callers_.hear(now, from, report);
}

void Member::take_note(MonoTime now, const Standing& theirs) {
  papers_.era = std::max(papers_.era, theirs.era);
  // While this generation goes on, a later one can only have been started on old disks.
  if (joined() && hears_a_peer(now) && theirs.note.generation > ledger_.generation.number) return;
  papers_.note = std::max(papers_.note, theirs.note);
}

/// The new life knows nothing of what the old one said or was told.
void Member::track(MonoTime now, int peer, Id node, Life life, FrameNumber first) {
  if (node != peers_[peer].node && peers_[peer].node != Id{}) hops_.forget_routes();
  peers_[peer] = {.node = node, .life = life, .first = first, .missed_since = now};
  slots_.forget_peer(peer);
  cross_check_.forget(peer);
  archive_.forget(peer);
}

void Member::learn(MonoTime now, int peer, const Report& report) {
  const Standing& theirs = report.standing;
  Peer& other = peers_[peer];
  other.standing = theirs;
  other.heard = other.missed_since = now;
  other.third_hop = {std::chrono::microseconds(report.third_delay_us), report.third_up};
  other.next = std::max(other.next, theirs.next);
  has_heard_a_vote_ |= theirs.closing.has_value();
  other.label = report.label;
  if (!report.ledger.empty() && theirs.next > ledger_.next) {
    if (auto ahead = Ledger::read(report.ledger)) catch_up(now, *std::move(ahead));
  }
  slots_.hear(peer, report);
  commit(now);
  if (seats()[peer].first != theirs.first) return;
  cross_check_.hear(peer, theirs.next - 1, report.checksum);
  // The peer's disk may be lost next. It counts only for ticks that this router could hand to its successor.
  archive_.mark(peer, std::min(theirs.saved, ledger_.next));
}

void Member::commit(MonoTime now) {
  const FrameNumber from = ledger_.next;
  const bool had_run = ledger_.has_run();
  const std::uint64_t commands_before = state().commands;
  const CommitResult committing =
      slots_.commit(ledger_, &before_adoption_, [this] { return check_memory(); });
  if (!committing.filled.empty()) note_commands(committing.filled.front().tick, commands_before);
  if (ledger_.next > from) committed_at_ = now;
  // From then on its tickets count, so a start must soon be able to see that.
  if (!had_run && ledger_.has_run()) archive_.need_snapshot();
  for (const CommittedTick& committed : committing.filled) archive_.add(committed);
  // An empty tick tells the disk that a booking has aired. A start on an earlier time would air it again.
  const FrameNumber unnoted = committing.filled.empty() ? from : committing.filled.back().tick + 1;
  if (has_booking_in(ledger_.state, unnoted, ledger_.next) && (!committing.filled.empty() || check_memory()))
    archive_.add({.tick = ledger_.next - 1});
  stopped_ |= committing.unreadable;
  cross_check_.follow(ledger_);
  for (const int peer : peers_of(self_)) {
    const Seat& seat = seats()[peer];
    if (seat.first > peers_[peer].first) track(now, peer, seat.node, seat.life, seat.first);
  }
  if (!is_seated()) check_seats(ledger_.generation, seats());
  const auto [one, other] = peers_of(self_);
  slots_.trim(std::min(peers_[one].next, peers_[other].next), ledger_.next,
              has_parcels() ? kMaxRunsBesideParcel : kMaxCommittedRuns);
}

void Member::note_commands(FrameNumber first, std::uint64_t commands_before) {
  if (state().commands == commands_before) return;
  if (unanswered_.size() < kMostUnanswered) unanswered_.push_back({{first, first}, commands_before});
  unanswered_.back().ticks.last = state().changed;
}

void Member::note_progress() {
  papers_.note = std::max(papers_.note, ledger_.point());
  for (const int peer : peers_of(self_)) {
    if (const FrameNumber saved = archive_.saved(peer); saved != kNoTick)
      papers_.seen[peer] = {seats()[peer].ticket, ledger_.point_at(saved)};
  }
  while (!unanswered_.empty() && unanswered_.front().ticks.last <= saved_and_agreed())
    unanswered_.pop_front();
  const std::uint64_t commands = answered().commands;
  const bool is_new = ledger_.ancestors.empty() || commands > ledger_.ancestors.back().commands;
  if (commands > 0 && is_new) papers_.answered = {ledger_.generation, commands};
}

bool Member::check_memory() {
  if (is_in_generation_ && !has_bad_memory()) is_state_spoiled_ = !cross_check_.is_intact(state());
  return !has_bad_memory();
}

/// Merely to leave would not do, since a start may take the ledger that a life offers.
void Member::restart_from_disk() {
  Member fresh(setup_, archive_.contents());
  fresh.counters_.memory_faults = counters_.memory_faults + 1;
  *this = std::move(fresh);
}

/// Nothing that a turn has made from bad memory leaves it.
Effects Member::poll(MonoTime now, const Conditions& conditions) {
  if (!has_bad_memory() || replaced_) {
    Effects effects = take_turn(now, conditions);
    if (!has_bad_memory() || replaced_) return effects;
    if (effects.save)
      return {.save = std::move(effects.save), .other_history = std::move(effects.other_history)};
  }
  if (archive_.is_saving()) return {};
  restart_from_disk();
  return take_turn(now, conditions);
}

Effects Member::take_turn(MonoTime now, const Conditions& conditions) {
  Effects effects;
  if (replaced_ || stopped_) return last_words(now);
  callers_.expire(now, silence());
  collect_ledger(now);
  if (replaced_ || stopped_) return last_words(now);
  if (is_in_generation_ && must_leave(now, conditions)) {
    if (!check_memory()) return effects;
    ++counters_.freezes;
    begin_life();
  }
  for (const Caller* caller : callers_.current()) take_note(now, caller->standing);
  measure(now, conditions);
  if (!is_in_generation_) start(now, conditions, effects);
  if (is_in_generation_) {
    closing_.reset();
    nomination_ = nomination(now, conditions);
    if (!awaits_founders_disks()) effects.wake = vote(now, conditions);
    if (replaced_ || stopped_) return last_words(now);
    if (now >= next_memory_check_ || archive_.is_snapshot_due()) {
      next_memory_check_ = next_chore(now, kCheckMemoryEvery, setup_.production);
      check_memory();
    }
    if (has_bad_memory()) return effects;
    in_dispute_ = finds_dispute(now);
    note_progress();
    if (!is_seated()) {
      ++counters_.freezes;
      begin_life();
    }
  }
  effects.save = archive_.take_save(now, papers_, counters_.joins > 0 ? &ledger_ : nullptr);
  if (effects.save && effects.save->snapshot) post_.charge(now, effects.save->snapshot->size());
  drop_old_parcels(now);
  send_reports(now, conditions, effects);
  // Its own ledger goes on the shelf first, since it may have the very state that is wanted.
  if (!post_.is_waiting_for_time() || post_.has_fetch()) post_.want(now, labels_wanted(now));
  effects.wake = std::min(effects.wake, post_.end_turn(now));
  return effects;
}

void Member::measure(MonoTime now, const Conditions& conditions) {
  const auto* mine = std::ranges::find(conditions.wanted, setup_.node);
  if (!joined() && mine != conditions.wanted.end())
    self_ = static_cast<int>(mine - conditions.wanted.begin());
  links_ = conditions.links;
  const auto [one, other] = peers_of(self_);
  PerMember<Hop> hops;
  hops[one] = conditions.links[other];
  hops[other] = conditions.links[one];
  hops[self_] = {std::max(peers_[one].third_hop.delay, peers_[other].third_hop.delay),
                 peers_[one].third_hop.up && peers_[other].third_hop.up};
  hops_.measure(hops, conditions.usual);
  if (hops_.is_troubled(one) && hops_.is_troubled(other)) troubled_at_ = now;
}

/// While the third router is heard its word is on the way, and a router that is right must not leave the air.
bool Member::finds_dispute(MonoTime now) const {
  return std::ranges::any_of(peers_of(self_), [&](int peer) {
    return cross_check_.is_in_dispute_with(peer) && !is_heard(third_of(self_, peer), now);
  });
}

FrameNumber Member::durable() const {
  const FrameNumber saved = saved_and_agreed();
  for (const Unanswered& each : unanswered_) {
    if (each.ticks.last > saved) return std::min(saved, each.ticks.first - 1);
  }
  return saved;
}

Milestone Member::answered() const {
  if (!trusted()) return {};
  const FrameNumber saved = saved_and_agreed();
  for (const Unanswered& each : unanswered_) {
    if (each.ticks.last <= saved) continue;
    return each.commands_before == 0 ? Milestone{} : Milestone{ledger_.generation, each.commands_before};
  }
  return ledger_.milestone();
}

FrameNumber Member::saved_and_agreed() const {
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

Standing Member::standing(MonoTime now) const {
  Standing standing{.life = life_,
                    .era = papers_.era,
                    .note = papers_.note,
                    .is_disk_stuck = archive_.is_stuck(now),
                    .generation = ledger_.generation,
                    .next = ledger_.next,
                    .closing = closing_};
  if (!is_in_generation_) {
    standing.starting = offer();
    standing.starting->is_busy_with_ledger = post_.is_fetching(now) || post_.is_waiting_for_time();
    return standing;
  }
  standing.place = static_cast<std::uint8_t>(self_);
  standing.first = first_;
  standing.saved = archive_.saved(self_);
  if (nomination_) standing.nominee = {nomination_->node, static_cast<std::uint8_t>(nomination_->place)};
  return standing;
}

TickRange Member::voting_range() const {
  return is_seated() ? TickRange{std::max(first_, ledger_.next), ledger_.horizon()} : TickRange{};
}

bool Member::hears_a_peer(MonoTime now) const {
  return std::ranges::any_of(peers_of(self_), [&](int peer) { return is_heard(peer, now); });
}

FrameNumber Member::votes_from(int peer, MonoTime now) const {
  return is_heard(peer, now) && peers_[peer].standing.closing ? peers_[peer].first : kForever;
}

Duration Member::nearest_voter(MonoTime now) const {
  std::optional<Duration> nearest;
  for (const int peer : peers_of(self_)) {
    if (votes_from(peer, now) > ledger_.next) continue;
    nearest = std::min(nearest.value_or(kLongestHop), hops_.measured()[third_of(self_, peer)]);
  }
  return nearest.value_or(0ns);
}

}  // namespace framelock::schedule
