#pragma once

#include "desk/api/api_context.h"

namespace framelock {

/// `/v1/productions`, and all below it.
class ProductionsApi {
 public:
  ProductionsApi(ApiContext& context, const Records& records) : context_(context), records_(records) {}

  /// Throws an ApiError for a bad request.
  void serve(const http::Request& request, const http::Reply& reply);

 private:
  /// With no name, it lists them.
  void read_when_sure(const http::Request& request, const std::string& name, const http::Reply& reply);
  http::Response read(const http::Request& request, const std::string& name,
                      std::optional<std::uint64_t> wanted) const;
  void charge(const PublicKey& team);
  void change(TeamRequest wanted, const std::string& token, const http::Reply& reply);

  ApiContext& context_;
  const Records& records_;
  std::map<PublicKey, MonoTime> paid_until_;  ///< By team: when its allowance will be whole again.
};

}  // namespace framelock
