// The schedule numbers the rows of the as-run log, so a log is whole if no number is missing from it.
//
// A cut that has aired never changes, so it is its own row, and its number follows from counting. The state
// counts rows only when their cuts are about to be forgotten, or reshaped by a version or a new generation.
#pragma once

#include <span>

#include "schedule/command.h"

namespace framelock {

struct ScheduleState;

/// No cut is as late as this.
inline constexpr ShowTime kEndOfTime{std::chrono::days(250 * 365)};

constexpr bool is_in_log(ShowTime time) { return time >= ShowTime() && time <= kEndOfTime; }

/// Each generation numbers its rows from 1, in a volume of its own. A tick can air and then be lost with the
/// power, so the next generation cannot know how far the numbers had really come.
enum class VolumeId : std::uint64_t {};
/// Comes before a volume that an order began. The production may have run anywhere until then.
inline constexpr VolumeId kUnknownVolume{1};
using RowNumber = std::uint64_t;

/// The numbers are on disk.
enum class RowCause : std::uint8_t {
  kTake = 0,
  kExactTake = 1,
  kFallback = 2,
  kRestart = 3,   ///< A notice of a new generation.
  kShowFile = 4,  ///< A notice of a change that came from the show file.
  kBlank = 5,     ///< Its output had left the show. It holds its number, and no search finds it.
};

/// The schedule ran on clocks that were ahead, and was wound back.
struct WindBack {
  ShowTime to;        ///< Rows from this time on are dated ahead.
  ShowTime filed_at;  ///< Such a row belongs its number of nanoseconds after this, which is just before `to`.
  /// The clocks were right, but the schedule ran on after an order had started a later era elsewhere.
  bool is_superseded = false;

  bool operator==(const WindBack&) const = default;
};

/// How far one volume has been numbered.
struct VolumeHead {
  VolumeId id{};
  VolumeId previous{};  ///< None if the schedule began from nothing.
  VolumeId root{};      ///< The volume in which it did.
  ShowTime from;        ///< No row is earlier. Bookings that fell due off air come before `started`.
  ShowTime started;
  RowNumber rows = 0;
  ShowTime until;  ///< Any further row is of this time or later.
  ShowTime last_row;
  std::optional<WindBack> wind_back;
  std::uint64_t era = 0;  ///< Its generation's.

  bool operator==(const VolumeHead&) const = default;
};

/// A row as the schedule knows it. Its names, and the sounds that follow, come from a show file.
struct NumberedRow {
  VolumeId volume{};
  RowNumber number = 0;
  FrameNumber frame = 0;
  Rate rate;
  RowCause cause = RowCause::kTake;
  Id output{};
  Sources sources;
  Level sound_levels = 0;
  std::string operator_name;
  CommandId id;             ///< A restart has only a sequence, which is the first frame that was not saved.
  bool is_off_air = false;  ///< A booking that fell due between two generations.
  std::uint64_t file = 0;   ///< The digest of the show file by which its frame is made. Zero if not known.
  Sources under;            ///< As in Switch.

  /// A notice is a moment after its frame's capture, so that it follows a cut on that frame.
  ShowTime time() const;
};

struct DueNotice {
  FrameNumber frame = 0;
  RowCause cause = RowCause::kShowFile;
  FrameNumber unsure_from = 0;
};

struct LoggedOutput {
  std::uint64_t file = 0;      ///< The last that was adopted.
  std::uint64_t sound = 0;     ///< Its SoundRules::digest.
  FrameNumber added_from = 0;  ///< The frame of the file that added the output, which words earlier rows too.
  FrameNumber first_frame = 0;  ///< As in OutputState. It changes if the output begins afresh.
  bool has_row = false;
  std::optional<DueNotice> notice;
};

/// Part of ScheduleState.
struct LogNumbers {
  std::vector<VolumeHead> volumes;  ///< The last few, oldest first. New rows go in the last.
  /// Counted rows, in order, that a router in step may have yet to see. Mostly there are none.
  std::vector<NumberedRow> recent;
  std::map<Id, LoggedOutput> outputs;
  bool follows_another_log = false;
};

/// Counts the rows of all frames before `tick`. Call it before anything changes what they are made from.
void number_rows(ScheduleState& state, FrameNumber tick);
/// Counts and drops the rows that every router in step has seen by that tick, so that their cuts may go.
void forget_seen_rows(ScheduleState& state, FrameNumber tick);
/// Call it after a slot that has changed the outputs, or has told of another log.
void note_outputs(ScheduleState& state, FrameNumber tick, bool follows_another_log);
/// The state has just adopted that.
void note_adoption(ScheduleState& state, const Adopt& adopt);

/// For a new generation, before anything else changes the state that it inherits. The last one had committed
/// the ticks before `saved`. Cuts from there up to `now` have fallen due meanwhile.
void begin_volume(ScheduleState& state, VolumeId id, FrameNumber saved, ShowTime now);
/// The generation's first tick is known. Each output gets a notice there.
void start_volume(ScheduleState& state, FrameNumber first_tick);

/// The rows from where `head` ends up to `tick`, which it then counts too. It is of the last volume, and must
/// be no further back than the state's own.
std::vector<NumberedRow> count_rows(const ScheduleState& state, VolumeHead& head, FrameNumber tick);

bool is_well_formed(const VolumeHead& head);
bool is_well_formed(const LogNumbers& log);

}  // namespace framelock
