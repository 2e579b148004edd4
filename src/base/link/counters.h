#pragma once

#include <cstdint>

namespace framelock {

/// What became of a node's control packets and messages.
struct LinkCounters {
  std::uint64_t packets_sent = 0;
  std::uint64_t bytes_sent = 0;
  std::uint64_t packets_accepted = 0;

  // Packets that were dropped.
  std::uint64_t copies = 0;  ///< Already had: from another path, or replayed.
  std::uint64_t junk = 0;    ///< Not from any node of the show that may talk to this one.
  std::uint64_t wrong_version = 0;
  std::uint64_t forged = 0;
  std::uint64_t stale = 0;  ///< Authentic, but made too long ago or for an earlier run of this node.
  std::uint64_t malformed = 0;
  std::uint64_t forbidden = 0;  ///< On a topic that the sender's role may not send.

  // Messages that were dropped.
  std::uint64_t unreachable = 0;  ///< The peer had not been heard from.
  std::uint64_t oversized = 0;
  std::uint64_t backlogged = 0;
  std::uint64_t incomplete = 0;
};

}  // namespace framelock
