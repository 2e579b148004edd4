#include "media/path_monitor.h"

namespace framelock {
namespace {

constexpr Duration kReportLife = 250ms;
/// A few reports may be lost, or held up by a queue that is growing on the way back.
constexpr Duration kWayLife = 1s;
/// An interval is settled about this long after its packets were sent.
constexpr Duration kSettlingTime = 1s;
/// Enough to tell 0.5% from 1%, in runs.
constexpr double kLossMemoryPackets = 20'000;
/// In fewer, one run would look like heavy loss.
constexpr std::uint32_t kLeastSamplePackets = 100;
/// No run of ordinary loss takes this share of an interval, and no ordinary jitter adds this much to a way.
constexpr double kOutageLoss = 0.15;
constexpr Duration kSpike = 15ms;

double loss_share(std::uint32_t lost, std::uint32_t sent) {
  return static_cast<double>(lost) / std::max(sent, kLeastSamplePackets);
}

MediaWay believed(MediaWay way) {
  for (std::optional<Duration>* time : {&way.soonest, &way.at_least, &way.at_most}) {
    if (*time) *time = std::clamp<Duration>(**time, 0ns, kMaxDelay);
  }
  return way;
}

}  // namespace

void PathMonitor::LossRate::add(double newly_lost, double newly_sent, double memory) {
  // However few the packets, a spell of loss is forgotten in about ten seconds.
  const double kept = std::min(0.97, memory / (memory + newly_sent));
  lost = lost * kept + newly_lost;
  sent = sent * kept + newly_sent;
}

PathMonitor::Peer* PathMonitor::peer_of(Id node) {
  const NodeConfig* config = lookup(node_.show().nodes, node);
  return config != nullptr ? &sites_[config->site][node] : nullptr;
}

void PathMonitor::collect(MonoTime now) {
  for (const Standstill& standstill : sent_.standstills.take()) standstills_.add(standstill);
  standstills_.forget_old(node_.timebase().show(now));
  for (const TrafficCount& count : sent_.counts.take()) {
    if (Peer* peer = peer_of(count.peer)) {
      PathTraffic& traffic = peer->paths[count.path];
      traffic.sent.add(count.interval, count.packets);
      traffic.sent_bytes.add(count.interval, count.bytes);
      traffic.dropped.add(count.interval, count.dropped);
      traffic.bytes_sent += count.bytes;
      // A wait of up to a period may be only that of one large frame.
      if (const Duration held = count.longest_wait - node_.show().rate.period(); held > 0ns) {
        traffic.held = std::exchange(traffic.held_at, now) == now ? std::max(traffic.held, held) : held;
        if (held > kFullQueue) traffic.last_full = now;
        has_unrest_ = true;
      }
      limits_.note_sent(now, node_.show().nodes.at(count.peer), count.path, count.bytes);
    }
    blocked_.note_sent(now, count.peer, count.path);
  }
  blocked_.poll(now);
  for (const auto& [site, path] : limits_.poll(now)) forget_loss(now, site, path);
}

/// More parity would only feed a policer, so it is added only for the loss that probes meet too, and not
/// while packets queue.
void PathMonitor::forget_loss(MonoTime now, Id site, Path path) {
  for (auto& [id, peer] : sites_[site]) {
    if (PathTraffic* traffic = lookup(peer.paths, path)) {
      LossRate& usual = traffic->usual_loss;
      const double most = traffic->queue > kFullQueue ? 0 : node_.link(now, id).paths.at(path).loss;
      usual.lost = std::min(usual.lost, usual.sent * most);
    }
  }
}

bool PathMonitor::on_report(MonoTime now, const Message& message) {
  const auto report = decode<ReceiverReport>(message.body);
  Peer* peer = peer_of(message.from);
  if (!report || peer == nullptr) return false;
  const bool settles = report->interval && report->interval != peer->settled &&
                       (!peer->settled || *report->interval != intervals_before(*peer->settled, 1));
  if (settles) {
    peer->settled = report->interval;
    peer->narrowing.add(report->paths);
  }

  if (report->is_port_full) peer->port_full_until = now + kReportLife;
  peer->is_crowded = report->is_crowded;
  peer->heard = now;
  bool has_filled = report->is_port_full;
  std::vector<JointTrouble::Passage> passages;
  for (auto& [path, traffic] : peer->paths) {
    const auto told = std::ranges::find(report->paths, path, &PathReport::path);
    const PathReport news = told != report->paths.end() ? *told : PathReport{};
    if (news.packets > 0 || news.next_packets > 0) blocked_.note_arrival(message.from, path);
    traffic.way = believed(news.way);
    if (news.queue) {
      has_filled |= traffic.queue <= kFullQueue && *news.queue > kFillingQueue;
      traffic.queue = std::clamp<Duration>(*news.queue, 0ms, kMaxDelay);
      traffic.heard = now;
      if (traffic.queue > kFullQueue || report->is_port_full || report->is_crowded) traffic.last_full = now;
    }
    if (const auto passage = settles ? traffic.settle(now, *report->interval, news) : std::nullopt)
      passages.push_back(*passage);
    if (settles) {
      const std::uint32_t sent = traffic.sent[*report->interval] - traffic.dropped[*report->interval];
      limits_.add(message.from, path, start_of(*report->interval, node_.timebase().show(now)),
                  {1, sent, traffic.sent_bytes[*report->interval], sent - std::min(sent, news.packets),
                   now - traffic.last_full < kSettlingTime, traffic.dropped[*report->interval]});
    }
    // Packets that have yet to come may be late or lost, but those that have come show that a loss is over.
    if (report->interval && report->interval == peer->settled) {
      const std::uint32_t sent = traffic.sent[interval_after(*report->interval)];
      traffic.recent_loss =
          std::min(traffic.recent_loss, loss_share(sent - std::min(sent, news.next_packets), sent));
    }
    has_unrest_ |= !PathLoad{true, traffic.queue, traffic.recent_loss}.is_clear();
  }
  has_unrest_ |= report->is_crowded ||
                 std::ranges::any_of(passages, [](const auto& passage) { return passage.is_troubled; });
  note_joint_trouble(now, *peer, *report, settles ? &passages : nullptr);
  return has_filled;
}

void PathMonitor::note_joint_trouble(MonoTime now, Peer& peer, const ReceiverReport& report,
                                     const std::vector<JointTrouble::Passage>* passages) const {
  std::vector<Standstill> at_both_ends = standstills_.all();
  std::ranges::copy(report.standstills, std::back_inserter(at_both_ends));
  peer.trouble.take_back(at_both_ends);
  if (passages == nullptr) return;
  Duration slowest{};
  for (const auto& [path, traffic] : peer.paths)
    slowest = std::max(slowest, traffic.usual_way < kMaxDelay ? traffic.usual_way : 0ns);
  const ShowTime begin = start_of(*report.interval, node_.timebase().show(now));
  peer.trouble.add(now, {begin, begin + kIntervalLength + slowest}, *passages, at_both_ends);
}

std::optional<JointTrouble::Passage> PathMonitor::PathTraffic::settle(MonoTime now, Interval interval,
                                                                      const PathReport& news) {
  const std::uint32_t count = sent[interval];
  const std::uint32_t lost = count - std::min(count, news.packets);
  // What the shaper dropped is a sign of a full path, but no loss of the line's.
  const std::uint32_t on_line = count - dropped[interval];
  const std::uint32_t lost_on_line = on_line - std::min(on_line, news.packets);
  packets_settled += on_line;
  packets_lost += lost_on_line;
  // A full path loses a part of every interval. An outage takes all of some, and a part of two at most,
  // so loss beside a silence counts only once it has lasted for three.
  const double share = lost < count ? loss_share(lost, count) : 0;
  recent_losses = {share, recent_losses[0], recent_losses[1]};
  recent_loss = news.is_unbroken ? share : std::ranges::min(recent_losses);
  // An outage is not usual loss, nor is its start: the path or peer is soon left out, and keeps its last
  // measure.
  if (now - last_full > kSettlingTime && 2 * lost < count && news.next_packets > 0)
    usual_loss.add(lost_on_line, on_line, kLossMemoryPackets);

  if (loss_share(lost, count) > kOutageLoss) return {{Duration::max(), true}};
  if (lost == count) return std::nullopt;
  const Duration way = std::clamp<Duration>(news.longest_way, 0ns, kMaxDelay);
  usual_way = std::min(way, usual_way + 1ms);
  return {{way, way > usual_way + kSpike}};
}

MediaWays PathMonitor::ways(MonoTime now, const NodeConfig& peer) const {
  MediaWays ways{};
  const auto* peers = lookup(sites_, peer.site);
  const Peer* known = peers != nullptr ? lookup(*peers, peer.id) : nullptr;
  if (known == nullptr) return ways;
  for (const auto& [path, traffic] : known->paths)
    ways.at(path) = now - known->heard < kWayLife ? traffic.way : MediaWay{.soonest = traffic.way.soonest};
  return ways;
}

bool PathMonitor::have_failed_together(MonoTime now, Id site, MonoTime since, Duration longest_way) const {
  const auto* peers = lookup(sites_, site);
  return peers != nullptr && std::ranges::any_of(*peers, [&](const auto& peer) {
           return peer.second.trouble.has_exceeded(now, since, longest_way);
         });
}

double PathMonitor::usual_loss(Id site, std::optional<Id> only) const {
  std::vector<double> losses;
  if (const auto* peers = lookup(sites_, site)) {
    for (const auto& [id, peer] : *peers) {
      if (only.value_or(id) != id) continue;
      for (const auto& [path, traffic] : peer.paths) losses.push_back(traffic.usual_loss.share());
    }
  }
  if (losses.empty()) return 0;
  const auto middle = losses.begin() + std::ssize(losses) / 2;
  std::ranges::nth_element(losses, middle);
  return *middle;
}

std::array<PathLoad, kMaxPaths + 1> PathMonitor::loads(MonoTime now, Id site) const {
  std::array<PathLoad, kMaxPaths + 1> loads{};
  const auto* peers = lookup(sites_, site);
  if (peers == nullptr) return loads;
  // One router with a full port is covered for by the others.
  const auto is_full = [&](const auto& entry) { return now < entry.second.port_full_until; };
  const bool is_at_ports = std::ranges::count_if(*peers, is_full) > 1;
  for (const auto& [id, peer] : *peers) {
    if (is_at_ports && now >= peer.port_full_until) continue;
    for (const auto& [path, traffic] : peer.paths) {
      if (now - traffic.heard > kReportLife) continue;
      PathLoad& load = loads.at(path);
      load = {true, load.in_use ? std::min(load.queue, traffic.queue) : traffic.queue,
              load.in_use ? std::min(load.recent_loss, traffic.recent_loss) : traffic.recent_loss,
              is_at_ports, limits_.is_tight(now, site, path)};
    }
  }
  // The far end takes a queue that stands for a longer route, and sees none that what is on air goes ahead
  // of.
  for (const auto& [id, peer] : *peers) {
    for (const auto& [path, traffic] : peer.paths) {
      PathLoad& load = loads.at(path);
      if (!load.in_use || now - traffic.held_at > 2 * kBeat) continue;
      load.held = std::max(load.held, traffic.held);
      load.queue = std::max(load.queue, load.held);
    }
  }
  return loads;
}

bool PathMonitor::is_crowded(MonoTime now, Id site) const {
  const auto* peers = lookup(sites_, site);
  return peers != nullptr && std::ranges::count_if(*peers, [&](const auto& entry) {
                               return entry.second.is_crowded && now - entry.second.heard < kReportLife;
                             }) > 1;
}

bool PathMonitor::have_narrowed(MonoTime now, Id site) const {
  int lead = 0;
  if (const auto* peers = lookup(sites_, site)) {
    for (const auto& [id, peer] : *peers) {
      if (now - peer.heard < kReportLife) lead += peer.narrowing.has_narrowed() ? 1 : -1;
    }
  }
  return lead > 0;
}

void PathMonitor::report(Status& status) const {
  blocked_.report(status);
  limits_.report(status);
  for (const auto& [site, peers] : sites_) {
    for (const auto& [id, peer] : peers) {
      for (const auto& [path, traffic] : peer.paths) {
        const Labels labels{{"peer", node_.show().name_of(id)}, {"path", std::to_string(path)}};
        status.add("media_path_packets_total", labels, static_cast<double>(traffic.packets_settled));
        status.add("media_path_lost_total", labels, static_cast<double>(traffic.packets_lost));
        status.add("media_path_bytes_total", labels, static_cast<double>(traffic.bytes_sent));
        if (traffic.way.at_least > 0ns)
          status.add("media_path_delay_seconds", labels, to_seconds(traffic.way.at_least.value_or(0ns)));
      }
    }
  }
}

}  // namespace framelock
