#pragma once

#include <deque>

#include "as_run/row.h"
#include "show/show.h"

namespace framelock {

/// Gives the schedule's rows their names and sounds. Routers take up a show file at different moments, so the
/// schedule says by which file each row aired, and each router keeps its last few.
class Wording {
 public:
  explicit Wording(Id self) : self_(self) {}

  void on_show(ShowPtr show);
  AsRun word(const Production& production, const NumberedRow& numbered) const;
  /// By output, for the adoption of the newest file.
  std::map<Id, SoundRules> sounds_of(const Production& production, const LogNumbers& log) const;

 private:
  const Show* file_with(std::uint64_t digest) const;
  /// Only a replica's show file has a say in what airs.
  bool is_replica(const Output& output) const { return std::ranges::count(output.replicas, self_) > 0; }

  Id self_;
  std::deque<ShowPtr> shows_;  ///< The newest first.
};

}  // namespace framelock
