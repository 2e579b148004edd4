// Sets each path's limit, from the show file and from what reports have shown. For the control thread.
#pragma once

#include "media/blocked_paths.h"
#include "media/shaper.h"

namespace framelock {

/// What media may take of the capacity that the show file states for a path, in Mbit/s, or infinity. It is to
/// one site, or with Id{} to all of them together.
double stated_mbps(const Show& show, Id from, Id to, Path path);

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
  /// By path: the part of a stated capacity that is this node's, where its twin has the rest.
  void share_lines(const std::array<double, kMaxPaths + 1>& shares);
  /// As in LimitFinder.
  bool is_tight(Path path) const;
  void report(Status& status) const;

 private:
  struct Watch;

  void set_rate(Path path);

  Node& node_;
  const BlockedPaths& blocked_;
  PathLimits& limits_;
  std::vector<Watch> paths_;  ///< By Path.
  MonoTime next_look_ = MonoTime::min();
};

}  // namespace framelock
