// The threads, sockets and file of a node's NMOS.
#pragma once

#include "io/platform.h"
#include "node/status.h"
#include "rtp/out/address_hold.h"
#include "show/hosts.h"
#include "show/show.h"

namespace framelock::nmos {

/// Any thread may call the public functions.
class Server {
 public:
  /// Restores the connections that were saved. Throws if it cannot listen. `hosts` are those that `show` was
  /// read with.
  Server(ShowPtr show, HostTable hosts, Id self, const Platform& platform);
  ~Server();

  /// With the connections laid over it, for RTP to start on.
  ShowPtr show() const;
  rtp::AddressHold& hold() const;
  /// Starts to serve. From then on one thread calls `connect` with each such show, until `stop`.
  void start(std::function<void(const ShowPtr&)> connect);
  void stop();

  void reload(const ShowPtr& show, const HostTable& hosts);
  void report(Status& status) const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace framelock::nmos
