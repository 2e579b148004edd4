#pragma once

#include "desk/api/api_context.h"
#include "io/historian.h"

namespace framelock {

/// `GET /v1/incidents` and `GET /v1/history`.
class EngineerApi {
 public:
  /// Calls its first argument on the clerk's thread, and replies with what that makes.
  using Render = std::function<void(std::function<http::Response()>, http::Reply)>;

  EngineerApi(ApiContext& context, Historian& historian, Render render)
      : context_(context), historian_(historian), render_(std::move(render)) {}

  void get_incidents(const http::Request& request, const Grant& grant, const http::Reply& reply);
  void get_history(const http::Request& request, const Grant& grant, const http::Reply& reply);

 private:
  /// However many ask, the incidents are worked out once for each second's facts.
  const Incidents& incidents_of(const std::shared_ptr<const KnownFacts>& known, ShowTime now);

  ApiContext& context_;
  Historian& historian_;
  Render render_;
  std::shared_ptr<const KnownFacts> known_;  ///< This and the next belong to the clerk's thread.
  std::optional<Incidents> incidents_;
};

}  // namespace framelock
