// What store format 4 holds: a snapshot, and the commands after it. Where a take landed is not stored: it
// follows from the rules of the day. So those rules are part of the format, and are frozen in this folder
// with its structs. Never edit either. Older formats are brought to these structs first.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <set>
#include <string>
#include <variant>

#include "show/levels.h"
#include "time/rate.h"
#include "wire/bytes.h"

namespace framelock::format4 {

inline constexpr FrameNumber kLastTick = FrameNumber{1} << 40;
inline constexpr Duration kMaxPressAhead = 1s;
inline constexpr std::size_t kMaxLayers = 4;

struct Incarnation {
  std::uint64_t number = 0;
  std::uint64_t tag = 0;
  std::uint64_t freezes = 0;

  bool operator==(const Incarnation&) const = default;
};

using Roster = std::array<Incarnation, 3>;
/// Of every schedule that an older format held.
inline constexpr std::uint32_t kOriginOfOlderFormats = 1;

enum class Custody : std::uint8_t {
  kKept = 0,
  kLost = 1,
  kElsewhere = 2,
  kRemoved = 3,
  kSuccessor = 4,
  kLevelsMoved = 5,
  kPutBack = 6,
};

/// One key's rows in the store. Not every key is a production's.
struct Stored {
  Roster roster{};
  Buffer snapshot;
  std::vector<Buffer> ticks;
  Custody custody = Custody::kKept;
};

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

struct Order {
  std::uint64_t turn = 0;
  std::vector<std::uint64_t> after;
  std::uint64_t connection = 0;
  ShowTime expires = ShowTime::max();
};

struct Command {
  CommandId id;
  std::string operator_name;
  FrameNumber pressed = 0;
  Action action;
  bool distant = false;
  std::optional<FrameNumber> replaces;
  std::optional<std::uint32_t> fingerprint;
  FrameNumber dated = 0;
  Order order;
  bool is_booking() const {
    const auto* take = std::get_if<Take>(&action);
    return take != nullptr && (take->exact || distant);
  }
};

struct CommandKey {
  CommandId id;
  std::uint32_t fingerprint = 0;
  FrameNumber dated = 0;

  bool operator==(const CommandKey&) const = default;
  std::strong_ordering operator<=>(const CommandKey&) const = default;
};

struct Warnings {
  bool no_signal = false;
  bool venue_down = false;
  bool beyond_delay = false;

  bool operator==(const Warnings&) const = default;
};

struct JudgedCommand {
  Command command;
  FrameNumber cold = 0;
  std::vector<Id> carried;
  std::vector<Id> shed;
  Warnings warnings;
  bool unknown_camera = false;
  Held held;
  std::map<Id, FrameNumber> sooner;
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

enum class Result : std::uint8_t { kAck, kRefused, kUnknown };

enum class Reason : std::uint8_t {
  kNone,
  // Of a refusal.
  kUnknownOutput,
  kUnknownCamera,
  kWrongLayers,
  kLocked,
  kTooLate,
  kCameraCold,
  kFrameTaken,
  kOvertaken,
  kTooFarAhead,
  kTooManyCuts,
  kTooManyBookings,
  kNoSuchBooking,
  kIdReused,
  kMalformed,
  // Of an unknown result.
  kForgotten,
  kPressedInFuture,
  kNoAnswer,
  kNoClock,
  kDeskBusy,
  // Of a fallback's refusal.
  kSuperseded,
  // Of a refusal again, since stores hold these by their number.
  kNothingOnPreview,
  kHeldUp,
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

struct LastPress {
  FrameNumber frame = 0;
  std::uint64_t connection = 0;
  FrameNumber otherwise = 0;
  std::uint64_t sender = 0;
  std::uint64_t sequence = 0;
};

struct LastClear {
  LastPress press;
  std::uint64_t sender = 0;
  FrameNumber otherwise = 0;
};

struct LastPresses {
  std::map<Level, LastPress> previews;
  LastPress lock;
  LastPress booking;
  LastPress cancel;
  LastClear clear;
};

struct OutputState {
  Cuts cuts;
  std::vector<Previewed> previews;
  std::string locked_by;
  std::map<std::uint64_t, LastTake> last_takes;
  FrameNumber warm_from = 0;
  std::array<bool, 3> listed{};
  FrameNumber first_frame = 0;
  Level sound_levels = 0;
  LastPresses pressed;
  std::array<bool, 3> dropped{};

  std::size_t levels() const { return cuts.begin()->second.cameras.size(); }
  std::size_t layers() const { return levels() - sound_levels; }
  Sources preview() const;
};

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
  std::map<std::uint64_t, FrameNumber> turns;
  std::set<std::pair<std::uint8_t, Id>> outlived;
  std::map<std::uint64_t, LastPress> cancels;
};

struct Ledger {
  Roster generation{};
  FrameNumber first = 0;
  FrameNumber next = 0;
  ScheduleState state;
  std::uint32_t origin = 0;
};

}  // namespace framelock::format4
