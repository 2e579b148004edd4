// Which links a node has, and how closely it watches them.
#include "link/mesh.h"

#include "link/beat.h"
#include "link/trust.h"
#include "show/lines.h"

namespace framelock {
namespace {

constexpr Duration kKeptFor = 1s;

}  // namespace

Mesh::Mesh(Id self, Session session, const Keyring& keyring, Port& port, Owner& owner)
    : self_(self), session_(session), keyring_(keyring), port_(port), owner_(owner), dice_(session) {}

void Mesh::set_show(ShowPtr show) {
  show_ = std::move(show);
  is_timekeeper_ = show_->nodes.at(self_).timekeeper;
  for (auto& [id, peer] : peers_) describe(peer, lookup(show_->nodes, id));
}

void Mesh::tell_versions(MonoTime now, const VersionsTold& versions) {
  if (std::exchange(versions_, versions) == versions) return;
  for (auto& [id, peer] : peers_) {
    if (peer.config == nullptr) continue;
    compare_versions(now, peer);
    for (PeerRun& run : peer.runs) {
      for (const Path path : peer.paths) run.ways[path].watch.owe_probe();
    }
    poll_soon(now, peer);
  }
}

void Mesh::compare_versions(MonoTime now, Peer& peer) const {
  const PeerRun* run = peer.main_run(now);
  const VersionsTold theirs = run != nullptr ? run->versions.value_or(versions_) : versions_;
  const bool differs = theirs.in_use != versions_.in_use || theirs.file != versions_.file;
  peer.differs_since = differs ? std::min(peer.differs_since, now) : kNever;
  peer.forget_health();
}

void Mesh::describe(Peer& peer, const NodeConfig* config) {
  const NodeConfig& self = show_->nodes.at(self_);
  peer.config = nullptr;
  peer.kept_idle = false;
  peer.forget_health();
  if (config == nullptr) return;
  const auto key = key_between(self, *config);
  if (!key) return;
  if (!peer.cipher || peer.key != *key) peer.cipher = keyring_.cipher(*key, self_, config->id, session_);
  if (!peer.cipher) return;

  peer.config = config;
  peer.hello_at = MonoTime::min();  // Its address may be new.
  poll_soon(MonoTime::min(), peer);
  peer.key = *key;
  peer.usual_delay = show_->usual_delay(self.site, config->site);
  peer.paths.clear();
  if (config->site == self.site) {
    peer.paths.push_back(kLan);
  } else {
    for (Path path = 1; path <= paths_between(self, *config); ++path) peer.paths.push_back(path);
  }
  for (PeerRun& run : peer.runs)
    run.ways.resize(peer.paths.back() + std::size_t{1}, {PathWatch(run.heard_at)});
}

Peer* Mesh::find(Id id) {
  const auto known = index_.find(id);
  Peer* peer = known != index_.end() ? known->second : nullptr;
  if (peer == nullptr) {
    const NodeConfig* config = lookup(show_->nodes, id);
    if (config == nullptr || id == self_) return nullptr;
    peer = index_[id] = &peers_[id];
    peer->timer = timers_.size();
    timers_.push_back({.peer = peer});
    describe(*peer, config);
  }
  return peer->config != nullptr ? peer : nullptr;
}

void Mesh::poll_soon(MonoTime now, Peer& peer) {
  timers_[peer.timer].due = now;
  poll_at_ = std::min(poll_at_, now);
}

/// Makes a change to how the link is kept, and acts on it at once if the pace has quickened.
template <class Change>
void Mesh::want(MonoTime now, Peer& peer, Change change) {
  const Pace before = peer.wanted(now);
  change();
  const Pace after = peer.wanted(now);
  if (before && *before <= after) return;
  if (!before) peer.wanted_since = now;
  peer.hello_at = now;
  poll_soon(now, peer);
  if (after != kActivePace) return;
  peer.forget_health();
  for (PeerRun& run : peer.runs) {
    for (const Path path : peer.paths) run.ways[path].watch.hurry(now);
  }
}

void Mesh::keep(MonoTime now, Id id, Attention attention) {
  Peer* peer = find(id);
  if (peer == nullptr) return;
  want(now, *peer, [&] {
    if (attention == Attention::kIdle) {
      peer->kept_idle = true;
    } else {
      (attention == Attention::kActive ? peer->active_until : peer->steady_until) = now + kKeptFor;
    }
  });
}

void Mesh::keep_for_clock(MonoTime now, std::map<Id, Duration> paces) {
  for (const auto& [id, pace] : clock_paces_) {
    Peer* peer = lookup(peers_, id);
    if (peer != nullptr && !paces.contains(id)) peer->clock_pace.reset();
  }
  clock_paces_ = std::move(paces);
  for (const auto& kept : clock_paces_) {
    if (Peer* peer = find(kept.first)) want(now, *peer, [&] { peer->clock_pace = kept.second; });
  }
}

void Mesh::poll(MonoTime now) {
  if (now < poll_at_) return;
  poll_at_ = kNever;
  for (Timer& timer : timers_) {
    if (timer.due <= now) timer.due = poll_peer(now, *timer.peer);
    poll_at_ = std::min(poll_at_, timer.due);
  }
}

MonoTime Mesh::poll_peer(MonoTime now, Peer& peer) {
  if (peer.config == nullptr) return kNever;
  peer.forget_silent_runs(now);
  MonoTime next = std::min(send_hellos(now, peer), send_backlog(now, peer));
  for (PeerRun& run : peer.runs) {
    next = std::min({next, beat_after(run.heard_at + kFreshFor), ask_for_gaps(now, peer, run),
                     peer.live(now, run) ? send_probes(now, peer, run) : kNever});
  }
  return next;
}

const LinkHealth& Mesh::health(MonoTime now, Id id) {
  static constexpr LinkHealth kNoLink;
  Peer* peer = find(id);
  if (peer == nullptr) return kNoLink;
  if (now >= peer->health_until) {
    peer->health = peer->measure(now);
    peer->health_until = peer->measure_lasts(now);
    if (const auto told = peer->health.up ? peer->main_run(now)->versions : std::nullopt) {
      peer->health.versions = *told;
      peer->health.has_other_show = told->file != versions_.file;
    }
  }
  return peer->health;
}

}  // namespace framelock
