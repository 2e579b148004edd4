// A router's control thread also decides ticks, and its peers take 60 ms of silence for a death. So all its
// schedules queue for the work that grows with a ledger: encoding, reading or copying one.
#pragma once

#include <deque>
#include <memory>

#include "time/time.h"
#include "wire/id.h"

namespace framelock::schedule {

class BulkBudget {
 public:
  /// A place in the queue, for as long as it is held.
  using Place = std::shared_ptr<const std::uint64_t>;

  /// Whether it may work on one ledger now. If not, it is left with a place, and must ask again.
  bool admits(MonoTime now, Place& place);
  MonoTime time_to_ask(MonoTime now, const Place& place) const;
  /// For work that can as well be tried again later, and so takes no place.
  bool is_free(MonoTime now) const { return now >= free_at_; }
  /// Work on so many bytes has been done.
  void charge(MonoTime now, std::size_t bytes);

 private:
  MonoTime free_at_ = MonoTime::min();
  std::deque<std::weak_ptr<const std::uint64_t>> queue_;
  std::uint64_t places_given_ = 0;
};

/// For a chore that reads a whole state once in each period. Schedules do theirs at different moments.
MonoTime next_chore(MonoTime now, Duration period, Id schedule);

}  // namespace framelock::schedule
