#pragma once

#include "desk/api/api_context.h"
#include "io/http_server.h"

namespace framelock {

/// Serves /v1/as-run and /v1/as-run.csv.
class AsRunApi {
 public:
  /// Makes a large response on another thread, so that no take waits for it.
  using Render = std::function<void(std::function<http::Response()> make, http::Reply reply)>;

  AsRunApi(ApiContext& context, Render render) : context_(context), render_(std::move(render)) {}

  /// Throws an ApiError for a bad request.
  void get(const http::Request& request, const std::string& token_hash, const Grant& grant,
           const http::Reply& reply);

 private:
  /// A name in a search that only the log can vouch for.
  struct Doubt {
    std::string key;
    std::string name;
    AsRunSearch search;  ///< For any cut that has the name.
  };
  /// One request. It lasts until its last byte has been sent, or its client has gone.
  struct Reading {
    AsRunRequest request;
    bool as_csv = false;
    std::string token_hash;
    std::vector<Doubt> doubts;
    bool has_begun = false;
    std::set<std::string> missing;  ///< The productions of which the parts so far may lack cuts.
    std::shared_ptr<void> slot;
  };
  using ReadingPtr = std::shared_ptr<Reading>;

  std::vector<Doubt> doubts_in(const AsRunSearch& search, const Grant& grant) const;
  void confirm_names(const ReadingPtr& reading, const http::Reply& reply);
  void give_page(const ReadingPtr& reading, const http::Reply& reply);
  void give_part(const ReadingPtr& reading, const http::Reply& reply);

  ApiContext& context_;
  Render render_;
  std::shared_ptr<void> slots_ = std::make_shared<int>();  ///< Each reading has a share in it.
};

}  // namespace framelock
