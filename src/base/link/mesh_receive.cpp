// What a node does with a control packet. Nothing changes until the packet has proved authentic, new and
// fresh.
#include "link/beat.h"
#include "link/mesh.h"
#include "link/trust.h"

namespace framelock {
namespace {

constexpr Duration kChallengeGap = 100ms;
constexpr Duration kVersionNoticeGap = 500ms;
/// An address that has passed a check gives way to no new one for this long.
constexpr Duration kProofLasts = 1s;

/// A probe or a filler speaks of the path that it was sent on, so it must not be believed on another.
bool on_its_path(const Contents& contents, Path path) {
  const auto* probe = std::get_if<Probe>(&contents.body);
  const auto* filler = std::get_if<Filler>(&contents.body);
  return (probe == nullptr || probe->path == path) && (filler == nullptr || filler->path == path);
}

std::optional<Rate> rate_in(const Contents& contents) {
  if (const auto* hello = std::get_if<Hello>(&contents.body)) return hello->rate;
  if (const auto* challenge = std::get_if<Challenge>(&contents.body)) return challenge->rate;
  return std::nullopt;
}

}  // namespace

void Mesh::receive(MonoTime now, MonoTime arrived, Path path, const Address& from, Bytes packet) {
  const auto header = read_control_header(packet);
  Peer* peer = header ? find(header->sender) : nullptr;
  if (peer == nullptr || path < peer->paths.front() || path > peer->paths.back()) {
    ++counters_.junk;
    return;
  }
  const Arrival arrival{now, arrived, path, from};
  if (packet[0] != kWireVersion) return hear_other_version(arrival, *peer, *header, packet);
  PeerRun* run = peer->find_run(header->session);
  if (run != nullptr && run->window.seen(header->number())) {
    return hear_copy(arrival, *peer, *run, *header, packet);
  }
  const auto new_cipher =
      run == nullptr ? keyring_.cipher(peer->key, header->sender, self_, header->session) : std::nullopt;
  auto plain =
      open_packet(run != nullptr ? run->cipher : *new_cipher, *header, packet, std::move(last_opened_));
  if (!plain) {
    ++counters_.forged;
    peer->forged_at = now;
    return;
  }
  auto contents = read_contents(*plain);
  last_opened_ = *std::move(plain);
  if (!contents || !on_its_path(*contents, path)) {
    ++counters_.malformed;
    return;
  }

  const Stamp stamp{header->session, contents->sent};
  if (rate_in(*contents).value_or(show_->rate) != show_->rate) peer->run_at_other_rate = header->session;
  // A Hello is answered all the same, so that both ends can raise the alarm.
  if (is_other_show(arrival, *peer, *contents) && !std::holds_alternative<Hello>(contents->body)) return;
  if (!fresh(now, contents->echo) || (run == nullptr && contents->echo.time < peer->fresh_from)) {
    if (!std::holds_alternative<Hello>(contents->body)) ++counters_.stale;
    if (!std::holds_alternative<Challenge>(contents->body)) challenge(arrival, *peer, stamp);
    return;
  }
  if (run == nullptr) {
    run = &peer->add_run(now, stamp, *new_cipher);
    poll_soon(now, *peer);
  }
  run->window.mark(header->number());
  accept(arrival, *peer, *run, std::move(*contents));
}

/// The one that came first may have been somebody's copy of this one, and have drawn the path away.
void Mesh::hear_copy(const Arrival& arrival, Peer& peer, PeerRun& run, const ControlHeader& header,
                     Bytes packet) {
  ++counters_.copies;
  Address& address = run.ways[arrival.path].address;
  const Address listed = peer.listed_address(arrival.path);
  if (!address.is_set() || address == arrival.from || address == listed) return;
  const auto plain = open_packet(run.cipher, header, packet);
  if (!plain) return;
  if (arrival.from == listed) {
    address = listed;
    peer.forget_health();
  } else if (const auto contents = read_contents(*plain);
             contents && std::holds_alternative<Probe>(contents->body) &&
             on_its_path(*contents, arrival.path) && fresh(arrival.now, contents->echo)) {
    check_addresses(arrival, peer, run);
  }
}

void Mesh::check_addresses(const Arrival& arrival, Peer& peer, PeerRun& run) {
  PeerRun::Way& way = run.ways[arrival.path];
  way.raced_until = arrival.now + kSignLasts;
  for (const Address& to : {way.address, arrival.from})
    transmit(arrival.path, to, encrypt(peer, {arrival.now, run.stamp, AddressCheck{arrival.path, to}}));
}

void Mesh::accept_check(const Arrival& arrival, Peer& peer, PeerRun& run, const AddressCheck& check) {
  if (check.path != arrival.path) return;
  PeerRun::Way& way = run.ways[check.path];
  if (!check.is_returned) {
    return transmit(check.path, peer.address(run, check.path),
                    encrypt(peer, {arrival.now, run.stamp, AddressCheck{check.path, check.address, true}}));
  }
  // Whoever has drawn the path away could pass a check on, so the earlier address wins if both work.
  const bool may_move = way.address != peer.listed_address(check.path) &&
                        (check.address == way.left || way.proved_at < arrival.now - kProofLasts);
  if (check.address != way.address && may_move) {
    way.left = check.address != way.left && way.proved_at != MonoTime::min() ? way.address : Address{};
    way.address = check.address;
    peer.forget_health();
  }
  if (check.address == way.address) way.proved_at = arrival.now;
}

void Mesh::hear_other_version(const Arrival& arrival, Peer& peer, const ControlHeader& header, Bytes packet) {
  ++counters_.wrong_version;
  OtherVersion& other = peer.other_version;
  if (other.last_heard < arrival.now - kSignLasts) other.first_heard = arrival.now;
  other.last_heard = arrival.now;
  other.number = packet[0];
  if (!earns_version_notice(header, packet) || other.answered > arrival.now - kVersionNoticeGap) return;
  other.answered = arrival.now;
  transmit(arrival.path, arrival.from, version_notice(self_));
}

bool Mesh::is_other_show(const Arrival& arrival, Peer& peer, const Contents& contents) const {
  const auto* hello = std::get_if<Hello>(&contents.body);
  const auto* challenge = std::get_if<Challenge>(&contents.body);
  const ShowId theirs = hello != nullptr ? hello->show : challenge != nullptr ? challenge->show : show_->id;
  if (theirs != show_->id) peer.other_show_at = arrival.now;
  return theirs != show_->id;
}

bool Mesh::fresh(MonoTime now, const Stamp& echo) const {
  return echo.session == session_ && echo.time <= now && now - echo.time < kFreshFor;
}

/// The packet may be a replay, so its address is not learnt, and the listed one is challenged too.
void Mesh::challenge(const Arrival& arrival, Peer& peer, const Stamp& stamp) {
  Stamp& last = peer.challenged.at(arrival.path);
  if (last.session == stamp.session && arrival.now - last.time < kChallengeGap) return;
  last = {stamp.session, arrival.now};
  const auto packet = encrypt(peer, {arrival.now, stamp, Challenge{show_->id, show_->rate}});
  transmit(arrival.path, arrival.from, packet);
  if (const Address listed = peer.listed_address(arrival.path); listed != arrival.from)
    transmit(arrival.path, listed, packet);
}

void Mesh::accept(const Arrival& arrival, Peer& peer, PeerRun& run, Contents contents) {
  ++counters_.packets_accepted;
  if (peer.runs.size() > 1 || !std::holds_alternative<Fragments>(contents.body)) peer.forget_health();
  run.heard_at = arrival.now;
  run.stamp.time = std::max(run.stamp.time, contents.sent);
  PeerRun::Way& way = run.ways[arrival.path];
  if (way.address != arrival.from &&
      (!way.address.is_set() || arrival.from == peer.listed_address(arrival.path))) {
    way.address = arrival.from;
    peer.forget_health();
    poll_soon(arrival.now, peer);
  }

  if (const auto* probe = std::get_if<Probe>(&contents.body)) {
    accept_probe(arrival, peer, run, contents.sent, *probe);
  } else if (std::holds_alternative<Filler>(contents.body)) {
    way.watch.hear_filler();
  } else if (auto* fragments = std::get_if<Fragments>(&contents.body)) {
    for (Fragment& fragment : *fragments) accept_fragment(arrival.now, peer, run, std::move(fragment));
  } else if (const auto* gaps = std::get_if<Gaps>(&contents.body)) {
    fill_gaps(arrival.now, peer, *gaps);
  } else if (const auto* check = std::get_if<AddressCheck>(&contents.body)) {
    accept_check(arrival, peer, run, *check);
  }
}

void Mesh::accept_fragment(MonoTime now, Peer& peer, PeerRun& run, Fragment fragment) {
  const Topic topic = fragment.topic;
  const bool is_kept = is_long(fragment.message_bytes);
  if (!may_send(peer.config->role, topic) || peer.would_misread(run, topic)) {
    ++counters_.forbidden;
  } else if (auto body = run.reassembly.add(now, std::move(fragment), is_kept, counters_)) {
    owner_.deliver(now, {peer.config->id, topic, std::move(*body)});
  } else if (is_kept && timers_[peer.timer].due > now + Reassembly::kAskAfter) {
    poll_soon(now + Reassembly::kAskAfter, peer);
  }
}

void Mesh::accept_probe(const Arrival& arrival, Peer& peer, PeerRun& run, MonoTime sent, const Probe& probe) {
  std::optional<Exchange> exchange;
  if (probe.echo) exchange = {probe.echo->sent, probe.echo->received, sent, arrival.at};
  PeerRun::Way& way = run.ways[arrival.path];
  if (way.watch.hear(arrival.at, sent, probe, exchange)) {
    // Whoever can copy a packet and get it here first must not draw traffic away from a listed address.
    if (way.address != arrival.from && way.address != peer.listed_address(arrival.path)) {
      if (arrival.now < way.raced_until) {
        check_addresses(arrival, peer, run);
      } else {
        way.left = std::exchange(way.address, arrival.from);
        way.proved_at = MonoTime::min();
      }
    }
    // A slow path may bring what a quicker one has already outdated.
    if (!run.versions || sent >= run.versions_sent) {
      run.versions = probe.versions;
      run.versions_sent = sent;
      compare_versions(arrival.now, peer);
    }
    if (probe.versions.held > versions_.held) owner_.hear_of_newer_version(*peer.config);
    owner_.hear_of_seats(arrival.now, *peer.config, run.versions->seats);
    run.has_time = probe.has_time;
  }
  // The probe may have asked for an answer sooner than planned.
  const Pace wanted = peer.wanted(arrival.now);
  if (const auto due = way.watch.due(arrival.now, wanted);
      due && (way.watch.is_owed() ||
              beat_for(*due, arrival.path, way.watch.pace(arrival.now, wanted)) < timers_[peer.timer].due))
    poll_soon(arrival.now, peer);
  if (exchange && probe.clock && &run == peer.main_run(arrival.now)) {
    owner_.hear_clock(*peer.config, run.stamp.session, arrival.path, *exchange, *probe.clock);
  }
}

}  // namespace framelock
