#include "as_run/peers.h"

namespace framelock {
namespace {

constexpr Duration kLookEvery = 210ms;
constexpr Duration kRetry = 500ms;
constexpr Duration kGiveUp = 2s;
constexpr Duration kShortestRest = 1s;
constexpr Duration kLongestRest = 30s;
/// Of a round of visits to routers that hold none of its logs.
constexpr Duration kTimeForEachVisit = 250ms;
constexpr std::size_t kVisitsAtOnce = 12;
constexpr int kVisitsInLongSilence = 5;
constexpr int kFewProductions = 16;
constexpr Duration kRestForAProduction = 4ms;

}  // namespace

void LogPeers::ask_again() {
  std::erase_if(peers_, [&](const auto& peer) { return !node_.show().nodes.contains(peer.first); });
  indexes_.clear();
  for (const auto& [id, config] : node_.show().nodes) {
    if (config.role == Role::kRouter && id != node_.self().id) ask_again(id);
  }
}

void LogPeers::ask_again(Id router) {
  Peer& peer = peers_[router];
  // Each production that joins asks again, and each answer lists them all.
  const auto productions = std::ssize(node_.show().productions);
  const MonoTime due =
      productions > kFewProductions ? peer.asked + productions * kRestForAProduction : MonoTime::min();
  peer = {.asked = peer.asked,
          .due = due,
          .missed_visits = peer.missed_visits,
          .was_asked = peer.was_asked,
          .was_heard = peer.was_heard};
  indexes_.erase(router);
  due_ = MonoTime::min();
}

bool LogPeers::take_answer(MonoTime now, Id router, std::uint64_t number, LogIndex index) {
  Peer* peer = lookup(peers_, router);
  if (peer == nullptr || peer->asking == 0 || peer->asking != number) return false;
  end_visit(now, router, *peer);
  peer->was_heard = true;
  peer->missed_visits = 0;
  // In a large show, all routers would otherwise ask each other at the same moments.
  if (index.holdings.volumes.empty() && peers_.size() > kVisitsAtOnce) {
    peer->rest = std::clamp(kTimeForEachVisit * std::ssize(peers_), peer->rest, kLongestRest);
    peer->due = now + peer->rest / 2 + Duration(number % (peer->rest.count() / 2));
  }
  indexes_[router] = std::move(index);
  return true;
}

void LogPeers::end_visit(MonoTime now, Id router, Peer& peer) {
  indexes_.erase(router);
  peer.asking = 0;
  peer.was_asked = true;
  peer.rest = std::clamp(2 * peer.rest, kShortestRest, kLongestRest);
  peer.due = now + peer.rest;
}

MonoTime LogPeers::poll(MonoTime now) {
  if (now < due_) return due_;
  due_ = node_.slow_beat_after(now + kLookEvery / 2);
  for (auto& [router, peer] : peers_) {
    if (now >= peer.due) ask(now, router, peer);
  }
  return due_;
}

void LogPeers::ask(MonoTime now, Id router, Peer& peer) {
  if (peer.asking == 0) {
    peer.asking = node_.host().random() | 1U;
    peer.asked = now;
  }
  if (now >= peer.asked + kGiveUp) {
    ++peer.missed_visits;
    return end_visit(now, router, peer);
  }
  node_.keep(now, router, Attention::kSteady);
  if (!node_.link(now, router).up) return;
  peer.due = now + kRetry;
  node_.send(now, router, Topic::kAsRun, AsRunMessage{peer.asking}, Haste::kRoutine);
}

std::set<Id> LogPeers::heard() const {
  std::set<Id> heard{node_.self().id};
  for (const auto& [router, peer] : peers_) {
    if (peer.was_heard) heard.insert(router);
  }
  return heard;
}

bool LogPeers::is_long_silent(Id router) const {
  return peers_.at(router).missed_visits >= kVisitsInLongSilence;
}

bool LogPeers::have_all_been_asked() const {
  return std::ranges::all_of(peers_, [](const auto& peer) { return peer.second.was_asked; });
}

}  // namespace framelock
