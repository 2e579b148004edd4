// Asks an encoder's machine whether the port that it was sending from has been closed.
#pragma once

#include <map>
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
  /// Call it for each frame from that port, with its arrival. It asks now and then, and is true if the port
  /// was called closed and has gone on sending. A socket that is connected to a group is one such.
  bool passes_for_closed(MonoTime now, MonoTime arrival, const Address& port, const RtpInput& input,
                         const UdpSocket& socket);
  /// Call it before each read of the input's socket, which an answer leaves readable.
  void hear(MonoTime now, const UdpSocket& socket, PortAnswers& answers);

 private:
  struct Question {
    MonoTime asked_at;
    bool is_trial = false;  ///< The port was sending.
    MonoTime closed_at = kNever;
  };
  /// Of the port that is sending. It never ends, since a machine that is short of answers gives none.
  struct Trial {
    Address port;
    MonoTime last_frame;
    MonoTime next;
    Duration gap = 100ms;
  };

  void ask(MonoTime now, const Address& port, bool is_trial, const RtpInput& input, const UdpSocket& socket);

  std::optional<bool> needs_own_socket_;  ///< Found once, since that lists the interfaces.
  std::optional<UdpSocket> own_socket_;   ///< If the input's would get no answer.
  std::map<Address, Question> questions_;
  Trial trial_;
};

}  // namespace framelock::rtp
