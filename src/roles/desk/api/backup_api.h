#pragma once

#include "desk/api/api_context.h"
#include "io/http.h"

namespace framelock {

/// `POST /v1/backup`. The desk only carries a question to a router, and its answer back (backup/messages.h).
/// Construct it before the node's threads start.
class BackupApi {
 public:
  BackupApi(ApiContext& context, Node& desk);

  void post(const http::Request& request, const Grant& grant, const http::Reply& reply);

 private:
  struct Carried {
    Id router{};
    Buffer message;
    http::Reply reply;
    MonoTime since;
    MonoTime due;
  };

  void poll();
  void hear(Id router, const Buffer& message);

  ApiContext& context_;
  Node& desk_;
  std::uint64_t next_number_;
  std::map<std::uint64_t, Carried> carried_;  ///< By number.
};

}  // namespace framelock
