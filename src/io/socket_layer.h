#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <span>

namespace framelock {

class Borrower;

/// What a drill may put between one UDP socket and the kernel. On air there is none.
class SocketLayer {
 public:
  virtual ~SocketLayer() = default;

  /// As sendmsg.
  virtual ssize_t send(int fd, const msghdr& message) = 0;
  /// As recvmmsg, but 0 if nothing is waiting. Each message has one piece. That may be pointed at a packet
  /// which the layer has read already, and which stays there until the thread's next call.
  virtual int receive(int fd, std::span<mmsghdr> messages) = 0;
  /// Readable in the socket's place, whenever it may have something.
  virtual int ready_fd() const = 0;
  /// Batches that found the socket's buffer full. Any thread may ask.
  virtual std::uint32_t drops() const = 0;
  /// What stands in for a card that sends from the node's own pages (io/send_ring.h).
  virtual Borrower& borrower() = 0;
};

}  // namespace framelock
