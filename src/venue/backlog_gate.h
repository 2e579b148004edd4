// Decides which backlogs the paths to one hub have room for.
#pragma once

#include <algorithm>
#include <optional>
#include <set>

#include "wire/id.h"

namespace framelock {

/// One that is turned away costs only time: its cut waits for a frame that is captured later. One that has
/// begun is never stopped while it is asked for, since the routers may already have cut to it.
class BacklogGate {
 public:
  /// A salvo of four, and two takes that meet it.
  static constexpr std::size_t kMostAtOnce = 6;

  /// `wanted` are the cameras whose backlogs the hub is asking for. `narrow_load` is what else is being sent,
  /// in cameras, if the paths have lately narrowed. Then backlogs after the first may add only half to it,
  /// which spare protection can lose.
  void update(const std::set<Id>& wanted, bool has_room, std::optional<double> narrow_load = {}) {
    const std::size_t most =
        narrow_load ? static_cast<std::size_t>(std::clamp<double>(*narrow_load / 2, 1, kMostAtOnce))
                    : kMostAtOnce;
    std::erase_if(admitted_, [&](Id camera) { return !wanted.contains(camera); });
    for (const Id camera : wanted) {
      if (has_room && admitted_.size() < most) admitted_.insert(camera);
    }
  }
  bool admits(Id camera) const { return admitted_.contains(camera); }

 private:
  std::set<Id> admitted_;
};

}  // namespace framelock
