// The control packets that a node sends.
#include "link/beat.h"
#include "link/mesh.h"

namespace framelock {
namespace {

/// Any path carries this much (RFC 9000, section 14), so messages still pass where pictures do not.
constexpr std::size_t kSafePacketBytes = 1200;
/// Long messages go in bursts that fit a stock socket buffer, and never hold up short ones.
constexpr int kBurstFragments = 16;
constexpr Duration kBurstGap = 1ms;
constexpr std::size_t kMaxBacklogBytes = 2 * kMaxMessageBytes;
/// Long enough for a few rounds of asking again between any two places on Earth.
constexpr Duration kKeptAfterSending = 2s;
/// On the wire.
constexpr std::size_t kMostRangeBytes = 8;
constexpr Duration kSlowestHellos = 500ms;
constexpr Duration kTimeIsNewsFor = 1s;
/// Peers whose probes leave together. The last leaves after its timestamp, which a timekeeper can ill afford.
constexpr std::size_t kGroup = 256;
constexpr std::size_t kTimekeepersGroup = 16;

}  // namespace

Bytes Mesh::encrypt(Peer& peer, const Contents& contents, bool is_quiet) {
  const ControlHeader header{self_, session_, ++peer.counter | (is_quiet ? kQuietBit : 0)};
  return last_sent_ = encrypt_packet(*peer.cipher, header, contents, std::move(last_sent_));
}

void Mesh::transmit(Path path, const Address& to, Bytes packet) {
  if (!to.is_set()) return;
  ++counters_.packets_sent;
  counters_.bytes_sent += packet.size();
  port_.send({path, to, packet, packet.size()});
}

/// Calls the listed address wherever probes are not already going to it. They may be getting through by a
/// port that a NAT has lent, but only beside the listed one are the ports for media forwarded.
MonoTime Mesh::send_hellos(MonoTime now, Peer& peer) {
  const Pace pace = peer.wanted(now);
  if (!pace) return kNever;
  if (now < peer.hello_at) return peer.hello_at;
  const PeerRun* run = peer.main_run(now);
  for (const Path path : peer.paths) {
    const Address listed = peer.listed_address(path);
    if (listed.is_set() && (run == nullptr || peer.address(*run, path) != listed)) {
      transmit(path, listed, encrypt(peer, {now, {}, Hello{show_->id, show_->rate}}));
    }
  }
  // Nodes that start together find each other quickly, but back off, or a slow start would feed on itself.
  // A link that has worked before is called at its own pace, to be back as soon as a cut ends.
  const Duration longest =
      peer.met && run == nullptr ? std::min<Duration>(*pace, 1s) : std::max(*pace, kSlowestHellos);
  const Duration backed_off = run == nullptr ? now - peer.wanted_since : longest;
  peer.hello_at =
      beat_after(now + std::clamp(backed_off, std::max(kActivePace, *pace / 8), longest) - kBeat / 2);
  return peer.hello_at;
}

MonoTime Mesh::beat_for(MonoTime due, Path path, Pace pace) const {
  // Between sites, quick probes need the finest beat to vary their gaps.
  if (path != kLan && pace == kActivePace) return beat_after(due, kQuickBeat);
  // A timekeeper has so many that the last of a slow beat's would leave long after its timestamp.
  if (is_timekeeper_ || pace.value_or(kSlowestPace) < kSteadyPace) return beat_after(due);
  return slow_beat_after(due);
}

MonoTime Mesh::slow_beat_after(MonoTime time) const {
  const Duration phase = static_cast<std::uint32_t>(self_) % (kSlowBeat / kBeat) * kBeat;
  return time == kNever ? kNever : beat_after(time - phase, kSlowBeat) + phase;
}

/// One throw serves all the paths of a group of peers, so probes that have once shared a turn go on doing so.
double Mesh::throw_for(MonoTime now, const Peer& peer) {
  const std::pair round(now, peer.timer / (is_timekeeper_ ? kTimekeepersGroup : kGroup));
  if (std::exchange(thrown_for_, round) != round)
    thrown_ = static_cast<double>(dice_()) / std::minstd_rand::max();
  return thrown_;
}

MonoTime Mesh::send_probes(MonoTime now, Peer& peer, PeerRun& run) {
  const Pace wanted = peer.wanted(now);
  const double thrown = throw_for(now, peer);
  MonoTime next = kNever;
  for (const Path path : peer.paths) {
    PathWatch& watch = run.ways[path].watch;
    const Address to = peer.address(run, path);
    if (!to.is_set()) continue;
    if (watch.due(now, wanted).value_or(kNever) <= now) {
      if (!owner_.has_time()) lacked_time_at_ = now;
      const bool is_quiet = !watch.has_news(now, wanted) && lacked_time_at_ < now - kTimeIsNewsFor;
      // Inside a site there is no queue to dodge, and even gaps keep all of a hub's probes on one beat.
      Probe probe = watch.next_probe(now, wanted, path == kLan ? 0.5 : thrown);
      probe.path = path;
      probe.versions = versions_;
      probe.has_time = owner_.has_time();
      probe.clock = owner_.clock_report(now, *peer.config);
      if (probe.follows_filler) {
        Contents filler{now, run.stamp, Filler{path}};
        pad_filler(filler, show_->packet_bytes());
        transmit(path, to, encrypt(peer, filler, is_quiet));
      }
      transmit(path, to, encrypt(peer, {now, run.stamp, probe}, is_quiet));
    }
    next = std::min(next, beat_for(watch.due(now, wanted).value_or(kNever), path, watch.pace(now, wanted)));
  }
  return next;
}

void Mesh::note_failed_send(MonoTime now, Path path, const Address& to, std::errc error) {
  for (auto& [id, peer] : peers_) {
    if (peer.config == nullptr || !peer.is_at(now, path, to)) continue;
    peer.failed_sends.at(path) = {now, error};
    peer.forget_health();
  }
}

void Mesh::send(MonoTime now, Id to, Topic topic, Buffer body, Haste haste) {
  Peer* peer = find(to);
  if (peer == nullptr || peer->runs.empty() || peer->would_misread(*peer->main_run(now), topic)) {
    ++counters_.unreachable;
    return;
  }
  if (body.size() > kMaxMessageBytes) {
    ++counters_.oversized;
    return;
  }
  Outgoing message{topic, ++messages_, std::move(body), haste};
  const std::size_t size = message.body.size();
  if (!is_long(size)) {
    if (peer->outbox.empty()) unflushed_.push_back(peer);
    peer->outbox.push_back(std::move(message));
    return;
  }
  std::deque<LongMessage>& backlog = peer->backlog;
  std::size_t held_bytes = size;
  for (const LongMessage& held : backlog) held_bytes += held.message.body.size();
  for (; held_bytes > kMaxBacklogBytes && backlog.front().kept_until != kNever; backlog.pop_front())
    held_bytes -= backlog.front().message.body.size();
  if (held_bytes > kMaxBacklogBytes) {
    ++counters_.backlogged;
    return;
  }
  const PathSet paths = peer->choose_paths(now, {&message, 1});
  backlog.push_back({std::move(message), paths, {{0, static_cast<std::uint32_t>(size)}}, size});
  poll_soon(now, *peer);
}

void Mesh::flush(MonoTime now) {
  for (Peer* peer : unflushed_) {
    if (peer->config != nullptr) send_outbox(now, *peer);
    peer->outbox.clear();
  }
  unflushed_.clear();
}

MonoTime Mesh::send_backlog(MonoTime now, Peer& peer) {
  std::deque<LongMessage>& backlog = peer.backlog;
  std::erase_if(backlog, [&](const LongMessage& held) { return held.kept_until <= now; });
  const auto has_unsent = [](const LongMessage& held) { return !held.unsent.empty(); };
  const auto oldest = std::ranges::find_if(backlog, has_unsent);
  if (oldest != backlog.end() && now >= peer.backlog_at) {
    std::deque<ByteRange>& unsent = oldest->unsent;
    for (int count = 0; count < kBurstFragments && !unsent.empty(); ++count) {
      send_packet(now, peer, oldest->paths, {take_fragment(oldest->message, unsent.front())});
      if (unsent.front().begin == unsent.front().end) unsent.pop_front();
    }
    if (unsent.empty()) oldest->kept_until = now + kKeptAfterSending;
    peer.backlog_at = now + kBurstGap;
  }
  return std::ranges::any_of(backlog, has_unsent) ? peer.backlog_at : kNever;
}

MonoTime Mesh::ask_for_gaps(MonoTime now, Peer& peer, PeerRun& run) {
  if (run.reassembly.next_asking() > now) return run.reassembly.next_asking();
  const Duration round_trip = 2 * peer.measure(now).delay;
  for (Gaps& gaps : run.reassembly.take_gaps(now, round_trip, fragment_bytes() / kMostRangeBytes))
    send_to_run(peer, run, PathSet().set(), {now, run.stamp, std::move(gaps)});
  return run.reassembly.next_asking();
}

void Mesh::fill_gaps(MonoTime now, Peer& peer, const Gaps& gaps) {
  const auto held = std::ranges::find(peer.backlog, gaps.message,
                                      [](const LongMessage& each) { return each.message.number; });
  if (held == peer.backlog.end() || !held->unsent.empty()) return;
  for (const ByteRange& range : gaps.ranges) {
    if (range.begin >= range.end || range.end > held->message.body.size() ||
        range.end - range.begin > held->spare_bytes)
      break;
    held->spare_bytes -= range.end - range.begin;
    held->unsent.push_back(range);
  }
  held->paths.set();
  poll_soon(now, peer);
}

std::size_t Mesh::fragment_bytes() const {
  return std::min(kSafePacketBytes, show_->packet_bytes()) - kFragmentOverheadBytes;
}

bool Mesh::is_long(std::size_t message_bytes) const {
  return message_bytes > kBurstFragments * fragment_bytes();
}

Fragment Mesh::take_fragment(const Outgoing& message, ByteRange& range) const {
  const Bytes piece =
      Bytes(message.body)
          .subspan(range.begin, std::min<std::size_t>(fragment_bytes(), range.end - range.begin));
  const std::uint32_t offset =
      std::exchange(range.begin, range.begin + static_cast<std::uint32_t>(piece.size()));
  return {message.topic,
          message.number,
          static_cast<std::uint32_t>(message.body.size()),
          offset,
          {piece.begin(), piece.end()}};
}

void Mesh::send_outbox(MonoTime now, Peer& peer) {
  const PathSet paths = peer.choose_paths(now, peer.outbox);
  const bool is_quiet = std::ranges::all_of(peer.outbox, [](const Outgoing& message) {
    return message.haste == Haste::kQuiet || message.haste == Haste::kSureAndQuiet;
  });
  Fragments packet;
  std::size_t used = 0;
  for (const Outgoing& message : peer.outbox) {
    ByteRange rest{0, static_cast<std::uint32_t>(message.body.size())};
    do {
      Fragment fragment = take_fragment(message, rest);
      if (used + fragment.bytes.size() > fragment_bytes()) {
        send_packet(now, peer, paths, std::exchange(packet, {}), is_quiet);
        used = 0;
      }
      used += fragment.bytes.size() + kFragmentHeaderBytes;
      packet.push_back(std::move(fragment));
    } while (rest.begin < rest.end);
  }
  send_packet(now, peer, paths, std::move(packet), is_quiet);
}

void Mesh::send_packet(MonoTime now, Peer& peer, PathSet paths, Fragments fragments, bool is_quiet) {
  Contents contents{.sent = now, .body = std::move(fragments)};
  for (const PeerRun& run : peer.runs) {
    if (!peer.live(now, run)) continue;
    contents.echo = run.stamp;
    send_to_run(peer, run, paths, contents, is_quiet);
  }
}

void Mesh::send_to_run(Peer& peer, const PeerRun& run, PathSet paths, const Contents& contents,
                       bool is_quiet) {
  const Bytes packet = encrypt(peer, contents, is_quiet);
  for (const Path path : peer.paths) {
    if (paths[path]) transmit(path, peer.address(run, path), packet);
  }
}

}  // namespace framelock
