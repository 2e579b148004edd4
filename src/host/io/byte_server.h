// Plain TCP, for protocols that frame their own messages.
#pragma once

#include <string>

#include "io/backlog.h"
#include "io/service_thread.h"
#include "wire/address.h"
#include "wire/bytes.h"

namespace framelock {

/// One connection. Only the server's thread may use it.
class ByteStream {
 public:
  virtual ~ByteStream() = default;

  /// A peer that lets too much pile up is disconnected.
  virtual void send(Bytes bytes) = 0;
  virtual void close() = 0;

  std::string peer_ip;  ///< As Address::ip_string() spells it.
  std::function<void(Bytes, ArrivedAt)> on_bytes;
  std::function<void()> on_close;  ///< Called once, last.
};

/// `accept` sets the stream's callbacks and returns true, or turns it away. Throws if it cannot listen.
void serve_bytes(ServiceThread& thread, const Address& address, std::function<bool(ByteStream&)> accept);

}  // namespace framelock
