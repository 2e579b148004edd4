#include "router/carrier/carrier.h"

#include "node/seatings.h"
#include "router/needs.h"
#include "router/production/cold_frames.h"
#include "router/usher.h"

namespace framelock {
namespace {

constexpr Duration kAskEvery = 100ms;
constexpr Duration kReviewEvery = 200ms;
/// A list that is further behind the air than this counts as stopped.
constexpr Duration kStalledAfter = 200ms;
constexpr Duration kAlarmHold = 5s;

}  // namespace

Carrier::Carrier(Node& node, const CameraOutlook& outlook, const std::vector<ShowPtr>& shows, Id production)
    : node_(node),
      outlook_(outlook),
      shows_(shows),
      id_(production),
      added_(node.show().productions.at(production).added),
      duty_(node.self().id) {}

void Carrier::on_show(MonoTime now, const Show* before) {
  const Show& show = node_.show();
  production_ = &show.productions.at(id_);
  voters_ = {production_->routers.begin(), production_->routers.end()};
  voters_.insert(production_->wanted.begin(), production_->wanted.end());
  is_replica_ = is_replica(show, *production_, node_.self().id);
  duty_.on_show(now, show, *production_, before);
  lists_.look_again();
  has_news_ = true;
  ask_at_ = review_at_ = now;
}

/// Where the voters carry, each has a list of its own.
bool Carrier::is_following() const {
  if (production_->carriers.empty() && is_among(production_->routers, node_.self().id)) return false;
  return is_replica_ || !stands_in().empty();
}

FrameNumber Carrier::leaving(MonoTime now) const {
  return production_->first_due_from(node_.show().rate, node_.timebase().show(now));
}

std::uint64_t Carrier::latest_era() const {
  const std::uint64_t added = production_->added;
  return std::max({node_.seatings().of(id_).era, added > 1 ? first_era(added) : 0,
                   era_played_by_all(node_, *production_)});
}

std::set<Id> Carrier::receivers_with(MonoTime now, std::uint64_t version) const {
  std::set<Id> receivers;
  for (const Id output : production_->outputs) {
    for (const Delivery& delivery : node_.show().outputs.at(output).deliveries)
      receivers.insert(delivery.receiver);
  }
  std::erase_if(receivers, [&](Id receiver) {
    const LinkHealth& link = node_.link(now, receiver);
    return !link.up || link.versions.in_use < version;
  });
  return receivers;
}

/// On every path. A voter may be this router itself.
void Carrier::send(MonoTime now, Id to, Topic topic, const auto& body) {
  if (to == node_.self().id) return node_.call(now, to, topic, body);
  node_.keep(now, to, Attention::kSteady);
  node_.send(now, to, topic, body);
}

bool Carrier::on_cuts(MonoTime now, Id voter, CutsMessage message) {
  if (!voters_.contains(voter)) return true;
  has_news_ = true;
  return lists_.hear(now, voter, std::move(message));
}

void Carrier::on_duty_request(MonoTime now, Id from) {
  DutyWord word = duty_.word(now);
  word.receivers = receivers_with(now, word.version);
  // A fallback would find it without its picture.
  if (outlook_.stills()->are_to_come) word.showing = word.making = {};
  node_.call(now, from, Topic::kDuty, word);
}

void Carrier::on_outcomes(MonoTime now, std::span<const SendOutcome> outcomes) {
  for (const SendOutcome& outcome : outcomes) duty_.note(now, outcome);
  if (!is_following()) return;
  reports_.add(now, node_.show(), *production_, outcomes);
  // A fallback must not wait for the next request.
  if (!reports_.empty()) ask_voters(now);
}

void Carrier::ask_voters(MonoTime now) {
  ask_at_ = beat_after(now + kAskEvery - kBeat);
  CutsRequest request{.production = id_};
  if (node_.timebase().locked) request.sightings = {leaving(now), reports_.take()};
  const FrameNumber frame = request.sightings.at;
  for (const auto& [id, output] : *lists_.merged().outputs) {
    for (const Standby& standby : output.standby) {
      const bool is_on_trial = !standby.imminent && standby.backlog != kForever;
      if (is_on_trial && outlook_.run_in_hand(standby.camera, frame).end > frame)
        request.sightings.arriving.insert(standby.camera);
    }
  }
  for (const Id voter : voters_) {
    request.held = lists_.held_from(voter);
    send(now, voter, Topic::kCutsRequest, request);
  }
}

void Carrier::review_duty(MonoTime now) {
  review_at_ = node_.slow_beat_after(now + kReviewEvery - kSlowBeat);
  duty_.review(now, stands_in().empty() ? std::set<Id>() : receivers_with(now, 0));
  for (const Id router : duty_.watched()) node_.call(now, router, Topic::kDutyRequest, DutyRequest{id_});
}

void Carrier::tell_in_hand(MonoTime now) {
  std::erase_if(backlogs_, [&](const auto& each) { return !lists_.awaited().contains(each.first); });
  std::map<CommandKey, InHand> own;
  for (const auto& [name, frames] : lists_.awaited()) {
    // With an older file it may not know them all, and must then promise nothing.
    const auto is_known = [&](Id source) {
      return usable_source(node_.show(), *production_, source) != nullptr;
    };
    if (!std::ranges::all_of(frames.sources, is_known)) continue;
    const AwaitedSources& backlog =
        backlogs_.try_emplace(name, node_, now, *production_, frames.sources).first->second;
    own[name] = backlog.in_hand(outlook_, std::max(frames.first, lists_.merged().committed + 1),
                                lookup(in_hand_, name));
  }
  if (own == in_hand_) return;
  in_hand_ = std::move(own);
  for (const Id voter : voters_) send(now, voter, Topic::kInHand, InHandMessage{id_, in_hand_});
}

MonoTime Carrier::poll(MonoTime now) {
  if (now >= review_at_) review_duty(now);
  if (!is_following()) {
    if (lists_.merged().committed >= 0) lists_ = {};
    return review_at_;
  }
  if (now >= ask_at_) {
    ask_voters(now);
    has_news_ = true;  // It may have heard of another era.
  }
  if (node_.timebase().locked && std::exchange(has_news_, false))
    lists_.merge(latest_era(), leaving(now), shows_);
  if (lists_.is_disputed()) disputed_until_ = now + kAlarmHold;
  if (node_.timebase().locked) tell_in_hand(now);
  return std::min(ask_at_, review_at_);
}

void Carrier::add_status(MonoTime now, Status& status) const {
  if (!is_following()) return;
  if (now < disputed_until_) {
    status.alarm("schedule_disputed", production_->name,
                 "Two of its voters have sent this router different cuts, so it has sent repeats.");
  }
  const bool is_on_time =
      node_.timebase().locked && lists_.merged().committed >= leaving(now - kStalledAfter);
  const DutyWord word = duty_.word(now);
  const bool is_at_work =
      !outlook_.stills()->are_to_come && std::ranges::all_of(production_->outputs, [&](Id output) {
        return word.making.contains(output) || !makes(node_.show().outputs.at(output), node_.self().id);
      });
  status.add("carrier_at_work", {{"production", production_->name}}, is_at_work ? 1 : 0);
  if (is_on_time || is_among(production_->routers, node_.self().id)) return;
  status.alarm("schedule_stalled", production_->name,
               "No voter is telling this router of ticks in time, so it sends no pictures.");
}

}  // namespace framelock
