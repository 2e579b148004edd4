// Which links a node has, and how closely it watches them.
#include "link/mesh.h"

#include "link/trust.h"

namespace framelock {
namespace {

constexpr Duration kActiveFor = 1s;
/// Probes wait for the next multiple of this, so that one wake-up sends many. It divides no frame period.
constexpr Duration kProbeTick = 7ms;

MonoTime next_tick(MonoTime time) {
  return time == kNever ? kNever : time + kProbeTick - std::chrono::abs(time.time_since_epoch() % kProbeTick);
}

}  // namespace

Mesh::Mesh(Id self, Session session, const Bundle& bundle, Port& port, Owner& owner)
    : self_(self), session_(session), bundle_(bundle), port_(port), owner_(owner), dice_(session) {}

void Mesh::set_show(ShowPtr show) {
  show_ = std::move(show);
  for (auto& [id, peer] : peers_) describe(peer, lookup(show_->nodes, id));
}

void Mesh::describe(Peer& peer, const NodeConfig* config) {
  const NodeConfig& self = show_->nodes.at(self_);
  peer.config = nullptr;
  peer.kept_idle = false;
  if (config == nullptr) return;
  const auto circle = circle_between(self, *config);
  if (!circle) return;
  peer.cipher = bundle_.cipher(*circle, self_, config->id, session_);
  if (!peer.cipher) return;

  peer.config = config;
  peer.hello_at = peer.poll_at = poll_at_ = MonoTime::min();  // Its address may be new.
  peer.circle = *circle;
  peer.usual_delay = show_->usual_delay(self.site, config->site);
  peer.paths.clear();
  if (config->site == self.site) {
    peer.paths.push_back(kLan);
  } else {
    for (Path path = 1; path <= show_->paths; ++path) peer.paths.push_back(path);
  }
  for (PeerRun& run : peer.runs)
    run.ways.resize(peer.paths.back() + std::size_t{1}, {PathWatch(run.heard_at)});
}

Peer* Mesh::find(Id id) {
  Peer* peer = lookup(peers_, id);
  if (peer == nullptr) {
    const NodeConfig* config = lookup(show_->nodes, id);
    if (config == nullptr || id == self_) return nullptr;
    peer = &peers_[id];
    describe(*peer, config);
  }
  return peer->config != nullptr ? peer : nullptr;
}

void Mesh::poll_soon(MonoTime now, Peer& peer) {
  peer.poll_at = now;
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
  for (PeerRun& run : peer.runs) {
    for (const Path path : peer.paths) run.ways[path].watch.hurry(now);
  }
}

void Mesh::keep_idle(MonoTime now, Id id) {
  if (Peer* peer = find(id)) want(now, *peer, [&] { peer->kept_idle = true; });
}

void Mesh::keep_active(MonoTime now, Id id) {
  if (Peer* peer = find(id)) want(now, *peer, [&] { peer->active_until = now + kActiveFor; });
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
  for (auto& [id, peer] : peers_) {
    if (peer.config == nullptr) continue;
    if (peer.poll_at <= now) {
      peer.forget_silent_runs(now);
      MonoTime next = send_hellos(now, peer);
      for (PeerRun& run : peer.runs) {
        next = std::min(
            {next, run.heard_at + kFreshFor, peer.live(now, run) ? send_probes(now, peer, run) : kNever});
      }
      peer.poll_at = std::min(next_tick(next), send_backlog(now, peer));
    }
    poll_at_ = std::min(poll_at_, peer.poll_at);
  }
}

const LinkHealth& Mesh::health(MonoTime now, Id id) {
  static constexpr LinkHealth kNoLink;
  Peer* peer = find(id);
  if (peer == nullptr) return kNoLink;
  peer->health = peer->measure(now);
  return peer->health;
}

}  // namespace framelock
