#pragma once

#include "schedule/callers.h"
#include "schedule/setup.h"

namespace framelock::schedule {

/// A starting life's side of a claim: it asks a running generation for a seat, and says when to take it.
class Applicant {
 public:
  /// Returns the ledger with which to join, once there is one.
  std::optional<Ledger> poll(const MemberSetup& setup, const Standing& mine, Callers& callers);

  const std::optional<SeatRequest>& request() const { return request_; }
  bool wants_ledger(const Caller& caller) const;

  /// The show file would end something of the running schedule, so it stays out.
  bool would_end() const { return would_end_; }
  void give_order() { is_ordered_ |= would_end_; }

 private:
  std::optional<SeatRequest> request_;
  bool awaits_disks_ = false;
  bool would_end_ = false;
  bool is_ordered_ = false;
};

}  // namespace framelock::schedule
