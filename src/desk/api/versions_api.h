#pragma once

#include "catalogue/parts.h"
#include "desk/api/engineer_api.h"

namespace framelock {

/// `GET /v1/version` and `POST /v1/versions`. The desk only carries a file, and the routers check its
/// signature.
class VersionsApi {
 public:
  VersionsApi(ApiContext& context, Node& desk, EngineerApi::Render render)
      : context_(context), desk_(desk), render_(std::move(render)) {}

  /// Of a request's body, for one who may post a file. It has room for any that the catalogue takes.
  static constexpr std::size_t kMaxBodyBytes = kMaxFileBytes + (1 << 20);
  static bool may_post(const Grant& grant) { return grant.supervisor && grant.sees_all(); }

  void get(const Grant& grant, const http::Reply& reply);
  void post(const http::Request& request, const Grant& grant, const http::Reply& reply);

 private:
  ApiContext& context_;
  Node& desk_;
  EngineerApi::Render render_;
};

}  // namespace framelock
