#include "router/as_run_backfill.h"

namespace framelock {
namespace {

/// The first visits come sooner, since a router that has just started is the likeliest to lack something.
constexpr Duration kShortestBetweenVisits = 1s;
constexpr Duration kLongestBetweenVisits = 30s;
/// Newer cuts may still be on their way to a peer's disk.
constexpr Duration kSettledAfter = kMaxDelay + 3s;
/// So a copy takes at most 10,000 cuts a second, which is about 8 Mbit/s on each path.
constexpr Duration kRest = 100ms;
constexpr Duration kRestAfterSummaries = 10ms;
constexpr Duration kRetry = 1s;
constexpr int kMaxTries = 3;
constexpr Duration kDiskTimeout = 10s;

}  // namespace

MonoTime AsRunBackfill::poll(MonoTime now) {
  if (now < due_) return due_;
  due_ = now + kRest;
  if (!node_.timebase().locked) return due_;
  if (std::exchange(edition_, coverage_.edition()) != edition_) {
    peers_.clear();
    visiting_.reset();
  }
  if (!visiting_) choose_peer(now);
  if (visiting_) visit(now, peers_.at(*visiting_));
  return due_;
}

void AsRunBackfill::choose_peer(MonoTime now) {
  const std::set<Id> ids = coverage_.peers();
  std::erase_if(peers_, [&](const auto& peer) { return !ids.contains(peer.first); });
  has_peers_ = true;
  for (const Id id : ids) {
    const Peer& peer = peers_[id];
    const bool is_urgent = (peer.pass || coverage_.wanted_from(id)) && node_.link(now, id).up;
    if (peer.visited + (is_urgent ? std::min(peer.rest, kRetry) : peer.rest) > now) continue;
    if (!visiting_ || peer.visited < peers_.at(*visiting_).visited) visiting_ = id;
  }
  if (!visiting_) return;
  node_.keep(now, *visiting_, Attention::kSteady);
  visit_began_ = now;
  life_start_ = node_.timebase().show(now) - node_.show().as_run_life;
  ++step_;
  asking_.reset();
  tries_ = 0;
}

void AsRunBackfill::visit(MonoTime now, Peer& peer) {
  if (!node_.link(now, *visiting_).up) {
    if (now < visit_began_ + kRetry) return;
    peer.is_settled = true;
    return end_visit(now, peer);
  }
  if (tries_ == kMaxTries) {
    peer.has_stalled = true;
    return end_visit(now, peer);
  }
  // One that was never answered may be from before a gap.
  if (!peer.pass || (!peer.pass->theirs && !asking_)) {
    const std::optional<ShowTime> wanted = coverage_.wanted_from(*visiting_);
    const ShowTime end =
        std::max(node_.timebase().show(now) - kSettledAfter, wanted.value_or(ShowTime()) + 1ns);
    // Clocks that were ahead have dated cuts in the future. Only a routine pass may leave out the newest.
    peer.pass = {end, wanted || !peer.is_compared ? kEndOfTime : end};
  }
  Pass& pass = *peer.pass;
  if (!pass.lacking.empty() || pass.until > (node_.show().is_as_run_life_set ? life_start_ : ShowTime()))
    return ask(now, pass);
  if (pass.theirs) coverage_.copied(node_.timebase().show(now), *visiting_, pass.end, *pass.theirs);
  peer.pass.reset();
  peer.is_compared = peer.is_settled = true;
  end_visit(now, peer);
}

void AsRunBackfill::ask(MonoTime now, Pass& pass) {
  if (!asking_) {
    asking_ = {++step_, SummaryQuery{pass.until}};
    if (!pass.theirs) asking_->claims = coverage_.claims();
    if (!pass.lacking.empty()) asking_->what = pass.lacking.front().rest;
  }
  ++tries_;
  due_ = now + kRetry;
  node_.keep(now, *visiting_, Attention::kSteady);
  node_.send(now, *visiting_, Topic::kAsRun, *asking_);
}

void AsRunBackfill::end_visit(MonoTime now, Peer& peer) {
  peer.visited = now;
  peer.rest = std::clamp(2 * peer.rest, kShortestBetweenVisits, kLongestBetweenVisits);
  visiting_.reset();
  asking_.reset();
  ++step_;
}

void AsRunBackfill::resume(std::uint64_t step, Duration rest, std::function<void()> job) {
  node_.post([this, step, rest, job = std::move(job)](MonoTime now) {
    if (step != step_ || !visiting_) return;
    tries_ = 0;
    due_ = now + rest;
    job();
  });
}

void AsRunBackfill::on_reply(Id from, AsRunMessage reply) {
  if (!asking_ || reply.number != asking_->number || from != visiting_) return;
  Peer& peer = peers_.at(from);
  Pass& pass = *peer.pass;
  if (std::holds_alternative<AsRunPage>(reply.what) == pass.lacking.empty()) return;
  asking_.reset();
  tries_ = kMaxTries;
  if (!pass.theirs) pass.theirs = reply.claims;
  if (pass.theirs->edition != reply.claims.edition) {
    // It has started again, or lost a day, so what it claimed no longer holds.
    peer.pass.reset();
    peer.copied.clear();
    peer.rest = {};
    due_ = MonoTime::min();
  } else if (auto* page = std::get_if<AsRunPage>(&reply.what)) {
    take_page(peer, std::move(*page));
  } else {
    take_summaries(peer, std::get<HourSummaries>(std::move(reply.what)));
  }
}

void AsRunBackfill::take_page(Peer& peer, AsRunPage page) {
  due_ = kNever;  // A disk that is full holds the copy up until it has room.
  cuts_copied_ += page.entries.size();
  inventory_.add(std::move(page.entries), [this, &peer, step = step_, reached = page.reached] {
    resume(step, kRest, [&peer, reached] {
      Hour& hour = peer.pass->lacking.front();
      hour.rest.after = reached;
      if (reached) return;
      peer.copied[hour.key] = hour.summary;
      peer.pass->lacking.pop_front();
    });
  });
}

void AsRunBackfill::take_summaries(Peer& peer, HourSummaries theirs) {
  if (theirs.empty()) {
    peer.pass->until = ShowTime();
    tries_ = 0;
    due_ = MonoTime::min();
    return;
  }
  due_ += kDiskTimeout;
  const ShowTime until = std::min(peer.pass->until, day_of(theirs.begin()->first.first) + 24h);
  summarize_(until, [this, &peer, step = step_, theirs = std::move(theirs)](HourSummaries ours) {
    resume(step, kRestAfterSummaries,
           [this, &peer, theirs, ours = std::move(ours)] { compare(peer, theirs, ours); });
  });
}

/// An hour that differs is copied even from a peer that has less of it, which may be unable to copy in turn.
void AsRunBackfill::compare(Peer& peer, const HourSummaries& theirs, const HourSummaries& ours) {
  Pass& pass = *peer.pass;
  coverage_.note(theirs);
  for (const auto& [key, their_hour] : theirs) {
    const auto& [hour, production] = key;
    if (!coverage_.keeps({production, their_hour.routers}, *visiting_)) continue;
    // A day that has expired here would be copied back from a peer that has yet to delete it.
    if (day_of(hour) + 24h <= life_start_ && (!their_hour.is_inherited || node_.show().is_as_run_life_set))
      continue;
    const HourSummary* our_hour = lookup(ours, key);
    if (their_hour.is_inherited && (our_hour == nullptr || !our_hour->is_inherited))
      disk_.mark_inherited(day_of(hour));
    const HourSummary* copied = lookup(peer.copied, key);
    if (our_hour != nullptr && copied != nullptr && *copied == their_hour) continue;
    peer.copied.erase(key);
    if (our_hour != nullptr && *our_hour == their_hour) continue;
    pass.lacking.push_front(
        {key, their_hour, {{hour, std::min(hour + 1h, pass.until), {production}}, false}});
  }
  pass.until = std::min(pass.until - 1ns, day_of(theirs.begin()->first.first));
}

void AsRunBackfill::add_status(Status& status) const {
  const auto is_done = [&](Id id) {
    const Peer* peer = lookup(peers_, id);
    if (peer == nullptr) return false;
    if (peer->pass && !peer->pass->lacking.empty()) return peer->is_settled && id != visiting_;
    // One whose log cannot be read is not waited for, if the others have had all to give.
    return peer->is_settled ||
           (peer->has_stalled && coverage_.shares_with(id) && coverage_.has_all_that_it_keeps());
  };
  const bool has_all = has_peers_ && coverage_.is_whole() && std::ranges::all_of(coverage_.peers(), is_done);
  status.add("as_run_copying", {}, has_all ? 0 : 1);
  status.add("as_run_cuts_copied_total", {}, static_cast<double>(cuts_copied_));
}

}  // namespace framelock
