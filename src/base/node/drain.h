// When a drained node may be switched off, and the alarms that it then must not cause.
#pragma once

#include "node/status.h"
#include "show/show.h"

namespace framelock {

/// Whether it is drained, has given up its seats and can be spared, so that nobody needs to hear of it.
bool is_excused(const Show& show, const NodeConfig& node);

/// Drops the alarms of an excused node, and those about one.
void quiet_excused(const Show& show, const NodeConfig& self, Status& status);

/// Judges drains by what the nodes say. `show` has the seats as they are, and must outlive it.
class DrainCheck {
 public:
  explicit DrainCheck(const Show& show) : show_(show) {}

  /// For each node that answers.
  void hear(Id node, const Status& status);
  /// Why the drained node must run on. Empty once it may be switched off.
  std::vector<std::string> obstacles(const NodeConfig& node) const;

 private:
  struct Heard {
    double version = 0;
    double outputs_made = 0;
    std::string alarm;  ///< The kind of its first.
  };

  const Show& show_;
  std::map<Id, Heard> heard_;
};

}  // namespace framelock
