#include "media/limit_keeper.h"

#include <fmt/core.h>

#include <cmath>
#include <set>

#include "media/limit_finder.h"
#include "media/traffic_log.h"

namespace framelock {
namespace {

constexpr Duration kLookPeriod = 50ms;
constexpr Duration kIdleAfter = 1s;
/// On any route, a report of the first packets has come by then.
constexpr Duration kSilentAfter = 2s;
constexpr int kLeastIntervals = 2;
constexpr std::uint64_t kLeastPackets = 100;
/// The rest is for probes and messages, which pass no shaper.
constexpr double kMediaShare = 0.98;
constexpr double kNoLimit = std::numeric_limits<double>::infinity();

double mbps_of(double bytes_per_second) { return bytes_per_second / bytes_in(1, 1s); }

}  // namespace

double stated_mbps(const Show& show, Id from, Id to, Path path) {
  const auto stated = [&](Id sender) {
    const auto* paths = lookup(show.capacities, std::pair(sender, to));
    const double* mbps = paths != nullptr ? lookup(*paths, path) : nullptr;
    return mbps != nullptr ? kMediaShare * *mbps : kNoLimit;
  };
  return std::min(stated(from), stated(Id{}));
}

struct LimitKeeper::Watch {
  struct Peer {
    Tally tally;
    MonoTime last_sent;
  };

  std::optional<LimitFinder::Sample> sample(MonoTime now, Node& node, const BlockedPaths& blocked, Path path);
  /// In bytes a second, or infinity.
  double stated_rate(const Node& node, Path path) const;
  bool is_up(MonoTime now, Node& node, Path path) const {
    return std::ranges::any_of(
        peers, [&](const auto& peer) { return node.link(now, peer.first).paths.at(path).up; });
  }
  void begin_sample(MonoTime now) {
    sampled = now;
    for (auto& [id, peer] : peers) peer.tally = {};
  }

  LimitFinder finder;
  std::map<Id, Peer> peers;            ///< That are being sent to.
  MonoTime changed = MonoTime::min();  ///< What was sent before this is no evidence.
  MonoTime sampled;
  double share = 1;  ///< Of a stated capacity.
};

LimitKeeper::LimitKeeper(Node& node, const BlockedPaths& blocked, PathLimits& limits)
    : node_(node), blocked_(blocked), limits_(limits), paths_(kMaxPaths + 1) {}
LimitKeeper::~LimitKeeper() = default;

void LimitKeeper::note_sent(MonoTime now, Id peer, Path path) { paths_.at(path).peers[peer].last_sent = now; }

void LimitKeeper::add(Id peer, Path path, ShowTime begin, const Tally& interval) {
  Watch& watch = paths_.at(path);
  Watch::Peer* known = lookup(watch.peers, peer);
  if (known == nullptr || node_.timebase().mono(begin) < watch.changed) return;
  Tally& tally = known->tally;
  tally = {tally.intervals + interval.intervals, tally.packets + interval.packets,
           tally.bytes + interval.bytes, tally.lost + interval.lost, tally.has_queue || interval.has_queue};
}

std::optional<LimitFinder::Sample> LimitKeeper::Watch::sample(MonoTime now, Node& node,
                                                              const BlockedPaths& blocked, Path path) {
  // An outage is reported long after its probes are back.
  if (!is_up(now, node, path)) {
    changed = now;
    begin_sample(now);
    return std::nullopt;
  }
  const auto is_silent = [&](const auto& peer) { return blocked.silence(peer.first, path) > kSilentAfter; };
  if (changed < now - kSilentAfter && std::ranges::all_of(peers, is_silent))
    return {{.loss = 1, .least_loss = 1, .is_silent = true}};

  LimitFinder::Sample sample{.least_loss = 1};
  Tally all;
  for (const auto& [id, peer] : peers) {
    const Tally& tally = peer.tally;
    const PathHealth& probes = node.link(now, id).paths.at(path);
    if (!probes.up) continue;
    // Each peer's reports come in their own time, and one may have stopped.
    if (tally.intervals == 0 && now - std::max(sampled, changed) < kIdleAfter) return std::nullopt;
    if (tally.packets == 0) continue;
    all.intervals = std::max(all.intervals, tally.intervals);
    all.packets += tally.packets;
    all.lost += tally.lost;
    sample.offered += static_cast<double>(tally.bytes) / to_seconds(tally.intervals * kIntervalLength);
    sample.least_loss =
        std::min(sample.least_loss, static_cast<double>(tally.lost) / static_cast<double>(tally.packets));
    sample.probe_loss += probes.loss;
    sample.has_queue |= tally.has_queue;
    ++sample.peers;
  }
  if (all.intervals < kLeastIntervals || all.packets < kLeastPackets) return std::nullopt;
  sample.span = all.intervals * kIntervalLength;
  sample.loss = static_cast<double>(all.lost) / static_cast<double>(all.packets);
  sample.probe_loss /= sample.peers;
  // A peer that has not been counted has had its share too.
  sample.offered *= static_cast<double>(peers.size()) / sample.peers;
  return sample;
}

/// The least of the site's own line, and of the lines to all the sites that it sends to, together.
double LimitKeeper::Watch::stated_rate(const Node& node, Path path) const {
  const Show& show = node.show();
  if (show.capacities.empty()) return kNoLimit;
  std::set<Id> sites;
  for (const auto& [id, peer] : peers) sites.insert(show.nodes.at(id).site);
  const Id here = node.self().site;
  double far = sites.empty() ? kNoLimit : 0;
  for (const Id site : sites) far += stated_mbps(show, here, site, path);
  return share * bytes_in(1, 1s) * std::min(stated_mbps(show, here, Id{}, path), far);
}

void LimitKeeper::set_rate(Path path) {
  const Watch& watch = paths_.at(path);
  const double rate = std::min(watch.stated_rate(node_, path), watch.finder.rate().value_or(kNoLimit));
  limits_.at(path).bytes_per_second = std::isinf(rate) ? 0 : rate;
}

void LimitKeeper::share_lines(const std::array<double, kMaxPaths + 1>& shares) {
  for (Path path = 1; path <= kMaxPaths; ++path) {
    if (std::exchange(paths_.at(path).share, shares.at(path)) != shares.at(path)) set_rate(path);
  }
}

std::vector<Path> LimitKeeper::poll(MonoTime now) {
  std::vector<Path> explained;
  if (now < next_look_) return explained;
  next_look_ = now + kLookPeriod;
  for (Path path = 1; path <= kMaxPaths; ++path) {
    Watch& watch = paths_.at(path);
    std::erase_if(watch.peers, [&](const auto& peer) {
      return now - peer.second.last_sent > kIdleAfter || !node_.show().nodes.contains(peer.first);
    });
    if (auto sample = watch.sample(now, node_, blocked_, path)) {
      int sound = 0;
      int troubled = 0;
      for (Path other = 1; other <= kMaxPaths; ++other) {
        const Watch& its = paths_.at(other);
        if (other == path || its.peers.empty()) continue;
        ++(its.finder.is_suspicious() || its.finder.rate() || !its.is_up(now, node_, other) ? troubled
                                                                                            : sound);
      }
      sample->is_covered = sound > 0 && troubled == 0;
      const LimitFinder::Change change = watch.finder.add(now, *sample);
      watch.begin_sample(now);
      if (change == LimitFinder::Change::kTrying) watch.changed = now;
      if (change == LimitFinder::Change::kHelped || watch.finder.has_found_policer())
        explained.push_back(path);
    }
    if (watch.finder.is_suspicious()) {
      for (const auto& [id, peer] : watch.peers) node_.keep(now, id, Attention::kActive);
    }
    set_rate(path);
    limits_.at(path).sends_singly = watch.finder.sends_singly();
  }
  return explained;
}

bool LimitKeeper::is_tight(Path path) const { return paths_.at(path).finder.is_tight(); }

void LimitKeeper::report(Status& status) const {
  for (Path path = 1; path <= kMaxPaths; ++path) {
    const LimitFinder& finder = paths_.at(path).finder;
    const std::string number = std::to_string(path);
    const double rate = limits_.at(path).bytes_per_second;
    if (rate > 0) status.add("media_path_limit_bytes_per_second", {{"path", number}}, rate);
    if (!finder.has_found_policer() && !finder.has_lost_batches()) continue;
    const std::string trouble =
        finder.has_found_policer()
            ? fmt::format(
                  "drops media that comes too fast, as a policer does, so it is paced at {:.0f} Mbit/s.",
                  mbps_of(rate))
            : "loses packets that leave in batches, so they leave singly. Suspect segmentation offload "
              "(GSO).";
    for (const auto& [id, peer] : paths_.at(path).peers) {
      const std::string name = node_.show().name_of(id);
      status.alarm("path_limited", name, fmt::format("Path {} to {} {}", path, name, trouble), number);
    }
  }
}

}  // namespace framelock
