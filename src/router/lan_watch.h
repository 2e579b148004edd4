// Tells when the LAN between a hub's routers is crowded: packets from every neighbour keep waiting, either at
// this machine's port or at all of theirs. One slow neighbour never shows here.
#pragma once

#include <span>

#include "link/health.h"

namespace framelock {

class LanWatch {
 public:
  /// `neighbours` are the links to the hub's other routers. `is_port_full` is what venues' packets show.
  void update(MonoTime now, std::span<const PathHealth> neighbours, bool is_port_full);

  /// How long the latest packets waited, which may be chance.
  Duration wait() const { return wait_; }
  bool is_crowded() const { return is_crowded_; }

 private:
  Duration wait_{};
  MonoTime last_update_;
  MonoTime last_clear_;
  MonoTime crowded_until_;
  bool is_crowded_ = false;
};

}  // namespace framelock
