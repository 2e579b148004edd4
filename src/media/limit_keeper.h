// Sets each path's limit, from the show file and from what reports have shown. For the control thread.
#pragma once

#include <map>

#include "media/blocked_paths.h"
#include "media/limit_finder.h"
#include "media/shaper.h"

namespace framelock {

class LimitKeeper {
 public:
  LimitKeeper(Node& node, const BlockedPaths& blocked, PathLimits& limits)
      : node_(node), blocked_(blocked), limits_(limits) {}

  /// Of some intervals, on the way to one peer.
  struct Tally {
    int intervals = 0;
    std::uint64_t packets = 0;
    std::uint64_t bytes = 0;
    std::uint64_t lost = 0;
    bool has_queue = false;
  };

  void note_sent(MonoTime now, Id peer, Path path) { paths_.at(path).peers[peer].last_sent = now; }
  /// An interval that began at `begin` has been settled.
  void add(Id peer, Path path, ShowTime begin, const Tally& interval);
  /// Call it several times a second. Returns the paths whose loss until now has been explained.
  std::vector<Path> poll(MonoTime now);
  void report(Status& status) const;

 private:
  struct Peer {
    Tally tally;
    MonoTime last_sent;
  };
  struct Watch {
    LimitFinder finder;
    std::map<Id, Peer> peers;  ///< That are being sent to.
    MonoTime changed = MonoTime::min();
    MonoTime sampled;
  };

  std::optional<LimitFinder::Sample> take_sample(MonoTime now, Path path, Watch& watch);
  /// In bytes a second, or infinity.
  double stated_rate(Path path, const Watch& watch) const;

  Node& node_;
  const BlockedPaths& blocked_;
  PathLimits& limits_;
  std::array<Watch, kMaxPaths + 1> paths_;
  MonoTime next_look_ = MonoTime::min();
};

}  // namespace framelock
