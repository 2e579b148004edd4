// What store formats 2 and 3 hold: a snapshot, and the commands after it. Where a take landed is not stored:
// it follows from the rules of the day. So those rules are part of the format, and are frozen in this folder
// with its structs. Never edit either.
#pragma once

#include <variant>

#include "migration/format4/layout.h"

namespace framelock::format3 {

using format4::Reason;
using format4::Result;

using Holders = std::map<Id, std::uint64_t>;

struct Held {
  FrameNumber tick = 0;
  Holders by;
};

struct Leases {
  Holders holders;
  std::optional<FrameNumber> unlisted_at;
};

struct CommandId {
  std::string sender;
  std::uint64_t sequence = 0;

  bool operator==(const CommandId&) const = default;
  std::strong_ordering operator<=>(const CommandId&) const = default;
};

struct Take {
  Changes changes;
  FrameNumber not_before = 0;
  FrameNumber not_after = kForever;
  bool exact = false;
};

struct Preview {
  Changes changes;
};

struct Cancel {
  CommandId booking;
};

struct Lock {
  Id output{};
  bool locked = true;
  bool force = false;
};

struct CancelAt {
  FrameNumber frame = 0;
  std::optional<Id> output;
};

using Action = std::variant<Take, Preview, Cancel, Lock, CancelAt>;

struct Command {
  CommandId id;
  std::string operator_name;
  FrameNumber pressed = 0;
  Action action;
  bool distant = false;
  std::optional<FrameNumber> replaces;
  bool is_booking() const {
    const auto* take = std::get_if<Take>(&action);
    return take != nullptr && (take->exact || distant);
  }
};

struct CommandKey {
  CommandId id;
  std::uint32_t fingerprint = 0;

  bool operator==(const CommandKey&) const = default;
  std::strong_ordering operator<=>(const CommandKey&) const = default;
};

struct Warnings {
  bool no_signal = false;
  bool venue_down = false;
  bool beyond_delay = false;
};

struct JudgedCommand {
  Command command;
  FrameNumber cold = 0;
  std::vector<Id> carried;
  std::vector<Id> shed;
  Warnings warnings;
  bool unknown_camera = false;
  Held held;
};

struct Declaration {
  Changes outputs;
  FrameNumber cold = 0;
  Rate rate;
};

struct CommandBatch {
  std::optional<Declaration> declaration;
  std::optional<Duration> lead;
  std::vector<JudgedCommand> commands;
  Holders holders;

  bool empty() const { return !declaration && !lead && commands.empty() && holders.empty(); }
};

struct Switch {
  Sources cameras;
  CommandId id;
  std::string operator_name;
  bool exact = false;
  bool distant = false;
  std::vector<Level> kept;
  bool fallback = false;
  Sources lost;

  bool is_booking() const { return exact || distant; }
  Sources on_its_levels(Sources sources) const {
    for (const Level level : kept) sources.at(level) = kNotNamed;
    return sources;
  }
};

using Cuts = std::map<FrameNumber, Switch>;

struct Previewed {
  Level level = 0;
  Id source{};
  CommandId id;
  FrameNumber warm_from = 0;
  FrameNumber until = kForever;
};

struct LastTake {
  std::uint64_t sequence = 0;
  FrameNumber frame = 0;
};

struct OutputState {
  Cuts cuts;
  std::vector<Previewed> previews;
  std::string locked_by;
  std::map<std::string, LastTake> last_takes;
  FrameNumber warm_from = 0;
  std::array<bool, 3> listed{};
  FrameNumber first_frame = 0;
  Level sound_levels = 0;

  std::size_t levels() const { return cuts.begin()->second.cameras.size(); }
  std::size_t layers() const { return levels() - sound_levels; }
  Sources preview() const;
};

/// Result and Reason have kept their numbers.
struct Remembered {
  FrameNumber pressed = 0;
  FrameNumber tick = 0;
  Result result = Result::kUnknown;
  Reason reason = Reason::kNone;
  FrameNumber frame = 0;
  Warnings warnings;
};

struct ScheduleState {
  FrameNumber changed = 0;
  std::uint64_t commands = 0;
  FrameNumber remembers = 0;
  Duration lead{};
  std::map<Id, OutputState> outputs;
  std::map<CommandKey, Remembered> answers;
  Rate rate;
  Leases leases;
};

struct Ledger {
  format4::Roster generation{};
  FrameNumber first = 0;
  FrameNumber next = 0;
  ScheduleState state;
};

inline Cuts::const_iterator cut_in_force(const Cuts& cuts, FrameNumber frame) {
  const auto after = cuts.upper_bound(frame);
  return after == cuts.begin() ? after : std::prev(after);
}

Changes changes_in(const ScheduleState& state, const Command& command);
const Changes& changes_of(const Command& command);
FrameNumber first_unleased_frame(const Leases& leases, Rate rate, FrameNumber tick, const Held& held = {});
Remembered carry_out(ScheduleState& state, FrameNumber tick, const JudgedCommand& judged);
bool is_well_formed(const ScheduleState& state);
void apply_slot(ScheduleState& state, FrameNumber tick, int owner, const CommandBatch& batch);

}  // namespace framelock::format3
