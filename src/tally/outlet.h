#pragma once

#include "show/api_config.h"
#include "wire/bytes.h"

namespace framelock {

/// Where TSL datagrams go: to the network, or to a test.
class TallyOutlet {
 public:
  virtual ~TallyOutlet() = default;
  /// Never blocks.
  virtual void send(const Address& to, const std::vector<Buffer>& datagrams) = 0;
  /// These are all the listeners that are left.
  virtual void forget_all_but(const std::vector<TallyConfig>& listeners) = 0;
};

}  // namespace framelock
