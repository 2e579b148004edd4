// Tells when the LAN between a hub's routers is crowded: packets from every neighbour keep waiting, either at
// this machine's port or at all of theirs. One slow neighbour never shows here.
#pragma once

#include <optional>
#include <span>

#include "link/health.h"

namespace framelock {

class LanWatch {
 public:
  /// `neighbours` are the links to the hub's other routers. `is_full` if venues' packets wait at its port,
  /// or a worker is overloaded.
  void update(MonoTime now, std::span<const PathHealth> neighbours, bool is_full);

  /// How long the latest packets waited, which may be chance.
  Duration wait() const { return wait_; }
  bool is_crowded() const { return is_crowded_; }
  /// A deep queue has stood on the ways from all neighbours, which one sick router cannot
  /// cause.
  bool is_jammed() const { return is_jammed_; }

 private:
  std::optional<Duration> length_;  ///< Of the LAN itself, one way.
  Duration wait_{};
  Duration mean_wait_{};
  MonoTime last_update_;
  MonoTime crowded_until_;
  MonoTime last_without_queue_;
  MonoTime jammed_until_;
  bool is_crowded_ = false;
  bool is_jammed_ = false;
};

}  // namespace framelock
