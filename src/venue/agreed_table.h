// One gateway's copy of a stream's table, and what it must not do until its twin has the same.
#pragma once

#include "venue/frame_table.h"
#include "venue/pairing.h"

namespace framelock {

/// Where a new segment may begin, so as to change nothing that one gateway has sent.
struct TableFloor {
  FrameNumber first = 0;
  std::int64_t from = std::numeric_limits<std::int64_t>::min();
  int streams_heard = 0;
  int streams_gone_back = 0;  ///< Of those.

  void raise_to(const TableFloor& other);
  /// Then no packet is still to come from before the jump, and its timestamps can be used again.
  bool all_have_gone_back() const { return streams_heard > 0 && streams_gone_back == streams_heard; }
};

/// A change takes two steps. One twin asks, and stops using the table where the new segment would begin. The
/// other lays that segment, past all that it has used itself, and the first takes the new edition from its
/// report. So neither ever uses an entry that is later changed.
class AgreedTable {
 public:
  explicit AgreedTable(TickScale scale) : scale_(scale), table_(scale) {}

  const FrameTable& table() const { return table_; }
  ShowTime edition() const { return edition_; }
  const std::optional<TableChange>& change() const { return change_; }
  /// It changes whenever the twin must hear at once.
  std::uint32_t revision() const { return revision_; }
  TableReport report() const { return {edition_, table_.segments(), change_, reach_}; }

  void note_heard(const Sighting& sighting);
  void note_used(const Sighting& sighting, FrameNumber frame);
  /// Whether the stream's timestamps have just gone back.
  bool has_gone_back(ShowTime now) const;
  /// For a packet that has waited or been overtaken: whether the twin may have sent it under another entry.
  bool may_have_aired(const Sighting& sighting) const;
  /// The twin never answered, and may have sent what has waited until now.
  void give_up_waiting(ShowTime now) { given_up_until_ = now; }
  /// Whether this gateway has used that timestamp, or a later one.
  bool has_passed(std::uint32_t timestamp) const { return has_passed(reach_, timestamp); }
  bool has_either_passed(std::uint32_t timestamp) const;
  /// The last frame that either twin has used, or else the last segment's first.
  FrameNumber last_in_use() const;
  /// Whether the change that this gateway has asked for could give the timestamp another frame.
  bool is_in_question(std::uint32_t timestamp, ShowTime now) const;
  TableFloor floor(std::uint32_t lead, ShowTime now) const;

  void ask(const TableChange& change);
  /// Makes a new edition, which answers any change that was asked of the last. Without a segment it refuses.
  void publish(const std::optional<TableSegment>& segment, bool reuses_timestamps, ShowTime now);
  /// Takes the twin's table, if that is the later.
  void hear(const TableReport& twins, ShowTime now);

 private:
  void reuse_timestamps();
  bool has_passed(const TableReach& reach, std::uint32_t timestamp) const;

  TickScale scale_;
  FrameTable table_;
  ShowTime edition_;
  std::optional<TableChange> change_;
  std::uint32_t revision_ = 0;
  TableReach reach_;
  TableReach twins_reach_;
  std::optional<std::uint32_t> last_heard_;
  ShowTime heard_at_;
  std::optional<ShowTime> went_back_at_;
  ShowTime given_up_until_;
};

}  // namespace framelock
