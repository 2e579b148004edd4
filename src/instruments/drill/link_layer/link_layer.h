// The link emulator as a layer under a node's sockets, not as a process (docs/internals/link-emulator.md).
#pragma once

#include <mutex>

#include "drill/link_layer/board.h"
#include "io/socket_layer.h"

namespace framelock::drill {

/// Why the layer cannot play that plan on this machine as strictly as the process would. Empty if it can.
std::string why_no_layer(const EmulatorPlan& plan);

/// One process's part. It must outlive the sockets.
class LinkLayer {
 public:
  explicit LinkLayer(int board_handle);

  /// Null if the plan leaves that address alone. One thread at a time may use the sockets of a lane.
  std::shared_ptr<SocketLayer> under(const Address& bind);

 private:
  struct Lane;
  class PathLayer;

  Board board_;
  std::mutex mutex_;
  std::map<std::uint32_t, std::weak_ptr<Lane>> lanes_;  ///< By the board's thread.
};

}  // namespace framelock::drill
