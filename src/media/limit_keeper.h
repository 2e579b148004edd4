// Sets each path's limit, from the show file and from what reports have shown. For the control thread.
#pragma once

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
  };

  void note_sent(MonoTime now, Id peer, Path path);
  /// An interval that began at `begin` has been settled.
  void add(Id peer, Path path, ShowTime begin, const Tally& interval);
  /// Call it several times a second. Returns the paths whose loss until now has been explained.
  std::vector<Path> poll(MonoTime now);
  /// As in LimitFinder.
  bool is_tight(Path path) const;
  void report(Status& status) const;

 private:
  struct Watch;

  Node& node_;
  const BlockedPaths& blocked_;
  PathLimits& limits_;
  std::vector<Watch> paths_;  ///< By Path.
  MonoTime next_look_ = MonoTime::min();
};

}  // namespace framelock
