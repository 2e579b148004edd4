// What a generation begins with, given the founders' disks.
#pragma once

#include "schedule/founders.h"

namespace framelock::schedule {

/// Why a cold start could drop what was acknowledged, or bring back what has ended. It then needs an order.
enum class Doubt : std::uint8_t {
  kNone,
  kDisksLost,     ///< Two disks are empty, damaged, rolled back or from other shows.
  kLaterShow,     ///< Two are from one show, and the third from another that ran after it.
  kMoved,         ///< The production has been given to other routers or stores.
  kRenamed,       ///< It may be one with cuts, bookings or locks, under a new name.
  kRemoved,       ///< It had left the show, with locks or bookings to come, or for a new name.
  kFileLoses,     ///< The show file would end an output that has work on it, or spoil a booking.
  kRejoinLoses,   ///< The same, if this router rejoined two that are on air.
  kLevelsMoved,   ///< A breakaway would be heard on another sound level.
  kAhead,         ///< The schedule has run on a later time than this, and would be wound back.
  kThirdMissing,  ///< There are only two routers, and their disks do not vouch for each other.
};

struct Opening {
  Ledger ledger;
  Doubt doubt = Doubt::kNone;
};

/// A schedule that is further ahead of the air than this was committed by clocks that were wrong.
inline constexpr Duration kFurthestAhead = kMaxLead + 3s;

/// The ledger has begun generation `fresh`, at `rate`, on tick `first` unless it was a little past that.
/// Its seats are left to the caller. `lacks_third` says that there are two offers, which may not start alone.
Opening open_generation(std::span<const Offer> offers, bool lacks_third, const Generation& fresh, Rate rate,
                        FrameNumber first);
/// The same for an era's first generation, which has been ordered and so has no doubts.
Ledger open_era(std::span<const Offer> offers, bool is_fresh, const Generation& fresh, Rate rate,
                FrameNumber first);

/// Whether a sound level of that output is broken away in any of its cuts, or on preview.
bool has_breakaway(const OutputState& output);

/// Whether it has a lock, or a booking for that time or later. A cut has aired, but these were asked to
/// stand.
bool has_bookings_or_locks(const ScheduleState& state, ShowTime time);

}  // namespace framelock::schedule
