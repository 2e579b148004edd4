#pragma once

#include "as_run/volume.h"
#include "node/node.h"
#include "node/records.h"
#include "schedule/ledger.h"

namespace framelock {

/// A desk's note of the volumes that it has seen in use. A production that begins afresh on new machines
/// knows nothing of its earlier routers, if those have left the show file without ever meeting the new ones.
class LogWitness {
 public:
  explicit LogWitness(Node& node) : node_(node) {}

  /// Call it before the node's threads start.
  void keep_in(Records& records);

  /// The last for each production on each set of routers, and any earlier one that its routers do not know.
  const Volumes& seen() const { return seen_; }
  void on_show(MonoTime now);
  void note(MonoTime now, const Volumes& volumes);
  /// The desk has had an answer from that volume, which it may not have seen yet.
  void note_answer(MonoTime now, Id production, const schedule::Generation& generation);
  /// Asks the routers of a production that it has not seen lately.
  void poll(MonoTime now);

 private:
  void save();

  Node& node_;
  Records* records_ = nullptr;
  ShowPtr show_;
  Volumes seen_;
  std::map<std::string, MonoTime> noted_;  ///< By production.
  MonoTime next_asking_ = MonoTime::min();
  std::size_t askings_ = 0;
};

}  // namespace framelock
