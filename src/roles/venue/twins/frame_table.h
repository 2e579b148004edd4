// Which frame holds each of a source's timestamps.
#pragma once

#include "media/table_report.h"

namespace framelock {

/// The show's frames on the 90 kHz clock of video and data (RFC 3551, section 5).
class TickScale {
 public:
  explicit TickScale(Rate rate) : rate_(rate) {}

  static std::int64_t ticks_in(Duration span);
  static std::int64_t ticks_at(ShowTime time) { return ticks_in(time.time_since_epoch()); }
  /// A timestamp less `lead`, as the ticks since the epoch that are nearest to `near`.
  static std::int64_t unwrap(std::uint32_t timestamp, std::uint32_t lead, ShowTime near);

  Rate rate() const { return rate_; }
  double period() const;
  std::int64_t start_of(FrameNumber frame) const;
  FrameNumber frame_of(std::int64_t ticks) const;
  /// From one timestamp or lead to another, the shorter way round.
  double periods_between(std::uint32_t from, std::uint32_t to) const;
  /// Timestamps that are further than this from the present are taken to be of another clock.
  std::int64_t same_clock_ticks() const;
  /// Whether `furthest` is that timestamp, or a later one of the same clock.
  bool has_passed(std::optional<std::uint32_t> furthest, std::uint32_t timestamp) const;

 private:
  Rate rate_;
};

/// Segments are added at its end, each from a timestamp and a frame that no earlier one has been used for. So
/// a timestamp has one frame whenever it is looked up.
class FrameTable {
 public:
  struct Entry {
    FrameNumber frame = 0;
    /// At a segment's start, a frame may hold more than a period. This is the periods that come after the
    /// timestamp's own.
    FrameNumber periods_early = 0;
    /// How far the timestamp is into its period.
    std::int64_t ticks_in = 0;
    TableSegment segment;
  };

  explicit FrameTable(TickScale scale, std::vector<TableSegment> segments = {})
      : scale_(scale), segments_(std::move(segments)) {}

  /// `now` need only be within a second or so of the packet's arrival.
  std::optional<Entry> find(std::uint32_t timestamp, ShowTime now) const;
  /// Whether that segment has the timestamp, or may have for a twin that looks sooner or later. No earlier
  /// segment may then give it a frame.
  bool claims(const TableSegment& segment, std::uint32_t timestamp, ShowTime now) const;
  /// It replaces any segments that would have begun later.
  void lay(const TableSegment& segment, ShowTime now);

  const std::vector<TableSegment>& segments() const { return segments_; }
  /// Null if it is empty.
  const TableSegment* last() const { return segments_.empty() ? nullptr : &segments_.back(); }
  /// Whether any segment could be of the same clock as one with this lead.
  bool knows_clock(std::uint32_t lead) const;

 private:
  TickScale scale_;
  std::vector<TableSegment> segments_;
};

}  // namespace framelock
