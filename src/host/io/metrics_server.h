#pragma once

#include "io/http_server.h"
#include "node/node.h"

namespace framelock {

/// Serves /metrics and /health for any node. They need no token, and can change nothing.
/// Construct it before the node's threads start, and destroy it after they stop.
class MetricsServer final : private http::Handler {
 public:
  MetricsServer(Node& node, const Address& address);
  ~MetricsServer() override { thread_.stop(); }

 private:
  void handle(const http::Request& request, http::Reply reply) override;
  void count_refusal(std::string_view /*cause*/) override { ++refusals_; }
  void ask_node();
  void answer_all(const std::optional<Status>& status, bool ready);

  Node& node_;
  ServiceThread thread_;
  std::vector<std::pair<std::string, http::Reply>> waiting_;  ///< With their paths.
  int periods_unanswered_ = 0;
  /// Nobody has asked in this period, so the next request need not wait for its end.
  bool is_rested_ = true;
  std::uint64_t refusals_ = 0;
};

/// Prometheus's text format, with each alarm as a series of `framelock_alarm`.
std::string to_prometheus(const Status& status);

}  // namespace framelock
