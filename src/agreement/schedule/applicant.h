#pragma once

#include "schedule/callers.h"

namespace framelock::schedule {

/// A starting life's side of a claim: it asks a running generation for a seat, and says when to take it.
class Applicant {
 public:
  /// Returns the ledger with which to join, once there is one.
  std::optional<Ledger> poll(const Standing& mine, const Callers& callers);

  const std::optional<SeatRequest>& request() const { return request_; }
  bool wants_ledger(const Caller& caller) const;

 private:
  std::optional<SeatRequest> request_;
  bool awaits_disks_ = false;
};

}  // namespace framelock::schedule
