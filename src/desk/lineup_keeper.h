#pragma once

#include "desk/lineups.h"
#include "io/service_thread.h"

namespace framelock {

/// Keeps a desk's line-ups in its store. It has a thread of its own, so that a slow disk holds up no take.
/// Construct it before the node's threads start, and destroy it after they stop.
class LineupKeeper {
 public:
  LineupKeeper(const std::filesystem::path& store, DeskLineups& lineups);
  ~LineupKeeper();

 private:
  void save_if_changed();

  std::filesystem::path file_;
  DeskLineups& lineups_;
  std::shared_ptr<const Lineups> saved_;
  std::string last_failure_;
  ServiceThread thread_;
};

}  // namespace framelock
