#include "router/production/witnesses.h"

#include "node/seatings.h"

namespace framelock {
namespace {

constexpr Duration kAskEvery = 100ms;
constexpr Duration kStoppedAfter = 200ms;
/// Routers that this one cannot hear may be answering commands meanwhile.
constexpr Duration kWordLasts = 2s;
/// Long enough to open a link to a desk that is far away, and ask it.
constexpr Duration kWaitForDesk = 1500ms;
/// A router that lags, or whose generation has just ended, has found that out by then.
constexpr Duration kSureAfter = 2s;
/// A shorter stop does not set every desk to watching the production. Two routers wait longer for the third.
constexpr Duration kWantSightingAfter = 500ms;

}  // namespace

void Witnesses::on_show(MonoTime now) {
  std::map<Id, Desk> desks;
  for (const auto& [id, node] : node_.show().nodes) {
    if (node.role == Role::kDesk) desks[id] = desks_.try_emplace(id, Desk{now}).first->second;
  }
  desks_ = std::move(desks);
  list_answered();
}

void Witnesses::list_answered() {
  answered_.clear();
  for (const auto& [id, desk] : desks_) {
    if (desk.answered.milestone.commands > 0) answered_.push_back(desk.answered.milestone);
  }
}

void Witnesses::hear(MonoTime now, Id from, const schedule::Testimony& testimony) {
  Desk* desk = lookup(desks_, from);
  if (desk == nullptr || testimony.process != member_.life().process || testimony.sent <= desk->asked_at ||
      testimony.sent > now)
    return;
  desk->asked_at = testimony.sent;
  desk->has_note = testimony.answered.generation != schedule::Generation{};
  desk->sighting = testimony.sighting;
  const std::array known{desk->answered, desk->replaced};
  const auto note_of = [&](const schedule::Milestone& milestone) {
    // An earlier production may have had this one's name.
    if (milestone.generation.era < first_era(node_.show().productions.at(id_).added)) return Note{};
    const auto* const same = std::ranges::find(known, milestone, &Note::milestone);
    return same != known.end() ? *same : Note{milestone, now, member_.papers().era};
  };
  desk->answered = note_of(testimony.answered);
  desk->replaced = note_of(testimony.replaced);
  list_answered();
  const Seating& seating = testimony.seating;
  desk->seating = seating;
  const schedule::Generation& own = member_.ledger().generation;
  // A generation that runs yields to no higher number, unless it has met that generation.
  const bool may_be_a_rivals =
      usher_.is_running(now) && seating.era == own.era && seating.generation > own.number;
  if (!may_be_a_rivals) node_.seatings().learn(id_, seating);
}

bool Witnesses::is_stopped(MonoTime now) const {
  return usher_.ran_at() < now - kStoppedAfter - 2 * node_.show().rate.period();
}

bool Witnesses::lacks_a_version(MonoTime now) const {
  const auto is_ahead = [&](const auto& desk) {
    return node_.link(now, desk.first).versions.held > node_.show().version;
  };
  return is_stopped(now) && (std::ranges::any_of(desks_, is_ahead) || usher_.is_behind_media_peers(now));
}

bool Witnesses::has_spoken(MonoTime now, const Desk& desk) const {
  return desk.asked_at > std::max(usher_.ran_at(), now - kWordLasts);
}

bool Witnesses::is_given_up(MonoTime now, const Desk& desk, const Note& note) const {
  const schedule::Ledger& ledger = member_.ledger();
  if (note.milestone.commands == 0 || note.milestone.generation == ledger.generation ||
      ledger.is_ruled_out_by(desk.seating))
    return false;
  const bool is_sure = usher_.is_seated() && member_.votes() && member_.durable() >= ledger.first &&
                       now >= note.known_since + kSureAfter;
  return is_sure && (ledger.ancestors.empty() || ledger.lacks(note.milestone));
}

std::vector<Id> Witnesses::poll(MonoTime now) {
  if (now < ask_at_) return {};
  ask_at_ = now + kAskEvery;
  lacks_version_since_ = lacks_a_version(now) ? std::min(lacks_version_since_, now) : kNever;
  stopped_since_ = is_stopped(now) ? std::min(stopped_since_, now) : kNever;
  const schedule::Milestone running =
      is_stopped(now) || !member_.votes() ? schedule::Milestone{} : member_.answered();
  std::vector<Id> let_down;
  for (auto& [id, desk] : desks_) {
    desk.in_reach_since = node_.link(now, id).up ? std::min(desk.in_reach_since, now) : kNever;
    const bool is_unsettled = desk.asked_at < desk.in_reach_since ||
                              (!desk.has_note && running != schedule::Milestone{}) ||
                              (member_.joined() && member_.ledger().is_ruled_out_by(desk.seating));
    schedule::Inquiry inquiry{id_, member_.life().process, now};
    inquiry.running = running;
    inquiry.wants_sighting = stopped_since_ <= now - kWantSightingAfter;
    const Note& note = is_given_up(now, desk, desk.replaced) ? desk.replaced : desk.answered;
    if (is_given_up(now, desk, note)) {
      inquiry.correction = {note.milestone, member_.answered()};
      if (std::max(note.known_in_era, note.milestone.generation.era) >= member_.ledger().generation.era) {
        let_down.push_back(id);
        inquiry.correction->lineage = member_.ledger().lineage();
      }
    }
    if (is_stopped(now) || (desk.in_reach_since != kNever && (inquiry.correction || is_unsettled)))
      node_.call(now, id, Topic::kInquiry, inquiry);
  }
  return let_down;
}

schedule::DesksWord Witnesses::word(MonoTime now) const {
  schedule::DesksWord word{.answered = answered_, .are_all_silent = true};
  for (const auto& [id, desk] : desks_) {
    word.are_all_silent &= desk.in_reach_since == kNever;
    if (has_spoken(now, desk)) {
      word.is_whole &= desk.has_note;
      word.may_see_it_run |= desk.sighting != schedule::Sighting::kStopped;
      continue;
    }
    word.is_whole = false;
    const MonoTime since =
        desk.in_reach_since == kNever ? desk.listed_since : std::max(desk.in_reach_since, usher_.ran_at());
    word.is_awaited |= now < since + kWaitForDesk;
  }
  if (lacks_a_version(now)) {
    word.is_whole = false;
    word.is_awaited |= now - kWaitForDesk < lacks_version_since_;
  }
  return word;
}

std::vector<Id> Witnesses::silent(MonoTime now) const {
  std::vector<Id> silent;
  for (const auto& [id, desk] : desks_) {
    if (!has_spoken(now, desk)) silent.push_back(id);
  }
  return silent;
}

std::vector<Id> Witnesses::without_note(MonoTime now) const {
  std::vector<Id> ids;
  for (const auto& [id, desk] : desks_) {
    if (has_spoken(now, desk) && !desk.has_note) ids.push_back(id);
  }
  return ids;
}

schedule::Sighting Witnesses::sighting(MonoTime now) const {
  schedule::Sighting sighting = schedule::Sighting::kStopped;
  for (const auto& [id, desk] : desks_) {
    if (!has_spoken(now, desk) || desk.sighting == schedule::Sighting::kStopped) continue;
    if (sighting != schedule::Sighting::kRunning) sighting = desk.sighting;
  }
  return sighting;
}

}  // namespace framelock
