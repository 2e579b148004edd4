// The one message between a production's routers. It states where its sender stands, not what has changed,
// so any one that arrives makes up for all that were lost. Only long batches are not repeated in every one.
#pragma once

#include <optional>
#include <vector>

#include "schedule/slot_log.h"
#include "wire/id.h"

namespace framelock::schedule {

inline constexpr FrameNumber kNoTick = -1;
/// Past the year 2115 at the highest rate, and small enough that sums of ticks cannot overflow.
inline constexpr FrameNumber kLastTick = FrameNumber{1} << 40;

struct Standing {
  Roster roster{};
  /// The roster is on the sender's disk. In a generation, it is enough that the disk names the same locks.
  bool firm = false;
  bool starting = true;

  // Of the sender's ledger: the one that it offers, if it is starting.
  Origin origin = kNoOrigin;
  Generation generation{};
  FrameNumber next = 0;

  // Only while starting.
  Custody custody = Custody::kKept;
  bool wants_ledger = false;
  std::optional<FrameNumber> first;  ///< The first tick that it offers. It is fixed for the roster.

  // Only in a generation.
  FrameNumber floor = kNoTick;  ///< It votes only above this.
  FrameNumber high = kNoTick;   ///< The highest ceiling that it has granted, been granted or inherited.
  FrameNumber saved = kNoTick;  ///< Every tick of this generation before this one is on its disk.
  std::optional<FrameNumber> closing;  ///< The last tick to have closed by its clock, if it is fit to vote.
};

/// The sender's stance on neighbouring slots of one owner.
struct StanceRun {
  FrameNumber ticks = 1;
  Stance stance;
  Buffer batch;  ///< If the stance names it, now and then, until the recipient shows that it has it.
};

/// The body of Topic::kSchedule.
struct Report {
  Id production{};
  std::uint8_t from = 0;  ///< Places, so that routers whose show files order them differently do not talk.
  std::uint8_t to = 0;
  Rate rate;  ///< Nor do routers that count frames differently.
  Standing standing;
  FrameNumber ceiling = kNoTick;     ///< The recipient may vote up to here.
  std::uint32_t third_delay_us = 0;  ///< The sender's measure of the hop that the recipient cannot see.
  bool third_up = false;
  std::uint32_t checksum = 0;  ///< Of the sender's state before `standing.next`, if it is in a generation.
  Buffer ledger;               ///< Encoded, for a recipient that is starting or far behind.
  FrameNumber first_slot = 0;  ///< Where each log's runs begin.
  PerMember<std::vector<StanceRun>> logs{};

  /// Whether every number is in range.
  bool is_valid() const;
};

}  // namespace framelock::schedule
