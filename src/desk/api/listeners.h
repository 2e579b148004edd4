#pragma once

#include "desk/api/api_context.h"

namespace framelock {

/// Sends each socket the meters and the sound that it has asked for.
class Listeners {
 public:
  using SocketPtr = std::shared_ptr<http::Socket>;

  Listeners(ApiContext& context, Desk& desk);

  // Each replaces what the socket asked for before.

  void meter(const SocketPtr& socket, const std::vector<Id>& outputs);
  /// Throws an ApiError past the limit.
  void listen(const SocketPtr& socket, std::optional<Tap> tap);
  void forget(const SocketPtr& socket);
  /// Forgets what the socket has asked for of outputs that `grant` does not see.
  void keep_seen(const SocketPtr& socket, const Grant& grant);
  /// A reload may have changed the levels of the metered outputs.
  void ask_receivers();

 private:
  void send_meters(const SoundReport& report);
  void send_sound(const Tapped& tapped);

  ApiContext& context_;
  Desk& desk_;
  std::map<SocketPtr, std::set<Id>> metered_;  ///< Outputs.
  std::map<SocketPtr, Tap> taps_;
};

}  // namespace framelock
