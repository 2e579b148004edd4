// Asks an encoder's machine whether the port that it was sending from has been closed.
#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "io/udp.h"
#include "show/show.h"
#include "time/time.h"

namespace framelock::rtp {

/// The answers that a gateway's probes have had lately. Any thread may call it.
class PortAnswers {
 public:
  void note_closed(MonoTime now, const Address& port);
  /// Linux gives one peer six answers at once, and then one a second. So a machine that has just given
  /// several is restarting many streams, and its silence says nothing of this one.
  bool may_be_spent(MonoTime now, const Address& port);

 private:
  std::mutex mutex_;
  std::vector<std::pair<MonoTime, Address>> closed_;
};

/// It sends an empty datagram there, which a closed port answers with ICMP. An open one says nothing, and nor
/// does a firewall. It asks from the input's own socket, since a connected socket is closed to any other.
class PortProbe {
 public:
  /// Never waits, so call it again for the answer. `socket` is the input's.
  bool is_closed(MonoTime now, const Address& port, const RtpInput& input, const UdpSocket& socket,
                 PortAnswers& answers);
  /// Call it before each read of the input's socket, which an answer leaves readable.
  void hear(MonoTime now, const UdpSocket& socket, PortAnswers& answers);

 private:
  void end(const UdpSocket& socket);

  std::optional<UdpSocket> own_socket_;  ///< If the input's would get no answer.
  Address port_;
  std::optional<MonoTime> asked_at_;
  bool is_closed_ = false;
};

}  // namespace framelock::rtp
