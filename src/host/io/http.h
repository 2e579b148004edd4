// What the HTTP server and client share. Boost.Beast is slow to compile, so it stays behind these types.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "io/backlog.h"

namespace framelock::http {

/// Names are in lower case.
using Headers = std::map<std::string, std::string>;

struct Request {
  std::string method = "GET";
  std::string target;  ///< The path and the query.
  Headers headers;
  std::string body;
  ArrivedAt arrived;  ///< Set by the server.
  std::string peer;   ///< Likewise: the IP address of the client.

  std::string path() const { return target.substr(0, target.find('?')); }
  /// Empty if there is no such header.
  std::string header(const std::string& name) const {
    const auto found = headers.find(name);
    return found == headers.end() ? std::string() : found->second;
  }
};

struct Response {
  unsigned status = 200;
  Headers headers;
  std::string body;
  /// If set, the body is only a first part. The server calls this when it has sent that, and is given the
  /// next part in the same form. A part with another status is sent, and the response is then broken off.
  std::function<void(std::function<void(Response)>)> rest;
  std::shared_ptr<void>
      held;  ///< The server lets go of it once the body has been sent, or its client has gone.
};

/// One end of a WebSocket. Any thread may call it, and messages leave in the order of the calls.
class Socket {
 public:
  using Message = std::shared_ptr<const std::string>;

  virtual ~Socket() = default;

  /// Sends text. A peer that leaves too much unread for a second is disconnected.
  virtual void send(Message text) = 0;
  void send(std::string text) { send(std::make_shared<const std::string>(std::move(text))); }
  /// Sends binary data when no text is waiting. A newer picture replaces one that has not left yet.
  virtual void send_newest(Message picture) = 0;
  /// Whether a picture would have to wait. Only for the socket's own thread.
  virtual bool is_busy() const = 0;
  /// Closes after the text that is waiting.
  virtual void close(std::string reason) = 0;

  /// Set by the server, for the start of the message that is being given to `on_message`.
  ArrivedAt arrived;
};

/// What a socket tells its owner, on the thread of its server or client.
struct SocketEvents {
  std::function<void(const std::string& message)> on_message;
  /// Called once, last, also when the socket never opened.
  std::function<void(const std::string& reason)> on_close;
};

}  // namespace framelock::http
