// UDP in batches: GSO on the way out, GRO on the way in.
#pragma once

#include <sys/socket.h>

#include <functional>
#include <memory>
#include <string>

#include "io/arrival_clock.h"
#include "io/descriptor.h"
#include "io/socket_layer.h"
#include "wire/port.h"

namespace framelock {

struct UdpOptions {
  std::string interface;       ///< Empty for any.
  int buffer_bytes = 4 << 20;  ///< Asked of the kernel each way. It may grant less.
  bool gro = true;
  bool reuse_address = false;  ///< For multicast groups.
  bool broadcast = false;      ///< It may send to a broadcast address.
  /// Refuse a packet that is too large for its interface, and let no router on the way split one.
  bool dont_fragment = false;
  int dscp = 0;
  bool tells_called = false;  ///< Fills in ReceiveSpace::called.
  std::shared_ptr<SocketLayer> layer;
  bool joins_port = false;  ///< Another socket has the port, and has agreed to share it.
};

/// Scratch space for receiving. One serves all of a thread's sockets.
struct ReceiveSpace {
  static constexpr std::size_t kBatches = 8;
  /// Large batches are taken a few at a time, so that they are still in cache when their turn comes.
  static constexpr std::size_t kLargeBatches = 2;
  /// A little over 64 KiB, so that the batches do not share cache sets.
  static constexpr std::size_t kStride = 65'536 + 1'600;
  Buffer bytes = Buffer(kBatches * kStride);
  bool last_was_large = false;
  Address called;  ///< This machine's address to which the batch in hand was sent, with no port.
};

class UdpSocket {
 public:
  /// The address need not be up yet. Throws if the port is taken.
  explicit UdpSocket(const Address& bind, const UdpOptions& options = {});

  int fd() const { return fd_.get(); }
  /// Readable when there may be something to receive.
  int ready_fd() const { return layer_ ? layer_->ready_fd() : fd(); }

  /// A modem that is plugged in again has its old name and a new index. A socket is bound to the index, and
  /// only a process with CAP_NET_RAW may bind it anew, so one that has lost its interface must be replaced.
  bool has_lost_interface() const;

  /// What the kernel granted for receiving.
  int buffer_bytes() const;
  int send_buffer_bytes() const;
  /// Packets that the kernel dropped because the buffer was full. A GRO batch counts as one.
  std::uint32_t kernel_drops() const;

  using Sendmsg = std::function<ssize_t(int fd, const msghdr&)>;
  /// Never blocks. False if the kernel refused, and then `errno` says why. A wildcard socket may be given
  /// one of the machine's addresses to send `from`.
  bool send(const Batch& batch, const std::optional<Address>& from = {}, const Sendmsg& instead = {}) const;

  /// Hands over some of what is waiting, each batch with the time that it has waited in the kernel.
  /// Returns the number of batches, which is at least ReceiveSpace::kBatches if there may be more.
  std::size_t receive(ReceiveSpace& space, const std::function<void(const Batch&, Duration age)>& take) const;
  using TakeDated = std::function<void(const Batch&, MonoTime arrived)>;
  /// The same, with each batch's arrival by a clock that is read only once for several.
  std::size_t receive(ReceiveSpace& space, const std::function<MonoTime()>& now, const TakeDated& take) const;

 private:
  std::string interface_name() const;
  bool send_whole(const Batch& batch, const std::optional<Address>& from, const Sendmsg& instead = {}) const;
  std::size_t receive_some(ReceiveSpace& space, std::size_t most, const std::function<MonoTime()>& now,
                           const TakeDated& take) const;

  Descriptor fd_;
  std::shared_ptr<SocketLayer> layer_;
  std::string interface_;          ///< Its name when the socket was bound to it.
  mutable ArrivalClock arrivals_;  ///< Only the thread that receives uses it.
};

sockaddr_storage to_sockaddr(const Address& address);
Address from_sockaddr(const sockaddr_storage& address);

}  // namespace framelock
