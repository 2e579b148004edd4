// A node keeps the workers that it began with, while the show's load may grow.
#pragma once

#include "show/show.h"

namespace framelock {

struct WorkerShortage {
  Id node{};
  int wanted = 0;  ///< What a new show would give it.
  /// Its workers would be over full even on a fast machine. Otherwise they are only over half full.
  bool is_overload = false;
  std::string text;
};

/// In the order of the file.
std::vector<WorkerShortage> find_worker_shortages(const Show& show);

/// Throws an InputError if the change overloads a node, or adds to its overload.
void check_workers(const Show& running, const Show& next);

}  // namespace framelock
