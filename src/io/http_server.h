#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <variant>

#include "io/http.h"
#include "io/service_thread.h"
#include "wire/address.h"

namespace framelock::http {

/// Of a request's body, and of a message on a WebSocket.
inline constexpr std::size_t kMaxBodyBytes = 256 << 10;
inline constexpr std::size_t kMaxHeaderBytes = 16 << 10;

struct ServerConfig {
  Address listen;
  std::filesystem::path certificate;  ///< Empty for plain HTTP.
  std::filesystem::path private_key;
  Headers headers;  ///< Added to every response.
  /// One more closes the stranger's that has been quiet longest, so strangers can neither keep an operator
  /// out nor push one out. A known client's goes only if there is no stranger's.
  std::size_t max_connections = 2048;
  Duration request_time = 5s;  ///< From a request's first byte to its last.
  std::string host;            ///< That the certificate is for.
};

/// A WebSocket that the handler agrees to.
struct Upgrade {
  std::string protocol;
  std::function<SocketEvents(std::shared_ptr<Socket>)> open;
};

using Outcome = std::variant<Response, Upgrade>;
/// To be called once, on the server's thread, at once or later.
using Reply = std::function<void(Outcome)>;

class Handler {
 public:
  virtual ~Handler() = default;
  virtual void handle(const Request& request, Reply reply) = 0;
  /// Whether the request shows that its client is no stranger.
  virtual bool knows(const Request& /*request*/) const { return false; }
  /// The request has no body yet. One that may be larger than usual may also take longer.
  virtual std::size_t body_limit(const Request& /*request*/) const { return kMaxBodyBytes; }
  /// Whether to refuse the request if its client has hung up. It is a few round trips until that is known.
  /// The network may have held it up for as long as its connection was `quiet`.
  virtual bool is_void_if_abandoned(const Request& /*request*/, Duration /*quiet*/) const { return false; }
  /// The server itself has turned a client away. The cause is a fixed word, such as "too_slow".
  virtual void count_refusal(std::string_view cause) = 0;
};

class Certificate;

/// Serves until the thread stops. Throws if it cannot listen, or cannot use the certificate, which it returns
/// if there is one.
std::shared_ptr<const Certificate> serve(ServiceThread& thread, const ServerConfig& config, Handler& handler);

/// Bytes that are not UTF-8 are replaced, since an error may quote anything that a client sent.
std::string json_text(const nlohmann::json& value);
Response json_response(unsigned status, const nlohmann::json& body);
/// {"error": text}
Response error_response(unsigned status, const std::string& text);
/// For a request whose handler threw.
Response failure_response();

}  // namespace framelock::http
