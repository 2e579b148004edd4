#pragma once

#include "catalogue/messages.h"
#include "router/member_wiring.h"
#include "router/production/answer_lease.h"
#include "router/usher.h"

namespace framelock {

/// While a production's schedule does not run, keeps the catalogue told, in case a new era is due. It also
/// says which era the voters are asked about.
class EraAsker {
 public:
  EraAsker(Node& node, Records& records, schedule::Member& member, const Usher& usher, AnswerLease& lease,
           Id production, MonoTime now);

  void hear(MonoTime now, Id router, const EraReply& reply);
  /// An engineer's order. It does nothing unless one is needed.
  void order(MonoTime now, Id survivor);
  MonoTime poll(MonoTime now);

  /// The member cannot start, and the catalogue is not about to start it.
  bool needs_order(MonoTime now) const;
  bool hears_catalogue(MonoTime now) const;
  /// A later era has begun, or the voters have promised one that it may.
  bool is_superseded(MonoTime now) const;

 private:
  void note_era(MonoTime now);
  bool is_ordered(MonoTime now) const;
  void aim_lease(MonoTime now);

  Node& node_;
  Records& records_;
  schedule::Member& member_;
  const Usher& usher_;
  AnswerLease& lease_;
  Id id_;
  MonoTime ask_at_;
  MonoTime heard_at_ = MonoTime::min();
  MonoTime doubted_since_;  ///< Or since an era was last called for.
  std::uint64_t era_ = 0;   ///< The latest that the member had heard of when last looked at.
  MonoTime era_since_ = MonoTime::min();
  MonoTime ordered_until_ = MonoTime::min();
  std::uint64_t ordered_in_ = 0;  ///< The order is spent once there is a later era.
  Id survivor_{};                 ///< As in StartOrder.
  /// The latest era that others knew of, when enough voters had first answered for the order to be won.
  std::optional<std::uint64_t> to_outrank_;
  MonoTime outranked_at_;  ///< When that was found.
  std::uint64_t bid_ = 0;  ///< The era that the catalogue is ready to record by the order.
  bool insists_ = false;   ///< The order stands though the schedule runs, since that may answer no more.
};

}  // namespace framelock
