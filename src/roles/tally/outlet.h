#pragma once

#include "show/api_config.h"
#include "wire/bytes.h"

namespace framelock {

struct LastWords {
  Address to;
  std::vector<Buffer> datagrams;

  bool operator==(const LastWords&) const = default;
};
using TallyWill = std::vector<LastWords>;

/// Where TSL datagrams go: to the network, or to a test.
class TallyOutlet {
 public:
  virtual ~TallyOutlet() = default;
  /// Never blocks.
  virtual void send(const Address& to, const std::vector<Buffer>& datagrams) = 0;
  /// These are all the listeners that are left.
  virtual void forget_all_but(const std::vector<TallyConfig>& listeners) = 0;
  /// It replaces any earlier will. Never blocks.
  virtual void send_after_a_crash(const TallyWill& /*will*/) {}
};

}  // namespace framelock
