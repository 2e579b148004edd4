#include "router/usher.h"

#include <spdlog/spdlog.h>

#include <boost/range/join.hpp>

#include "node/seatings.h"
#include "show/placing/carriers.h"
#include "show/window_glide.h"

namespace framelock {
namespace {

constexpr Duration kReviewEvery = 100ms;
/// A spare must have been in touch for this long without a break.
constexpr Duration kSpareProvesItself = 10s;
/// Spares are called this long before a seat counts as dead, so that the best of them is ready first.
constexpr Duration kSpareNotice = 1s;
constexpr Duration kAnswerLasts = 1s;
/// With the production's delay, a newcomer has its cameras by then, and its outputs leave in good time.
constexpr Duration kWarmUp = 1500ms;
/// A node's table of seats may differ for good, over a production that this router cannot hear.
constexpr Duration kNewsPatience = 10s;
/// Routers that lose power together do not come back together.
constexpr Duration kStrandedAfter = 3s;
/// Long enough to open a link to a router that is far away, and ask it.
constexpr Duration kWaitForNews = 1500ms;
constexpr Duration kAlarmAfter = 15s;
/// A member that still votes after this long neither lags nor is in a generation that has ended.
constexpr Duration kDisputeLasts = 2s;

/// A link that is down gives a cautious guess. Waiting that long for a dead or restarting peer would overrun
/// the lead, which was set by the measure.
schedule::Hop measure_hop(const schedule::Hop& last, const LinkHealth& link) {
  return {link.up ? link.delay : std::min(last.delay, link.delay), link.up, link.has_time};
}

/// If so, a start would air nothing.
bool is_played_from_later_era(Node& node, const Production& production, std::uint64_t era) {
  return era_played_by_all(node, production) > era;
}

std::set<Id> media_peers(const Show& show, const Production& production) {
  std::set<Id> peers;
  for (const Id venue : production.venues)
    std::ranges::copy(show.sites.at(venue).gateways, std::inserter(peers, peers.end()));
  for (const Id output : production.outputs) {
    for (const Delivery& delivery : show.outputs.at(output).deliveries) peers.insert(delivery.receiver);
  }
  return peers;
}

/// Zero unless the file wants a router in a hub that has no seat.
Duration time_to_lengthen_windows(const Show& show, const Production& production) {
  if (!production.carriers.empty()) return 0ns;
  const auto is_in_new_hub = [&](Id router) {
    return routers_at(show, production, show.nodes.at(router).site).empty();
  };
  if (std::ranges::none_of(production.wanted, is_in_new_hub)) return 0ns;
  Duration longest{};
  for (const Id output : production.outputs) {
    for (const Delivery& delivery : show.outputs.at(output).deliveries)
      longest = std::max(longest, WindowGlide::time_to_reach(delivery.window));
  }
  return longest;
}

}  // namespace

std::uint64_t era_played_by_all(Node& node, const Production& production) {
  std::optional<std::uint64_t> least;
  for (const Id output : production.outputs) {
    for (const Delivery& delivery : node.show().outputs.at(output).deliveries) {
      const std::uint64_t era = node.seatings().known_at(delivery.receiver, production.id).era;
      least = std::min(least.value_or(era), era);
      if (era == 0) return 0;
    }
  }
  return least.value_or(0);
}

void Usher::on_show(MonoTime now, const Production& production) {
  production_ = &production;
  media_peers_ = media_peers(node_.show(), production);
  carriers_ = production.carriers.empty() ? std::vector<Id>() : replicas_of(node_.show(), production);
  std::erase(carriers_, node_.self().id);
  usual_hops_ = schedule::usual_hops(node_.show(), production);
  if (std::exchange(wanted_, production.wanted) != production.wanted)
    windows_ready_at_ = now + time_to_lengthen_windows(node_.show(), production);
  review_at_ = now;
}

void Usher::on_report(MonoTime now, Id from, const schedule::Report& report) {
  const schedule::Standing& theirs = report.standing;
  const bool is_in_generation = !theirs.starting && theirs.generation.era >= member_.papers().era;
  Heard& heard = heard_[from];
  if (is_in_generation && heard.next && theirs.next > *heard.next) ran_at_ = now;
  heard = {now, is_in_generation ? std::optional(theirs.next) : std::nullopt, theirs.is_disk_stuck};
  if (!theirs.starting || member_.joined() || may_start(now)) member_.receive(now, from, report);
}

bool Usher::may_start(MonoTime now) const {
  // Routers that wait for seats in a schedule that runs have no start to make with each other.
  if (!is_seated() && is_running(now)) return false;
  // The schedule may have been ordered away while its routers were off.
  if (is_played_from_later_era(node_, *production_, member_.papers().era)) return false;
  const auto has_had_its_say = [&](const auto& node) {
    return node.second.role != Role::kRouter || node.first == node_.self().id ||
           is_among(production_->routers, node.first) || node_.seatings().has_news_of(now, node.first);
  };
  return now >= began_ + kWaitForNews || std::ranges::all_of(node_.show().nodes, has_had_its_say);
}

bool Usher::is_outdated(MonoTime now) const {
  return now > began_ + kStrandedAfter && !is_running(now) &&
         is_played_from_later_era(node_, *production_, member_.papers().era);
}

/// Nothing is learnt from them, so one that lies stops no production that could air without it.
bool Usher::do_media_peers_agree(MonoTime now, const std::function<bool(Id)>& says_so) const {
  std::set<Role> say_so;
  std::set<Role> deny_it;
  for (const Id peer : media_peers_) {
    const Role role = node_.show().nodes.at(peer).role;
    if (says_so(peer)) {
      say_so.insert(role);
    } else if (role == Role::kReceiver || node_.link(now, peer).up) {
      deny_it.insert(role);
    }
  }
  return !std::ranges::includes(deny_it, say_so);
}

bool Usher::is_superseded(MonoTime now) const {
  return do_media_peers_agree(now, [&](Id peer) {
    const Seating theirs = node_.seatings().known_at(peer, production_->id);
    return theirs.era > member_.papers().era &&
           !std::ranges::is_permutation(theirs.routers, production_->routers);
  });
}

bool Usher::is_behind_media_peers(MonoTime now) const {
  return do_media_peers_agree(
      now, [&](Id peer) { return node_.link(now, peer).versions.held > node_.show().version; });
}

std::uint64_t Usher::era_at_media_peers() const {
  std::uint64_t latest = 0;
  for (const Id peer : media_peers_) {
    const std::uint64_t era = node_.seatings().known_at(peer, production_->id).era;
    // A false number must not use up the production's eras.
    if (era < first_era(production_->added) + first_era(1) / 2) latest = std::max(latest, era);
  }
  return latest;
}

void Usher::on_answer(MonoTime now, Id from, SeatAnswer answer) {
  candidates_[from].answered = now;
  candidates_[from].answer = std::move(answer);
}

bool Usher::is_here(MonoTime now, Id router) const {
  return router == node_.self().id || node_.link(now, router).up;
}

std::vector<Id> Usher::out_of_reach(MonoTime now) const {
  std::vector<Id> routers(production_->routers.begin(), production_->routers.end());
  std::erase_if(routers, [&](Id router) { return is_here(now, router); });
  return routers;
}

/// A router that the file has removed still has its seat, though the show names another in its place.
bool Usher::lacks_two_seats(MonoTime now) const {
  const auto is_away = [&](Id router) { return router != Id{} && !is_here(now, router); };
  return out_of_reach(now).size() >= 2 ||
         std::ranges::count_if(node_.seatings().of(production_->id).routers, is_away) >= 2;
}

bool Usher::is_stranded(MonoTime now) const {
  const auto here = [&](Id router) { return is_here(now, router); };
  return now > quorum_at_ + kStrandedAfter && !is_running(now) && lacks_two_seats(now) &&
         std::ranges::count_if(starters_of(*production_, here), here) >= 2;
}

schedule::Conditions Usher::conditions(MonoTime now, const std::function<std::string()>& what_it_lacks) {
  const Seating known = node_.seatings().of(production_->id);
  member_.hear_of_era(known.era);
  // By now the save of its joining is on its way to the disk, ahead of this.
  if (member_.joined() && is_among(known.routers, node_.self().id))
    node_.seatings().note_return(production_->id);
  if (now >= review_at_) review(now, what_it_lacks);

  const Routers wanted =
      member_.joined() ? wanted_ : starters_of(*production_, [&](Id router) { return is_here(now, router); });
  const Routers routers = member_.routers(wanted);
  for (int place = 0; place < schedule::kMembers; ++place) {
    if (routers.at(place) == node_.self().id) continue;
    node_.keep(now, routers.at(place), is_seated() ? attention_ : Attention::kSteady);
    links_.at(place) = measure_hop(links_.at(place), node_.link(now, routers.at(place)));
  }
  const Duration since_epoch = std::max(node_.host().wall(now), ShowTime{}).time_since_epoch();
  return {.timebase = node_.timebase(),
          .rate = rate_,
          .production = *production_,
          .links = links_,
          .usual = usual_hops_,
          .is_time_confirmed = node_.is_time_confirmed(),
          .wanted = wanted,
          .spares = production_->spares,
          .ready = ready_,
          .least_generation = std::max(static_cast<std::uint64_t>(since_epoch / 1us), known.generation + 1),
          .known = known,
          .has_left = node_.seatings().has_left(production_->id)};
}

void Usher::announce(MonoTime now) {
  const bool has_committed = std::exchange(committed_, member_.committed()) != member_.committed();
  if (member_.joined() && has_committed) ran_at_ = now;
  // Until it has joined, its ledger is only what its disk says.
  const Seating seating = member_.counters().joins > 0 ? member_.seating() : Seating{};
  if (announced_ != Seating{} && announced_.routers != seating.routers) {
    spdlog::info("{} is held by {} from frame {}", production_->name,
                 list_names(node_.show(), seating.routers),
                 node_.show().rate.frame_at(rate_.capture(seating.since)));
  }
  tell_node(now, seating);
  if (std::exchange(announced_, seating) != seating || !member_.joined()) unsettled_at_ = now;
  if (unsettled_at_ == now) ready_.clear();
}

/// A start on old disks has a higher number than the generation that has since moved elsewhere. So a start is
/// news only if it changes the routers.
void Usher::tell_node(MonoTime now, Seating seating) {
  const Seating known = node_.seatings().of(production_->id);
  const bool has_just_joined =
      std::exchange(announced_joins_, member_.counters().joins) != member_.counters().joins;
  const bool is_disputed = member_.joined() && seating.routers != known.routers;
  disputed_since_ = is_disputed ? std::min(disputed_since_, now) : kNever;
  if (seating.era == known.era && known.generation != 0 && seating.generation != known.generation) {
    if (seating.routers == known.routers) return;
    // Stores that have been carried to other routers change several seats in one start.
    const bool has_just_founded =
        has_just_joined && member_.state().seats[member_.place()].claimed == schedule::kNoTick;
    const bool is_credible = has_just_founded || !known.rules_out(seating.era, seating.routers);
    if (disputed_since_ <= now - kDisputeLasts && member_.votes() &&
        (is_credible || member_.prevailed_at() >= disputed_since_ - kDisputeLasts)) {
      seating.generation = std::max(seating.generation, known.generation + 1);
    } else if (announced_.routers == known.routers) {
      seating.generation = std::max(seating.generation, known.generation);
    } else if (!is_credible) {
      return;
    }
  }
  node_.seatings().learn(production_->id, seating);
}

void Usher::offer(CommandBatch& batch) const {
  const schedule::Seat& seat = member_.state().seats[member_.place()];
  if (is_among(wanted_, seat.node) && seat.stands_for != seat.node)
    batch.seats.own_seat = static_cast<std::uint8_t>(member_.place());
}

void Usher::review(MonoTime now, const std::function<std::string()>& what_it_lacks) {
  review_at_ = now + kReviewEvery;
  ready_.clear();
  wait_.clear();
  if (is_running(now)) {
    quorum_at_ = now;
  } else {
    look_for_starters(now);
  }
  if (!member_.joined() || member_.ledger().is_ruled_out_by(node_.seatings().of(production_->id))) return;

  const schedule::Seats& seats = member_.state().seats;
  const Id quietest =
      std::ranges::max(seats.routers(), {}, [&](Id router) { return silence_of(now, router); });
  const Duration silence = silence_of(now, quietest);
  const bool is_silent = silence >= schedule::kLeastSilence + 2 * rate_.period();
  if (is_silent) {
    call_spares(now, quietest, silence);
  } else {
    for (auto& [id, candidate] : candidates_) candidate.well_since = kNever;
  }
  const std::vector<Id> to_come = routers_to_come();
  if (!to_come.empty()) {
    // Only the silent seat can then change hands. That costs no frame, but its router may have the log.
    std::string wait = is_silent ? "" : what_a_move_awaits(now);
    if (wait.empty()) wait = what_it_lacks();
    call_wanted(now, to_come, wait);
  }
  waits_since_ = to_come.empty() ? kNever : std::clamp(waits_since_, unsettled_at_, now);
}

std::vector<Id> Usher::routers_to_come() const {
  const Routers held_for = schedule::held_for(member_.state().seats, wanted_, production_->spares);
  std::vector<Id> to_come(wanted_.begin(), wanted_.end());
  std::erase_if(to_come, std::bind_front(is_among, held_for));
  return to_come;
}

/// A claim that a power cut undid or cut short leaves a ticket with a router that takes itself to have left.
void Usher::look_for_starters(MonoTime now) {
  for (const Routers& routers : {production_->routers, wanted_}) {
    for (const Id router : routers) node_.keep(now, router, Attention::kSteady);
  }
  if (!lacks_two_seats(now)) quorum_at_ = now;
  // Two that were only called must not keep each other.
  if (!is_seated() && !is_among(wanted_, node_.self().id)) return;
  const Routers seated = member_.state().seats.routers();
  for (const Id router : {seated[0], seated[1], seated[2], member_.leaver().value_or(Id{})}) {
    if (router != node_.self().id && router != Id{} && !is_among(production_->routers, router))
      node_.call(now, router, Topic::kSeatCall, SeatCall{production_->id});
  }
}

Duration Usher::silence_of(MonoTime now, Id router) const {
  if (router == node_.self().id) return 0ns;
  const Heard* heard = lookup(heard_, router);
  return now - (heard != nullptr ? heard->at : unsettled_at_);
}

void Usher::call_wanted(MonoTime now, std::span<const Id> wanted, const std::string& wait) {
  SeatCall call{production_->id, media_peers_};
  call.reached.insert(carriers_.begin(), carriers_.end());
  std::erase_if(call.reached, [&](Id peer) { return !node_.link(now, peer).up; });
  for (const Id router : wanted) {
    node_.call(now, router, Topic::kSeatCall, call);
    const std::string unready = why_unready(now, router);
    if (unready.empty() && wait.empty()) ready_.push_back(router);
    if (wait_.empty()) wait_ = wait.empty() ? unready : wait;
  }
}

/// A spare that reaches only some of the venues is still better than none.
void Usher::call_spares(MonoTime now, Id dead, Duration silence) {
  for (const Id router : spares_for(node_.show(), *production_, dead)) {
    node_.keep(now, router, Attention::kSteady);
    MonoTime& well_since = candidates_[router].well_since;
    well_since = why_unwell(now, router).empty() ? std::min(well_since, now) : kNever;
    if (well_since > now - kSpareProvesItself || silence < schedule::kDeadAfter - kSpareNotice) continue;
    node_.call(now, router, Topic::kSeatCall, SeatCall{production_->id});
    if (why_unready(now, router).empty()) ready_.push_back(router);
  }
}

/// The last newcomer is a stayer in the next move, and may then be an output's only replica.
std::string Usher::what_a_move_awaits(MonoTime now) const {
  if (now < unsettled_at_ + production_->longest_delay() + kWarmUp) return "a router has just taken its seat";
  if (now < windows_ready_at_) return "its receivers are lengthening their windows";
  for (const Id peer : boost::join(media_peers_, carriers_)) {
    const LinkHealth& link = node_.link(now, peer);
    if (link.up && link.versions.seats != node_.seatings().digest() && now < unsettled_at_ + kNewsPatience)
      return node_.show().name_of(peer) + " has yet to hear of the last seat";
  }
  return "";
}

std::string Usher::why_unwell(MonoTime now, Id router) const {
  const LinkHealth& link = node_.link(now, router);
  const Heard* heard = lookup(heard_, router);
  const bool is_disk_stuck = heard != nullptr && heard->is_disk_stuck && heard->at > now - kAnswerLasts;
  const std::string name = node_.show().name_of(router);
  return !link.up         ? name + " does not answer"
         : !link.has_time ? name + " does not have show time"
         : is_disk_stuck  ? name + " cannot save"
                          : "";
}

std::string Usher::why_unready(MonoTime now, Id router) {
  if (std::string unwell = why_unwell(now, router); !unwell.empty()) return unwell;
  const Show& show = node_.show();
  const Candidate& candidate = candidates_[router];
  const std::string name = show.name_of(router);
  if (node_.link(now, router).versions.in_use != show.version) return name + " runs another version";
  if (candidate.answered < now - kAnswerLasts) return name + " does not answer";
  if (candidate.answer.lacks_stills) return name + " is making its stills";
  const std::vector<Id>& unreached = candidate.answer.unreached;
  return unreached.empty() ? "" : name + " does not reach " + list_names(show, unreached);
}

void Usher::add_status(MonoTime now, Status& status) const {
  if (!member_.joined() || std::ranges::is_permutation(member_.state().seats.routers(), wanted_)) return;
  const bool is_moving = !routers_to_come().empty();
  if (is_moving && waits_since_ > now - kAlarmAfter) return;
  status.alarm("seats_differ", production_->name,
               fmt::format("It is held by {}, and the show file wants {}: {}.",
                           list_names(node_.show(), member_.state().seats.routers()),
                           list_names(node_.show(), wanted_),
                           !is_moving      ? "a spare has taken a dead router's seat"
                           : wait_.empty() ? "the move waits for its other routers"
                                           : "the move waits, since " + wait_));
}

}  // namespace framelock
