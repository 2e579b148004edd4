#pragma once

#include <cstdint>

namespace framelock {

/// What a router tells a node that the show has dropped.
struct Dismissal {
  std::uint64_t version = 0;  ///< The router's.
  /// The version that brought its file. A copy that was edited from this or a later one had lacked the node.
  std::uint64_t edited_in = 0;
};

}  // namespace framelock
