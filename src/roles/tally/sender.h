#pragma once

#include <map>
#include <mutex>

#include "io/udp.h"
#include "node/status.h"
#include "tally/outlet.h"

namespace framelock {

/// Keeps an alarm standing for each listener whose last datagram the kernel refused. Any thread may use it.
class TallySender final : public TallyOutlet {
 public:
  /// `metric` counts its packets.
  explicit TallySender(std::string metric) : metric_(std::move(metric)) {}

  void send(const Address& to, const std::vector<Buffer>& datagrams) override;
  void forget_all_but(const std::vector<TallyConfig>& listeners) override;
  void report(Status& status) const;

 private:
  std::string metric_;
  mutable std::mutex mutex_;
  std::map<bool, UdpSocket> sockets_;  ///< By whether it is IPv6.
  std::map<Address, std::string> refusals_;
  std::map<std::string, std::uint64_t> packets_;  ///< By result.
};

}  // namespace framelock
