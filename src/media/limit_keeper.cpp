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
/// A site's load follows about this long, which is several frames at any usual rate.
constexpr Duration kLoadMemory = 250ms;
/// The rest is for probes and messages, which pass no shaper.
constexpr double kMediaShare = 0.98;
/// The share of its packets that a copy can lose. A gateway on a full path goes Lean, and a router does not.
constexpr double kSpareOfLeanCopy = 0.05;
constexpr double kSpareOfFullCopy = 0.5;
constexpr double kNoLimit = std::numeric_limits<double>::infinity();

double mbps_of(double bytes_per_second) { return bytes_per_second / bytes_in(1, 1s); }

std::shared_ptr<LineLimit::FreeAt> new_line() { return std::make_shared<LineLimit::FreeAt>(MonoTime{} - 1h); }

}  // namespace

/// All that is known of one path.
struct LimitKeeper::Watch {
  struct Peer {
    Id site{};
    Tally tally;
    MonoTime last_sent;
    /// An outage is reported long after its probes are back.
    MonoTime last_down = MonoTime::min();
  };
  struct Site {
    double load = 0;            ///< In bytes a second.
    std::size_t new_bytes = 0;  ///< Since the last look.
    int lossy_samples = 0;      ///< In a row, while the finder's limit has left it out.
  };
  /// What the workers are told of the finder's remedies.
  struct Remedy {
    std::optional<double> rate;
    std::set<Id> sites;
    bool gives_way = false;
    bool is_on_trial = false;
    bool sends_singly = false;

    bool operator==(const Remedy&) const = default;
  };
  struct Sum {
    LimitFinder::Sample sample{.least_loss = 1};
    bool is_enough = false;
  };

  void follow_peers(MonoTime now, Duration since_last, Node& node, Path path);
  Sum sum(MonoTime now, Node& node, Path path, const std::set<Id>& of_sites) const;
  std::optional<LimitFinder::Sample> sample(MonoTime now, Node& node, const BlockedPaths& blocked, Path path);
  void widen(MonoTime now, Node& node, Path path);
  bool is_up(MonoTime now, Node& node, Path path) const {
    return std::ranges::any_of(
        peers, [&](const auto& peer) { return node.link(now, peer.first).paths.at(path).up; });
  }
  std::set<Id> sites_sent_to() const {
    std::set<Id> all;
    for (const auto& [id, peer] : peers) all.insert(peer.site);
    return all;
  }
  void clear_tallies(const std::set<Id>& of_sites) {
    for (auto& [id, peer] : peers) {
      if (of_sites.contains(peer.site)) peer.tally = {};
    }
  }

  LimitFinder finder;
  /// The sites whose loss the finder is shown, and for which together its limit holds.
  std::set<Id> suspects;
  Remedy remedy;                       ///< As last published.
  std::map<Id, Peer> peers;            ///< That are being sent to.
  std::map<Id, Site> sites;            ///< Theirs.
  MonoTime changed = MonoTime::min();  ///< What was sent before this is no evidence.
  MonoTime sampled;
  std::map<Id, std::shared_ptr<LineLimit::FreeAt>> stated_lines;  ///< By site, as for `stated_rate`.
  std::shared_ptr<LineLimit::FreeAt> found_line = new_line();
};

LimitKeeper::LimitKeeper(Node& node, const BlockedPaths& blocked, PathLimits& limits)
    : node_(node), blocked_(blocked), limits_(limits), paths_(kMaxPaths + 1) {}
LimitKeeper::~LimitKeeper() = default;

void LimitKeeper::note_sent(MonoTime now, const NodeConfig& peer, Path path, std::size_t bytes) {
  Watch& watch = paths_.at(path);
  Watch::Peer& known = watch.peers[peer.id];
  known.site = peer.site;
  known.last_sent = now;
  watch.sites[peer.site].new_bytes += bytes;
}

void LimitKeeper::add(Id peer, Path path, ShowTime begin, const Tally& interval) {
  Watch& watch = paths_.at(path);
  Watch::Peer* known = lookup(watch.peers, peer);
  if (known == nullptr || node_.timebase().mono(begin) < std::max(watch.changed, known->last_down)) return;
  Tally& tally = known->tally;
  tally = {tally.intervals + interval.intervals,  tally.packets + interval.packets,
           tally.bytes + interval.bytes,          tally.lost + interval.lost,
           tally.has_queue || interval.has_queue, tally.dropped + interval.dropped};
}

void LimitKeeper::Watch::follow_peers(MonoTime now, Duration since_last, Node& node, Path path) {
  std::erase_if(peers, [&](const auto& peer) {
    return now - peer.second.last_sent > kIdleAfter || !node.show().nodes.contains(peer.first);
  });
  for (auto& [id, peer] : peers) {
    if (!node.link(now, id).paths.at(path).up) peer = {peer.site, {}, peer.last_sent, now};
  }
  const std::set<Id> in_use = sites_sent_to();
  std::erase_if(sites, [&](const auto& site) { return !in_use.contains(site.first); });
  const double kept = std::exp(-to_seconds(since_last) / to_seconds(kLoadMemory));
  for (auto& [id, site] : sites) {
    const double lately = static_cast<double>(std::exchange(site.new_bytes, 0)) / to_seconds(since_last);
    site.load = kept * site.load + (1 - kept) * lately;
  }
}

LimitKeeper::Watch::Sum LimitKeeper::Watch::sum(MonoTime now, Node& node, Path path,
                                                const std::set<Id>& of_sites) const {
  LimitFinder::Sample sample{.least_loss = 1};
  Tally all;
  int sent_to = 0;
  for (const auto& [id, peer] : peers) {
    if (!of_sites.contains(peer.site)) continue;
    ++sent_to;
    const Tally& tally = peer.tally;
    if (tally.packets == 0) continue;
    all.intervals = std::max(all.intervals, tally.intervals);
    all.packets += tally.packets;
    all.lost += tally.lost;
    all.dropped += tally.dropped;
    sample.offered += static_cast<double>(tally.bytes) / to_seconds(tally.intervals * kIntervalLength);
    sample.least_loss =
        std::min(sample.least_loss, static_cast<double>(tally.lost) / static_cast<double>(tally.packets));
    sample.probe_loss += node.link(now, id).paths.at(path).loss;
    sample.has_queue |= tally.has_queue;
    ++sample.peers;
  }
  if (sample.peers == 0) return {};
  sample.span = all.intervals * kIntervalLength;
  sample.loss = static_cast<double>(all.lost) / static_cast<double>(all.packets);
  sample.probe_loss /= sample.peers;
  const double dropped = static_cast<double>(all.dropped) / static_cast<double>(all.packets + all.dropped);
  sample.overflows = dropped > (node.self().role == Role::kRouter ? kSpareOfFullCopy : kSpareOfLeanCopy);
  // A peer that has not been counted has had its share too.
  sample.offered *= static_cast<double>(sent_to) / sample.peers;
  return {sample, all.intervals >= kLeastIntervals && all.packets >= kLeastPackets};
}

std::optional<LimitFinder::Sample> LimitKeeper::Watch::sample(MonoTime now, Node& node,
                                                              const BlockedPaths& blocked, Path path) {
  if (!is_up(now, node, path)) {
    changed = sampled = now;
    return std::nullopt;
  }
  const auto is_silent = [&](const auto& peer) { return blocked.silence(peer.first, path) > kSilentAfter; };
  if (changed < now - kSilentAfter && std::ranges::all_of(peers, is_silent)) {
    if (!finder.is_at_work()) suspects = sites_sent_to();
    return {{.loss = 1, .least_loss = 1, .is_silent = true}};
  }
  // Each peer's reports come in their own time, and one may have stopped.
  const auto is_awaited = [&](const auto& peer) {
    return peer.second.tally.intervals == 0 && peer.second.last_down < now;
  };
  if (now - std::max(sampled, changed) < kIdleAfter && std::ranges::any_of(peers, is_awaited))
    return std::nullopt;

  if (finder.is_at_work()) {
    widen(now, node, path);
  } else {
    suspects = sites_sent_to();
    std::erase_if(suspects, [&](Id site) { return !sum(now, node, path, {site}).sample.may_be_policed(); });
    if (suspects.empty()) suspects = sites_sent_to();
  }
  const Sum of_suspects = sum(now, node, path, suspects);
  return of_suspects.is_enough ? std::optional(of_suspects.sample) : std::nullopt;
}

/// A policer on the node's own line also takes the media of a site that is sent to only later.
void LimitKeeper::Watch::widen(MonoTime now, Node& node, Path path) {
  for (auto& [id, site] : sites) {
    if (suspects.contains(id)) continue;
    const Sum its = sum(now, node, path, {id});
    if (!its.is_enough) continue;
    clear_tallies({id});
    site.lossy_samples = its.sample.may_be_policed() && !its.sample.has_queue ? site.lossy_samples + 1 : 0;
    if (site.lossy_samples < LimitFinder::kLeastLossySamples) continue;
    site.lossy_samples = 0;
    suspects.insert(id);
    finder.add_load(its.sample.offered);
    changed = now;
    clear_tallies(suspects);
  }
}

double LimitKeeper::stated_rate(Id site, Path path) const {
  const auto stated = [&](Id from, Id to) {
    const auto* paths = lookup(node_.show().capacities, std::pair(from, to));
    const double* mbps = paths != nullptr ? lookup(*paths, path) : nullptr;
    return mbps != nullptr ? kMediaShare * bytes_in(*mbps, 1s) : kNoLimit;
  };
  return std::min(stated(node_.self().site, site), site == Id{} ? kNoLimit : stated(Id{}, site));
}

void LimitKeeper::search(MonoTime now, Path path, std::vector<std::pair<Id, Path>>& explained) {
  Watch& watch = paths_.at(path);
  if (std::ranges::none_of(watch.suspects, [&](Id site) { return watch.sites.contains(site); }))
    watch.finder.note_idle();
  if (auto sample = watch.sample(now, node_, blocked_, path)) {
    int sound = 0;
    int troubled = 0;
    for (Path other = 1; other <= kMaxPaths; ++other) {
      const Watch& its = paths_.at(other);
      if (other == path || its.peers.empty()) continue;
      ++(its.finder.is_suspicious() || its.finder.rate() || !its.is_up(now, node_, other) ? troubled : sound);
      sample->is_another_thinned |= its.finder.is_thinning();
    }
    sample->is_covered = sound > 0 && troubled == 0;
    watch.clear_tallies(watch.finder.is_at_work() ? watch.suspects : watch.sites_sent_to());
    watch.sampled = now;
    const LimitFinder::Change change = watch.finder.add(now, *sample);
    if (change == LimitFinder::Change::kTrying) watch.changed = now;
    if (change == LimitFinder::Change::kHelped || watch.finder.has_found_policer()) {
      for (const Id site : watch.suspects) explained.emplace_back(site, path);
    }
  }
  for (const auto& [id, peer] : watch.peers) {
    if (watch.finder.is_suspicious() && watch.suspects.contains(peer.site))
      node_.keep(now, id, Attention::kActive);
  }
}

std::vector<std::pair<Id, Path>> LimitKeeper::poll(MonoTime now) {
  std::vector<std::pair<Id, Path>> explained;
  bool is_new = std::exchange(published_for_, node_.shared_show()) != node_.shared_show();
  if (const Duration since_last = now - last_look_; since_last >= kLookPeriod) {
    last_look_ = now;
    for (Path path = 1; path <= kMaxPaths; ++path) {
      Watch& watch = paths_.at(path);
      watch.follow_peers(now, since_last, node_, path);
      search(now, path, explained);
      const LimitFinder& finder = watch.finder;
      const Watch::Remedy remedy{finder.rate(), finder.rate() ? watch.suspects : std::set<Id>(),
                                 finder.gives_way(now), finder.is_thinning(), finder.sends_singly()};
      is_new |= std::exchange(watch.remedy, remedy) != remedy;
    }
  }
  if (is_new) publish();
  return explained;
}

void LimitKeeper::publish() {
  Limits limits{published_for_};
  for (Path path = 1; path <= kMaxPaths; ++path) {
    Watch& watch = paths_.at(path);
    const Watch::Remedy& remedy = watch.remedy;
    limits.singly[path] = remedy.sends_singly;
    if (!remedy.rate && node_.show().capacities.empty()) continue;
    for (const auto& [site, config] : node_.show().sites) {
      WayLimit way;
      for (const Id line : {site, Id{}}) {
        const double rate = stated_rate(line, path);
        if (std::isinf(rate)) continue;
        auto& free_at = watch.stated_lines[line];
        if (!free_at) free_at = new_line();
        way.lines.push_back({free_at, rate});
      }
      if (remedy.rate && remedy.sites.contains(site)) {
        way.lines.push_back({watch.found_line, *remedy.rate, remedy.gives_way});
        way.is_on_trial = remedy.is_on_trial;
      }
      if (way.lines.empty()) continue;
      limits.ways.emplace(std::pair(site, path), std::move(way));
      limits.limited.set(path);
    }
  }
  limits_.published.publish(std::move(limits));
}

bool LimitKeeper::is_tight(MonoTime now, Id site, Path path) const {
  const Watch& watch = paths_.at(path);
  return watch.suspects.contains(site) && watch.finder.is_tight(now);
}

LimitKeeper::Room LimitKeeper::room(Id site, Path path, int senders) const {
  const Watch& watch = paths_.at(path);
  const Watch::Site* known = lookup(watch.sites, site);
  if (known == nullptr || known->load <= 0) return {};
  double elsewhere = 0;
  double to_other_suspects = 0;
  for (const auto& [id, other] : watch.sites) {
    if (id == site) continue;
    elsewhere += other.load;
    if (watch.remedy.sites.contains(id)) to_other_suspects += other.load;
  }
  const double stated =
      std::min(stated_rate(site, path) / senders, stated_rate(Id{}, path) / senders - elsewhere);
  const bool is_held = watch.remedy.sites.contains(site) && !watch.remedy.gives_way;
  const double found = is_held ? watch.remedy.rate.value_or(kNoLimit) - to_other_suspects : kNoLimit;
  return {stated / known->load, found / known->load};
}

void LimitKeeper::report(Status& status) const {
  for (Path path = 1; path <= kMaxPaths; ++path) {
    const Watch& watch = paths_.at(path);
    const LimitFinder& finder = watch.finder;
    const std::string number = std::to_string(path);
    const auto add_limit = [&](const Labels& labels, double rate) {
      if (!std::isinf(rate)) status.add("media_path_limit_bytes_per_second", labels, rate);
    };
    add_limit({{"path", number}}, stated_rate(Id{}, path));
    for (const auto& [id, site] : watch.sites) {
      const double found = watch.suspects.contains(id) ? finder.rate().value_or(kNoLimit) : kNoLimit;
      add_limit({{"path", number}, {"site", node_.show().name_of(id)}},
                std::min(stated_rate(id, path), found));
    }
    if (!finder.has_found_policer() && !finder.has_lost_batches()) continue;
    const std::string trouble =
        finder.has_found_policer()
            ? fmt::format(
                  "drops media that comes too fast, as a policer does, so it is paced at {:.0f} Mbit/s.",
                  mbps_of(finder.rate().value_or(0)))
            : "loses packets that leave in batches, so they leave singly. Suspect segmentation offload "
              "(GSO).";
    for (const auto& [id, peer] : watch.peers) {
      if (finder.has_found_policer() && !watch.suspects.contains(peer.site)) continue;
      const std::string name = node_.show().name_of(id);
      status.alarm("path_limited", name, fmt::format("Path {} to {} {}", path, name, trouble), number);
    }
  }
}

}  // namespace framelock
