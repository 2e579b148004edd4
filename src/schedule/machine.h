// The deterministic state machine that every router of a production feeds with the same committed ticks.
// It reads no clock and no show file, and an empty slot changes nothing, so it need not be told of one.
#pragma once

#include <array>
#include <set>

#include "schedule/command.h"
#include "schedule/last_commands.h"
#include "schedule/log_numbers.h"

namespace framelock {

/// A command that is pressed this long after another under the same id is a new one.
inline constexpr Duration kAnswerLife = 30s;
/// An answer is kept this long after the press, unless there are too many. Only then can the machine tell a
/// first try from a retry for as long as any may be obeyed.
inline constexpr Duration kRecordLife = kMaxPatience + 5s;
inline constexpr std::size_t kMaxAnswers = 6000;
/// A press may seem this far ahead of its tick, for the sake of clocks that are a little out.
inline constexpr Duration kMaxPressAhead = 1s;
/// The state tells what was on air this far back from its last tick, which is more than any lead.
inline constexpr Duration kHistory = 5s;
/// Of all the outputs of one production together. A booking that waits counts only against the second.
inline constexpr std::size_t kMaxCuts = 6000;
inline constexpr std::size_t kMaxBookings = 1024;
/// A follower that rejoins gets its leader's bookings, nearest first, until the production has so many.
inline constexpr std::size_t kMaxBookingsWithCopies = 4 * kMaxBookings;
inline constexpr Duration kMaxAhead = 48h;
/// A preview that another sender replaces stays warm this long, since its own sender may be about to take it.
inline constexpr Duration kDisplacedPreviewLife = 1500ms;
/// A preview that is kept beside another sender's lapses after this, unless its sender repeats it.
inline constexpr Duration kSidePreviewLife = 5s;
inline constexpr std::size_t kMaxPreviewsPerLevel = 8;
inline constexpr Duration kMaxLead = 1s;

/// How a follower's cut goes with its leader's on the same frame. See schedule/followers.h.
enum class WithLeader : std::uint8_t {
  kNo,
  kInPart,  ///< A take named the follower itself. The layers that it left follow.
  kWholly,
};

/// How a cut stood before a file changed who follows whom. That file's Review has yet to sweep it.
struct Parting {
  Id left_to{};  ///< As in Switch.
  bool was_copy = false;

  bool operator==(const Parting&) const = default;
};

/// One output's part of an acknowledged take. An output's initial cameras have no sender.
struct Switch {
  Sources cameras;  ///< What every level shows from this cut on, whether or not the take named it.
  CommandId id;
  std::string operator_name;
  bool exact = false;
  bool distant = false;     ///< As in Command.
  std::vector<Level> kept;  ///< The levels that it did not name. They follow the cut before it.
  bool fallback = false;    ///< A router made it, because a source was dead.
  Sources lost;             ///< For each level, or empty for none. See schedule/fallback.h.
  WithLeader with_leader = WithLeader::kNo;
  std::vector<Level> borrowed;  ///< Layers that the take left, and that are cut to the leader's source.
  // Of a booking that its client dated: `client_of`, and Order::pressed.
  std::uint64_t client = 0;
  ShowTime pressed;
  ShowTime meant_for;  ///< After a change of rate, the time of the frame that its answer named.
  Sources under;  ///< For each level, or empty for none: the sound that a fallback holds under its shuffle.
  /// How many other bookings have since been given its `id`, by a sender that started its numbers again.
  std::uint32_t namesakes = 0;
  Id left_to{};  ///< An output that got it as a follower, and has kept it as a booking of its own.
  std::optional<Parting> parting;

  TakeName name_at(FrameNumber frame) const { return {frame, id.sender, id.sequence, namesakes, left_to}; }
  /// As it was at the last Review.
  TakeName reviewed_name_at(FrameNumber frame) const {
    return {frame, id.sender, id.sequence, namesakes, parting ? parting->left_to : left_to};
  }
  bool is_booking() const { return exact || distant; }
  /// `sources`, on only the levels that the take named.
  Sources on_its_levels(Sources sources) const {
    for (const Level level : kept) sources.at(level) = kNotNamed;
    return sources;
  }
};

using Cuts = std::map<FrameNumber, Switch>;

/// The last cut at or before `frame`, or else the first.
inline Cuts::const_iterator cut_in_force(const Cuts& cuts, FrameNumber frame) {
  const auto after = cuts.upper_bound(frame);
  return after == cuts.begin() ? after : std::prev(after);
}

/// A source on preview, on one level.
struct Previewed {
  Level level = 0;
  Id source{};
  CommandId id;
  FrameNumber warm_from = 0;
  FrameNumber until = kForever;  ///< Earlier once it has been displaced.
  std::uint64_t client = 0;      ///< `client_of` its command.
  bool is_beside = false;        ///< It does not stand, but its sender says that it is still lined up.
};

struct OutputState {
  Cuts cuts;                        ///< Never empty. The first is in force from before the history begins.
  std::vector<Previewed> previews;  ///< Oldest first. On each level, at most one has not been displaced.
  std::string locked_by;            ///< An operator's name, or empty.
  /// Where releases up to 6.0.0 stored its part of ScheduleState::last_commands. `Ledger::restore` empties
  /// it.
  std::map<std::uint64_t, LastCommand> old_last_commands;
  FrameNumber warm_from = 0;  ///< When its initial cameras began to arrive.
  FrameNumber first_frame =
      0;  ///< Earlier ones may have been leased for an output of this name that has gone.
  Level sound_levels = 0;
  std::vector<LevelMark> marks;    ///< Of its sound levels.
  std::uint64_t levels_since = 0;  ///< The last version that made one of those another level.
  /// The frame of the last cut that a new version made. No take lands before it, to be undone by it.
  FrameNumber swept = 0;
  /// The output that it follows, or zero. An older release's Adopt did not say, and then a command does.
  std::optional<Id> leader;
  std::uint32_t removals = 0;  ///< As in Adopt.
  /// A new version has counted on the cuts up to this frame to take its sources off, so none can be
  /// cancelled.
  FrameNumber relied_on = 0;

  std::size_t levels() const { return cuts.begin()->second.cameras.size(); }
  std::size_t layers() const { return levels() - sound_levels; }
  /// What stands on preview. Empty if no level has anything.
  Sources preview() const;
};

/// What the state keeps of an answer.
struct Remembered {
  FrameNumber pressed = 0;
  FrameNumber tick = 0;  ///< It may be released once this tick is on two disks.
  Result result = Result::kUnknown;
  Reason reason = Reason::kNone;
  FrameNumber frame = 0;
  Warnings warnings;
  std::uint32_t seal = 0;   ///< See `is_intact` in schedule/checksum.h.
  std::uint32_t words = 0;  ///< As in Command.

  Answer answer(const CommandKey& key) const { return {key, result, reason, frame, warnings}; }
};

/// See schedule/checksum.h.
struct PastHash {
  std::uint64_t hash = 0;
  // Where the next tick's sweep goes on.
  CommandKey next_answer;
  std::uint64_t next_turn = 0;
  Id next_output{};
  std::uint64_t next_row = 0;
  std::uint64_t next_origin = 0;
};

/// A production's whole schedule. The default value is that of a production that has never run.
struct ScheduleState {
  FrameNumber changed = 0;     ///< The last tick that had something in it, or the one before its generation.
  std::uint64_t commands = 0;  ///< How many it has ever answered.
  FrameNumber remembers = 0;  ///< It has the answer to every command that was pressed at or after this frame.
  Duration lead{};            ///< Zero until a router has set it.
  std::map<Id, OutputState> outputs;
  std::map<CommandKey, Remembered> answers;
  Rate rate;  ///< As last adopted. It turns the limits into numbers of frames.
  Leases leases;
  std::map<std::uint64_t, FrameNumber> turns;  ///< Those that have been decided, with their presses.
  PastHash past;
  schedule::Seats seats;
  Adoption adoption;
  catalogue::State catalogue;
  LogNumbers log;
  LastCommands last_commands;
};

/// Whether a state that was read from a disk or a peer is one that the machine can go on from.
bool is_well_formed(const ScheduleState& state);

/// The answer to the command of which this one is a copy or a retry, or null.
const Remembered* first_answer(const ScheduleState& state, const CommandKey& key, const Command& command);

/// Whether a command of that name was pressed too lately for one that is pressed then to have it too.
bool is_in_use(const ScheduleState& state, const CommandId& id, FrameNumber pressed);

/// Applies one slot of a committed tick, and gives an answer for each of its commands, repeated ones
/// included. One that comes before its turn leaves no trace, and is to be offered again. Ticks must come in
/// order, and each tick's slots in the order of their owners' places.
std::vector<Answer> apply_slot(ScheduleState& state, FrameNumber tick, int owner, const CommandBatch& batch);

/// Whether a preview has lapsed that operators still see. Any slot that is not empty would remove it.
bool needs_tidying(const ScheduleState& state, FrameNumber tick);

/// Begins a generation. Commands that were pressed before it, and are not in the state, become `unknown`.
void apply_cold_start(ScheduleState& state, FrameNumber first_tick);

/// Whether any output has a booking on a frame from `from` on, and before `until`.
bool has_booking_in(const ScheduleState& state, FrameNumber from, FrameNumber until);

/// Those that have yet to air. Each output of a salvo counts.
std::size_t count_bookings(const ScheduleState& state);

/// What a command changes if it is decided now: with what stands on preview where a take asks for that, and
/// with only the followers that go along. Whatever asks where a take may land must read this.
Changes changes_in(const ScheduleState& state, const Command& command);

/// The sources that stay on air if this command cancels the bookings that it names now.
std::vector<Id> sources_before_bookings(const ScheduleState& state, const Command& command);

/// The first frame from `from` on that this take's outputs all have free, and that keeps its order. It looks
/// no further than `last`, and gives some later frame if there is none.
FrameNumber first_free_frame(const ScheduleState& state, const Command& take, FrameNumber from,
                             FrameNumber last = kForever);

}  // namespace framelock
