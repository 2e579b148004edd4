// How a gateway turns one source's timestamps into frames, in a form that its twin can share
// (docs/twin-gateways.md).
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "time/rate.h"
#include "wire/id.h"

namespace framelock {

/// A run of frames that each take one period of a source's timestamps.
struct TableSegment {
  /// The timestamp at which a frame begins, less that frame's own instant in ticks.
  std::uint32_t lead = 0;
  FrameNumber first = 0;
  /// It holds what is stamped from here on, in ticks since the epoch once `lead` is taken off.
  std::int64_t from = 0;
  /// The timestamps are of no use, so one gateway numbers frames as they come, and sends them alone.
  bool is_by_arrival = false;
  bool is_firsts = false;  ///< Which gateway that is.

  bool operator==(const TableSegment&) const = default;
};

/// A segment that one twin asks for. It has stopped using the old table where this would begin.
struct TableChange {
  ShowTime edition;  ///< Of the table that it changes.
  Id asker{};        ///< The flow whose packet showed the need. Changes with one asker are made together.
  TableSegment segment;
  ShowTime asked;
  /// The frame of the packet that waits for the change. Empty if the change is ahead of any packet.
  std::optional<FrameNumber> waiting_frame;
  ShowTime in_time_until;  ///< After this, that frame can no longer air.
  /// The timestamps of all those streams have gone back, and the segment may use them again.
  bool reuses_timestamps = false;
  std::optional<std::uint16_t> went_back_at;  ///< The sequence number at which this one's did.

  bool operator==(const TableChange&) const = default;
};

/// The furthest that a gateway has used a table.
struct TableReach {
  FrameNumber frame = 0;  ///< Zero if it has not.
  std::optional<std::uint32_t> timestamp;
  std::uint16_t sequence = 0;  ///< Of that timestamp's first packet.

  bool operator==(const TableReach&) const = default;
};

struct TableReport {
  ShowTime edition;  ///< When it was last changed. The later one stands.
  std::vector<TableSegment> segments;
  std::optional<TableChange> change;
  TableReach reach;
  Id follows{};  ///< The picture on whose clock it has been found to be, if any.
  /// It takes its twin for gone, and may change tables unasked. So that twin must use none.
  bool decides_alone = false;
  bool reuses_timestamps = false;  ///< This edition has granted that, as in TableChange.
  /// At a takeover it allows for news that took this long to reach the twin.
  Duration news_delay{};

  bool operator==(const TableReport&) const = default;
};

}  // namespace framelock
