// One gateway's copy of a stream's table, and what it must not do until its twin has the same.
#pragma once

#include "venue/twins/carried_stamps.h"
#include "venue/twins/frame_table.h"
#include "venue/twins/pairing.h"

namespace framelock {

/// Where a new segment may begin, so as to change nothing that one gateway has sent.
struct TableFloor {
  FrameNumber first = 0;
  std::int64_t from = std::numeric_limits<std::int64_t>::min();

  void raise_to(const TableFloor& other);
};

/// A change takes two steps. One twin asks, and stops using the table where the new segment would begin. The
/// other lays that segment, past all that it has used itself, and the first takes the new edition from its
/// report. So neither ever uses an entry that is later changed.
class AgreedTable {
 public:
  explicit AgreedTable(TickScale scale) : scale_(scale), table_(scale) {}

  const FrameTable& table() const { return table_; }
  FrameNumber last_used() const { return reach_.frame; }
  const TableReach& twins_reach() const { return twins_reach_; }
  ShowTime edition() const { return edition_; }
  const std::optional<TableChange>& change() const { return change_; }
  /// It changes whenever the twin must hear at once.
  std::uint32_t revision() const { return revision_; }
  TableReport report() const {
    return {.edition = edition_,
            .segments = table_.segments(),
            .change = change_,
            .reach = reach_,
            .reuses_timestamps = reuses_timestamps_};
  }

  /// `tie` is as in TableFit.
  void note_heard(const Sighting& sighting, std::uint32_t tie);
  void note_used(const Sighting& sighting, FrameNumber frame);
  bool is_heard(ShowTime now) const;
  ShowTime steady_since() const { return carried_.steady_since(); }
  /// The sequence number at which the stream's timestamps have just gone back, if they have.
  std::optional<std::uint16_t> went_back_at(ShowTime now) const;
  /// Whether a packet that the source sent before this one may have that frame, or a later one. The twin may
  /// have sent it, whatever this gateway did with it.
  bool may_be_taken(const Sighting& sighting, const FrameTable::Entry& entry) const;
  /// For a packet that has waited or been overtaken: whether the twin may have sent it under another entry.
  bool may_have_aired(const Sighting& sighting) const;
  /// The twin never answered, and may have sent what has waited until now.
  void give_up_waiting(ShowTime now) { given_up_until_ = now; }
  /// Whether either twin has used that timestamp, or a later one.
  bool has_either_passed(std::uint32_t timestamp) const;
  /// The last frame that either twin has used, or else the last segment's first.
  FrameNumber last_in_use() const;
  /// Whether the change that this gateway has asked for could give the timestamp another frame.
  bool is_in_question(std::uint32_t timestamp, ShowTime now) const;
  TableFloor floor(std::uint32_t lead) const;

  void ask(const TableChange& change);
  /// Makes a new edition, which answers any change that was asked of the last. Without a segment it refuses.
  void publish(const std::optional<TableSegment>& segment, bool reuses_timestamps, ShowTime now);
  /// Takes the twin's table, if that is the later.
  void hear(const TableReport& twins);

 private:
  struct JumpBack {
    ShowTime at;
    std::uint16_t sequence = 0;
  };

  void reuse_timestamps(std::optional<std::uint16_t> sequence);

  TickScale scale_;
  FrameTable table_;
  ShowTime edition_;
  std::optional<TableChange> change_;
  std::uint32_t revision_ = 0;
  TableReach reach_;
  TableReach earlier_reach_;  ///< On the clock that the stream has left.
  TableReach twins_reach_;
  std::optional<std::uint32_t> last_heard_;
  ShowTime heard_at_;
  CarriedStamps carried_{scale_};
  bool reuses_timestamps_ = false;
  std::optional<JumpBack> jump_back_;
  ShowTime given_up_until_;
};

}  // namespace framelock
