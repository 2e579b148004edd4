#pragma once

#include <map>
#include <memory>

#include "io/http_client.h"
#include "io/service_thread.h"

namespace boost::asio::ssl {
class context;
}

namespace framelock::http {

/// One thread that serves any number of WebSockets. When it is destroyed it drops them, with no call to
/// `on_close`, so let go of them first.
class Client {
 public:
  Client() { thread_.start(); }

  /// Returns at once. Text that is sent before the socket is open waits, in order. One caller at a time.
  std::shared_ptr<Socket> open(const Remote& remote, const Request& request, SocketEvents events);

 private:
  std::map<std::filesystem::path, std::shared_ptr<boost::asio::ssl::context>> contexts_;
  ServiceThread thread_;
};

}  // namespace framelock::http
