// The deterministic state machine that every router of a production feeds with the same committed ticks.
// It reads no clock and no show file, and an empty slot changes nothing, so it need not be told of one.
#pragma once

#include <array>
#include <set>

#include "schedule/command.h"
#include "schedule/log_numbers.h"

namespace framelock {

/// An answer is kept this long after the press, unless there are too many.
inline constexpr Duration kAnswerLife = 30s;
inline constexpr std::size_t kMaxAnswers = 6000;
/// A press may seem this far ahead of its tick, for the sake of clocks that are a little out.
inline constexpr Duration kMaxPressAhead = 1s;
/// The state tells what was on air this far back from its last tick, which is more than any lead.
inline constexpr Duration kHistory = 5s;
/// Of all the outputs of one production together. A booking that waits counts only against the second.
inline constexpr std::size_t kMaxCuts = 6000;
inline constexpr std::size_t kMaxBookings = 1024;
inline constexpr Duration kMaxAhead = 48h;
/// A preview that another sender replaces stays warm this long, since its own sender may be about to take it.
inline constexpr Duration kDisplacedPreviewLife = 1500ms;
inline constexpr std::size_t kMaxPreviewsPerLevel = 8;
inline constexpr Duration kMaxLead = 1s;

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
};

/// What a sender or a connection last did on an output, bookings apart.
struct LastCommand {
  std::uint64_t sequence = 0;
  FrameNumber frame = 0;  ///< Of its last live take, or zero.
  FrameNumber tick = 0;
  ShowTime pressed;  ///< The latest Order::pressed.
};

struct OutputState {
  Cuts cuts;                        ///< Never empty. The first is in force from before the history begins.
  std::vector<Previewed> previews;  ///< Oldest first. On each level, at most one has not been displaced.
  std::string locked_by;            ///< An operator's name, or empty.
  std::map<std::uint64_t, LastCommand> last_commands;  ///< By `hash_of_sender` and by Order::connection.
  FrameNumber warm_from = 0;                           ///< When its initial cameras began to arrive.
  FrameNumber first_frame =
      0;  ///< Earlier ones may have been leased for an output of this name that has gone.
  Level sound_levels = 0;
  std::vector<LevelMark> marks;    ///< Of its sound levels.
  std::uint64_t levels_since = 0;  ///< The last version that made one of those another level.
  /// The frame of the last cut that a new version made. No take lands before it, to be undone by it.
  FrameNumber swept = 0;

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
};

/// Whether a state that was read from a disk or a peer is one that the machine can go on from.
bool is_well_formed(const ScheduleState& state);

/// The answer to the command of which this one is a copy or a retry, or null.
const Remembered* first_answer(const ScheduleState& state, const CommandKey& key, FrameNumber pressed);

/// The answer to some command of that name, or null.
const Remembered* answer_under(const ScheduleState& state, const CommandId& id);

/// Applies one slot of a committed tick, and gives an answer for each of its commands, repeated ones
/// included. One that comes before its turn leaves no trace, and is to be offered again. Ticks must come in
/// order, and each tick's slots in the order of their owners' places.
std::vector<Answer> apply_slot(ScheduleState& state, FrameNumber tick, int owner, const CommandBatch& batch);

/// Begins a generation. Commands that were pressed before it, and are not in the state, become `unknown`.
void apply_cold_start(ScheduleState& state, FrameNumber first_tick);

/// Whether any output has a booking on a frame from `from` on, and before `until`.
bool has_booking_in(const ScheduleState& state, FrameNumber from, FrameNumber until);

/// A command's changes, with what now stands on preview where a take asks for that. A follower is left
/// out if it is locked, or if its leader's picture is not cut.
Changes changes_in(const ScheduleState& state, const Command& command);

/// The sources that stay on air if this command cancels the bookings that it names now.
std::vector<Id> sources_before_bookings(const ScheduleState& state, const Command& command);

/// The first frame from `from` on that this take's outputs all have free, and that keeps its order. It looks
/// no further than `last`, and gives some later frame if there is none.
FrameNumber first_free_frame(const ScheduleState& state, const Command& take, FrameNumber from,
                             FrameNumber last = kForever);

}  // namespace framelock
