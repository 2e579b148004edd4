#pragma once

#include "schedule/machine.h"
#include "schedule/report.h"
#include "schedule/store.h"

namespace framelock::schedule {

struct CommittedTick {
  FrameNumber tick = 0;
  PerMember<Buffer> batches{};  ///< Each an encoded CommandBatch, or nothing for an empty slot.
};

/// The machine's state, and how far through which generation it has come.
struct Ledger {
  Generation generation{};
  FrameNumber first = 0;  ///< The generation's first tick.
  FrameNumber next = 0;   ///< The first uncommitted tick.
  ScheduleState state;
  Origin origin = kNoOrigin;

  /// Empty unless `bytes` is a well-formed ledger.
  static std::optional<Ledger> read(Bytes bytes);
  /// What a disk holds. Empty if it makes no sense, which is damage. A new disk holds the default ledger.
  static std::optional<Ledger> restore(const Stored& stored);

  /// The ticks between `next` and this one were empty. If a batch does not decode, it changes nothing and
  /// returns false: a router that passed over it would differ from one that could read it.
  bool apply(const CommittedTick& committed);
  void begin(const Generation& fresh, FrameNumber first_tick);
};

}  // namespace framelock::schedule
