#pragma once

#include <functional>

#include "schedule/ledger.h"

namespace framelock::schedule {

struct LedgerCarrier;

/// What a member is told of its process, once.
struct MemberSetup {
  Id production{};
  Id node{};
  Rate rate;  ///< The show file's. A cold start brings the schedule to it.
  std::function<std::uint64_t()> random;
  /// Asked, from within `poll`, for the batch with which to close this router's slot. It is not asked for a
  /// slot that has no chance. The batch may still lose: then the tick is committed without it.
  std::function<CommandBatch(FrameNumber tick)> batch_for;
  /// Chooses among ledgers that an older release stored, which have no show id to say that they belong
  /// together.
  std::function<const Ledger&(std::span<const Ledger* const>)> choose_migrated;
  /// Whether that choice must wait for an order.
  std::function<bool(std::span<const Ledger* const>)> may_be_mixed;
  bool is_disk_as_left = false;      ///< As Store::is_as_left.
  LedgerCarrier* carrier = nullptr;  ///< It must outlive the member.

  /// Never 0, which stands for none.
  std::uint64_t draw() const { return std::max<std::uint64_t>(random(), 1); }
};

}  // namespace framelock::schedule
