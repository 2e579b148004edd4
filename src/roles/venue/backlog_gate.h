// Decides which backlogs the paths to one hub have room for.
#pragma once

#include <set>

#include "wire/id.h"

namespace framelock {

/// One that is turned away costs only time: its cut waits for a frame that is captured later. One that has
/// begun is never stopped while it is asked for, since the routers may already have cut to it.
class BacklogGate {
 public:
  /// A salvo of four, and two takes that meet it.
  static constexpr std::size_t kMostAtOnce = 6;

  /// `wanted` are the cameras whose backlogs the hub is asking for.
  void update(const std::set<Id>& wanted, bool has_room) {
    std::erase_if(admitted_, [&](Id camera) { return !wanted.contains(camera); });
    for (const Id camera : wanted) {
      if (has_room && admitted_.size() < kMostAtOnce) admitted_.insert(camera);
    }
  }
  bool admits(Id camera) const { return admitted_.contains(camera); }

 private:
  std::set<Id> admitted_;
};

}  // namespace framelock
