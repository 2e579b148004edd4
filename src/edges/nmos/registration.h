// Keeps a registry up to date with a node's resources (IS-04's Registration API). It has no socket or clock.
#pragma once

#include "io/http.h"
#include "nmos/resources.h"

namespace framelock::nmos {

class Registration {
 public:
  static constexpr Duration kHeartbeatInterval = 5s;
  /// It doubles with each failure in a row, up to the longest.
  static constexpr Duration kRetryInterval = 1s;
  static constexpr Duration kLongestRetryInterval = 8s;

  /// Makes one request. Throws a std::runtime_error if there is no answer.
  using Ask = std::function<http::Response(const http::Request&)>;

  /// Makes the next request, and returns whether there was one to make.
  bool step(const Resources& resources, MonoTime now, const Ask& ask);
  /// Takes everything out of the registry, children first. Once `is_late`, it asks only for the node, which
  /// takes the rest with it. Throws as `ask` does.
  void withdraw(const Ask& ask, const std::function<bool()>& is_late);
  /// A person may have mended the cause, so what was refused is offered again.
  void forget_refusals();
  /// Why the registry lacks something. Empty if all is well.
  std::string trouble() const;

 private:
  struct Entry {
    std::string type;
    std::string id;
    ShowTime version;
    std::string refusal;  ///< If the registry would not have this version.
  };

  bool make_request(const Resources& resources, MonoTime now, const Ask& ask);
  void add(const Resource& resource, const Ask& ask);

  std::vector<Entry> entries_;  ///< What the registry has been given, in that order. The first is the node.
  MonoTime heartbeat_due_;
  MonoTime retry_due_;
  Duration retry_interval_ = kRetryInterval;
  std::optional<Entry> refused_node_;  ///< Nothing else can be registered without it.
  std::string failure_;
  bool has_cleared_ = false;
};

}  // namespace framelock::nmos
