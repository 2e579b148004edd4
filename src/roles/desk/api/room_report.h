// The `machines` and `lines` of the status: what each uses, against what it has.
#pragma once

#include "node/drain.h"

namespace framelock {

class RoomReport {
 public:
  explicit RoomReport(const Show& show) : show_(show), drains_(show) {}

  /// For each node that answers.
  void hear(const NodeConfig& node, const Status& status);

  /// A JSON object.
  std::string machine(const NodeConfig& node) const;
  /// JSON objects, with commas between: one for each site and path.
  std::string lines() const;

 private:
  struct Rates {
    double in_mbps = 0;
    double out_mbps = 0;
  };

  const Show& show_;
  DrainCheck drains_;
  std::map<Id, std::map<std::string, double>> figures_;  ///< By node and metric.
  std::map<Id, std::map<Path, Rates>> rates_;            ///< By site.
};

}  // namespace framelock
