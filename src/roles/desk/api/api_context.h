#pragma once

#include "desk/api/authorizer.h"
#include "desk/api/desk_handle.h"
#include "io/http_server.h"

namespace framelock {

/// The API server's counters and alarms, which its thread writes and the control thread reports.
class ApiStatus {
 public:
  void count(const char* metric, const char* label, std::string_view value);
  void set(const char* metric, double value);
  /// An empty text ends the alarm.
  void alarm(const char* kind, const std::string& subject, const std::string& text);
  void report(Status& status) const;

 private:
  mutable std::mutex mutex_;
  std::map<std::pair<std::string, Labels>, double> metrics_;
  std::map<std::pair<std::string, std::string>, std::string> alarms_;
};

/// What the parts of the API server share. They all run on its thread.
struct ApiContext {
  ApiContext(Desk& desk, const Platform& clock);

  struct WayIn {
    ArrivedAt arrived;
    std::uint64_t connection = 0;  ///< As in Press.
    bool is_from_loopback = false;
  };
  /// Submits a command, and gives its answer as the API spells it.
  void command(const std::string& token_hash, const Grant& grant, std::string_view type, const Json& body,
               WayIn way_in, std::function<void(Json)> done);
  void count_refusal(std::string_view cause) { status->count("desk_refusals_total", "cause", cause); }
  /// A reload never removes the node that takes it.
  const NodeConfig& self() const { return desk_handle.show()->nodes.at(self_id); }

  Id self_id;
  ServiceThread thread;
  DeskHandle desk_handle;
  Authorizer authorizer;
  std::shared_ptr<ApiStatus> status = std::make_shared<ApiStatus>();
};

}  // namespace framelock
