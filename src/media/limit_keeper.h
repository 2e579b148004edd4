// Sets the limit of each path to each site, from the show file and from what reports have shown. For the
// control thread.
#pragma once

#include <limits>

#include "media/blocked_paths.h"
#include "media/shaper.h"

namespace framelock {

class LimitKeeper {
 public:
  LimitKeeper(Node& node, const BlockedPaths& blocked, PathLimits& limits);
  ~LimitKeeper();

  /// Of some intervals, on the way to one peer.
  struct Tally {
    int intervals = 0;
    std::uint64_t packets = 0;
    std::uint64_t bytes = 0;
    std::uint64_t lost = 0;
    bool has_queue = false;
    std::uint64_t dropped = 0;  ///< By the shaper, beside `packets`.
  };

  void note_sent(MonoTime now, const NodeConfig& peer, Path path, std::size_t bytes);
  /// An interval that began at `begin` has been settled.
  void add(Id peer, Path path, ShowTime begin, const Tally& interval);
  /// Call it several times a second. Returns the sites and paths whose loss until now has been explained.
  std::vector<std::pair<Id, Path>> poll(MonoTime now);
  /// As in LimitFinder.
  bool is_tight(MonoTime now, Id site, Path path) const;
  /// How many times its present load to one site a path would take, beside what goes elsewhere.
  struct Room {
    double stated = std::numeric_limits<double>::infinity();
    double found = std::numeric_limits<double>::infinity();
  };
  /// Each of the `senders` on the stated lines sends as much as this node.
  Room room(Id site, Path path, int senders) const;
  void report(Status& status) const;

 private:
  struct Watch;

  void search(MonoTime now, Path path, std::vector<std::pair<Id, Path>>& explained);
  /// In bytes a second, or infinity. Id{} stands for the line out of this node's own site.
  double stated_rate(Id site, Path path) const;
  void publish();

  Node& node_;
  const BlockedPaths& blocked_;
  PathLimits& limits_;
  std::vector<Watch> paths_;  ///< By Path.
  ShowPtr published_for_;
  MonoTime last_look_ = MonoTime{} - 1h;
};

}  // namespace framelock
