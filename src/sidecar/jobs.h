// A sidecar is a process that a node runs beside itself, so that a codec or a far end cannot harm the air.
// It is this program, with another command. Its media is RTP, and it tells the node its Status.
#pragma once

#include "show/show.h"

namespace framelock::sidecar {

struct Job {
  enum class Kind : std::uint8_t { kHandOff, kInput, kRecorder };

  std::string name;                  ///< The subject of its alarms.
  std::vector<std::string> command;  ///< No two jobs have the same. It never meets a shell.
  Kind kind = Kind::kHandOff;
  /// A recorder's. It is told this as it runs, so that a rename costs no frame.
  std::string source;
};

/// All that the show declares for the node.
std::vector<Job> jobs_of(const Show& show, Id node);

}  // namespace framelock::sidecar
