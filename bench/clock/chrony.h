// chrony as the clock's peer: servers and clients on loopback addresses, none of which touches the machine's
// clock.
#pragma once

#include <list>

#include "drill/emulator/plan.h"
#include "io/child.h"

namespace framelock::bench {

class Chrony {
 public:
  explicit Chrony(std::filesystem::path folder) : folder_(std::move(folder)) {}

  /// Serves the machine's own time.
  void start_server(const EmulatedEndpoint& endpoint);
  /// `options` go on each `server` line.
  void start_client(const EmulatedEndpoint& endpoint, const std::vector<EmulatedEndpoint>& servers,
                    const std::string& options);
  /// How far a client would move the machine's clock, which is true. Empty until it has a source.
  static std::optional<double> error_ms(const EmulatedEndpoint& client);

 private:
  void start(const Address& address, const std::string& settings);

  std::filesystem::path folder_;
  std::list<Child> daemons_;
};

}  // namespace framelock::bench
