#pragma once

#include <filesystem>

#include "io/http.h"
#include "time/time.h"

namespace framelock::http {

struct Remote {
  std::string host;  ///< A name or an IP address.
  std::uint16_t port = 0;
  bool tls = false;
  std::filesystem::path authority;  ///< A certificate to trust beside the system's.

  /// Reads "http://127.0.0.1:8080" or "https://desk.example.com". Throws if it is neither.
  static Remote parse(const std::string& url);
};

/// Makes one request on a connection of its own. Throws if there is no response in time.
Response fetch(const Remote& remote, const Request& request, Duration timeout = 5s);

/// One thread that serves any number of WebSockets.
class Client {
 public:
  Client();
  /// Drops its sockets, without a call to `on_close`. Let go of them first.
  ~Client();

  /// Returns at once. Text that is sent before the socket is open waits, in order.
  std::shared_ptr<Socket> open(const Remote& remote, const Request& request, SocketEvents events);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace framelock::http
