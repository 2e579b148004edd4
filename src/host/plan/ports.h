// Every address at which a node listens, or to which it sends anything but framelock's own packets.
#pragma once

#include <string>
#include <vector>

#include "show/show.h"

namespace framelock {

struct PortUse {
  std::string_view purpose;  ///< "nodes", "api", "panels", "metrics", "nmos", "rtp", "srt" or "tally".
  Address first;
  int count = 1;  ///< Of ports in a row.
  std::string_view protocol = "udp";
  bool is_outgoing = false;
  std::string stream;  ///< With RTP: its name.
};

std::vector<PortUse> ports_of(const Show& show, const NodeConfig& node);
/// Where its cameras, or the takers of its hand-offs, call in.
std::vector<PortUse> srt_listeners_of(const Show& show, const NodeConfig& node);

/// One leg of one RTP stream that a gateway takes in.
struct TakenStream {
  Id flow{};
  Address listen;
  std::string interface;
};

std::vector<TakenStream> streams_taken_by(const Show& show, const NodeConfig& gateway);

}  // namespace framelock
