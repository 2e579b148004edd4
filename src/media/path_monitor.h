// What reports have shown of the paths by which a node sends media to each site. For the control thread.
#pragma once

#include "media/blocked_paths.h"
#include "media/joint_trouble.h"
#include "media/limit_keeper.h"
#include "media/narrowing.h"
#include "media/receiver_report.h"

namespace framelock {

struct PathLoad {
  bool in_use = false;  ///< A report has lately spoken of it.
  Duration queue{};
  double recent_loss = 0;
  bool is_at_ports = false;  ///< The queue is at the ports of the site's own machines.
  bool is_tight = false;     ///< As in LimitFinder.
  Duration held{};           ///< As much of the queue as the node knows to be at its own shaper.

  bool is_clear() const { return queue < kFullQueue / 4 && recent_loss < 0.05; }
};

class PathMonitor {
 public:
  PathMonitor(Node& node, TrafficNews& sent, PathLimits& limits)
      : node_(node), sent_(sent), limits_(node, blocked_, limits) {}

  /// Takes in the workers' counts. Call it several times a second.
  void collect(MonoTime now);
  /// Whether it tells of a queue that is filling, and was not yet known to be full.
  bool on_report(MonoTime now, const Message& message);

  /// Whether a report since the last call has shown any queue, loss or crowding that a plan might heed.
  bool take_unrest() { return std::exchange(has_unrest_, false); }
  /// The loss of the middle path, leaving out what a full queue dropped. An edge node's word must not set
  /// the protection of its neighbours, so a sender to one names it as the `only` witness.
  double usual_loss(Id site, std::optional<Id> only = {}) const;
  /// By Path. Where a site's nodes differ it takes the best, since a path's troubles touch them all. If
  /// several have full ports, it takes the best of those.
  std::array<PathLoad, kMaxPaths + 1> loads(MonoTime now, Id site) const;
  LimitKeeper::Room room(Id site, Path path, int senders) const { return limits_.room(site, path, senders); }
  MediaWays ways(MonoTime now, const NodeConfig& peer) const;
  /// As JointTrouble::has_exceeded, on the way to any node of the site.
  bool have_failed_together(MonoTime now, Id site, MonoTime since, Duration longest_way) const;
  /// Whether two of the site's nodes say so. One alone is covered for by the others.
  bool is_crowded(MonoTime now, Id site) const;
  /// As Narrowing, on the way to most of the site's nodes that are sent anything.
  bool have_narrowed(MonoTime now, Id site) const;
  void report(Status& status) const;

 private:
  /// A share that follows about the last `memory` packets.
  struct LossRate {
    double lost = 0;
    double sent = 0;
    void add(double newly_lost, double newly_sent, double memory);
    double share() const { return sent > 0 ? lost / sent : 0; }
  };
  struct PathTraffic {
    IntervalCounts sent;
    IntervalCounts sent_bytes;
    IntervalCounts dropped;  ///< Those of `sent` that the shaper had no room for.
    MediaWay way;            ///< As of its peer's last report.
    Duration queue{};
    Duration held{};  ///< As in PathLoad.
    MonoTime held_at;
    Duration usual_way = kMaxDelay;  ///< It falls at once, and rises slowly.
    MonoTime heard;
    MonoTime last_full;
    std::array<double, 3> recent_losses{};  ///< One for each interval, the newest first.
    double recent_loss = 0;
    LossRate usual_loss;
    std::uint64_t packets_settled = 0;
    std::uint64_t packets_lost = 0;
    std::uint64_t bytes_sent = 0;

    /// Empty if nothing was sent on it.
    std::optional<JointTrouble::Passage> settle(MonoTime now, Interval interval, const PathReport& news);
  };
  struct Peer {
    std::map<Path, PathTraffic> paths;
    std::optional<Interval> settled;
    JointTrouble trouble;
    Narrowing narrowing;
    MonoTime port_full_until;
    bool is_crowded = false;
    MonoTime heard;
  };
  Peer* peer_of(Id node);
  void forget_loss(MonoTime now, Id site, Path path);
  /// `passages` are of the report's interval, if that is newly settled.
  void note_joint_trouble(MonoTime now, Peer& peer, const ReceiverReport& report,
                          const std::vector<JointTrouble::Passage>* passages) const;

  Node& node_;
  TrafficNews& sent_;
  RecentStandstills standstills_;
  std::map<Id, std::map<Id, Peer>> sites_;
  BlockedPaths blocked_{node_};
  LimitKeeper limits_;
  bool has_unrest_ = false;
};

}  // namespace framelock
