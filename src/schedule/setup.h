#pragma once

#include <functional>

#include "schedule/machine.h"

namespace framelock::schedule {

/// What a member is told of its process, once.
struct MemberSetup {
  using Judge = std::function<bool(const ScheduleState&)>;

  Id production{};
  Id node{};
  Rate rate;  ///< The show file's. A cold start brings the schedule to it.
  std::function<std::uint64_t()> random;
  /// Asked, from within `poll`, for the batch with which to close this router's slot. It is not asked for a
  /// slot that has no chance. The batch may still lose: then the tick is committed without it.
  std::function<CommandBatch(FrameNumber tick)> batch_for;
  /// Tickets are issued anew only by `Member::found`. Otherwise the wanted routers do it themselves, at a
  /// first start, after an upgrade, or on an order.
  bool has_eras = false;
  /// Whether the show file would lose something of this state, as by making an output end or begin afresh.
  Judge would_lose = [](const ScheduleState& /*state*/) { return false; };
  /// The same, of an output that another member has dropped, so that this one's word would end it.
  Judge would_end = [](const ScheduleState& /*state*/) { return false; };

  /// Never 0, which stands for none.
  std::uint64_t draw() const { return std::max<std::uint64_t>(random(), 1); }
};

}  // namespace framelock::schedule
