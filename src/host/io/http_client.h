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

using TakePart = std::function<void(std::string_view)>;
/// Given a response, the next request for the same connection, if there is one.
using FollowUp = std::function<std::optional<Request>(const Response&)>;

/// Makes one request on a connection of its own. Throws if there is no response in time. With `take_part`, a
/// body that comes in parts is given to it instead, and the timeout is for each part. With `follow_up`, the
/// response is that of the second request, if one is made.
Response fetch(const Remote& remote, const Request& request, Duration timeout = 5s,
               const TakePart& take_part = {}, const FollowUp& follow_up = {});

}  // namespace framelock::http
