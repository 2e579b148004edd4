// What operators ask of a production's schedule, and what it answers.
#pragma once

#include <algorithm>
#include <compare>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "catalogue/state.h"
#include "schedule/adoption.h"
#include "schedule/leases.h"
#include "schedule/seats.h"
#include "show/levels.h"
#include "time/rate.h"

namespace framelock {

inline constexpr std::size_t kMaxSenderBytes = 200;  ///< Of a sender's name, and of an operator's.

/// How long after its press a command may still be decided, unless its client asks for longer.
inline constexpr Duration kUsualPatience = 1s;
inline constexpr Duration kMaxPatience = 60s;
/// The patience of a command that is known to have expired, whatever any clock says.
inline constexpr Duration kNoPatience = -24h;

constexpr bool is_frame(FrameNumber number) { return number >= 0 && number <= kForever; }

/// Fixed before the first try, so that every copy and retry gets the one first answer.
struct CommandId {
  std::string sender;
  std::uint64_t sequence = 0;

  bool operator==(const CommandId&) const = default;
  std::strong_ordering operator<=>(const CommandId&) const = default;
};

/// Cuts all its outputs on one frame, or none. An empty list stands for what is on that output's preview when
/// the take is decided.
struct Take {
  Changes changes;
  FrameNumber not_before = 0;
  FrameNumber not_after = kForever;
  bool exact = false;  ///< It names its frame.
};

/// Keeps cameras warm. An empty list clears an output's preview.
struct Preview {
  Changes changes;
};

struct Cancel {
  CommandId booking;
};

/// Keeps other operators off an output.
struct Lock {
  Id output{};
  bool locked = true;
  bool force = false;  ///< Even if another operator holds the lock.
};

/// Cancels whichever bookings have that frame.
struct CancelAt {
  FrameNumber frame = 0;
  std::optional<Id> output;  ///< Without it, on any.
};

/// Stores hold these by their place, so a new one goes last.
using Action = std::variant<Take, Preview, Cancel, Lock, CancelAt>;

/// A command's place among the others that its desk has in hand.
struct Order {
  std::uint64_t turn = 0;              ///< Names this try of it. A router's own command has none.
  std::vector<std::uint64_t> after;    ///< The turns that must be decided first.
  std::uint64_t connection = 0;        ///< A live take lands after the last from there. Zero for none.
  ShowTime expires = ShowTime::max();  ///< No router offers it from then on.
  /// The client's date. A desk's number tells only when that desk read the command.
  std::optional<ShowTime> pressed;
  bool is_numbered_by_client = false;  ///< Between two such commands, only the numbers count.
  /// Where a desk has added its name to the sender's: `hash_of_sender` of the name without it.
  std::uint64_t client = 0;
};

struct Command {
  CommandId id;
  std::string operator_name;  ///< As the desk authenticated it.
  FrameNumber pressed = 0;    ///< The frame that was next to leave the routers at the press.
  Action action;
  bool distant = false;  ///< A take whose `not_before` is well after the press, as the desk judged.
  /// Only in a fallback, which is a router's take of one output: the frame of the cut whose source is dead.
  std::optional<FrameNumber> replaces;
  std::optional<std::uint32_t>
      fingerprint;        ///< Of what the client asked, before the desk filled anything in.
  FrameNumber dated = 0;  ///< The frame that was being captured at the press, if the client says, or zero.
  Order order;
  /// What is left of its patience when the frame `pressed` is due, plus the production's slack.
  Duration patience = kUsualPatience;
  /// Its date may have been another frame at an earlier rate, so another command under its number may be its
  /// own first try.
  bool may_be_misread = false;
  std::uint64_t version = 0;  ///< Of the show by which its sender has named sources and sound levels.
  /// By each output that follows one of a take's. The desk adds those to the take's changes. An unlock has
  /// the leader of its own output.
  std::map<Id, Id> leaders;
  std::set<Id> named_followers;  ///< Those that the client's own changes had.
  bool only_own = false;         ///< A preview that neither clears nor replaces another sender's.
  bool is_misfit = false;  ///< Its desk's show cannot do it. It asks only for the answer to an earlier try.
  /// A hash of the client's own text, or zero. It is the same in each try, whatever a desk took its names
  /// for.
  std::uint32_t words = 0;
  /// The Turnover::count of the file that read its names. Empty if it has none, or they are known to have
  /// meant the same at the press.
  std::optional<std::uint64_t> turnover;

  /// Whether the take has that output only because it follows another.
  bool adds_follower(Id output) const {
    return leaders.contains(output) && !named_followers.contains(output);
  }

  /// A booking stands apart from its sender's order, and can be cancelled.
  bool is_booking() const {
    const auto* take = std::get_if<Take>(&action);
    return take != nullptr && (take->exact || distant);
  }
};

/// Tells a retry from a different command under the same id.
struct CommandKey {
  CommandId id;
  std::uint32_t fingerprint = 0;
  FrameNumber dated = 0;  ///< As in Command.

  bool operator==(const CommandKey&) const = default;
  std::strong_ordering operator<=>(const CommandKey&) const = default;
};

/// It leaves out the range of a take that is not exact. `details` is a hash of whatever else is to count.
std::uint32_t fingerprint_of(const std::string& operator_name, Action action, std::uint32_t details = 0);
CommandKey key_of(const Command& command);
std::uint64_t hash_of_sender(std::string_view sender);
/// The same for all of one client's commands, through any desk.
std::uint64_t client_of(const Command& command);
/// Within the limits on names, lists and frame numbers. No other command gets as far as a slot.
bool is_well_formed(const Command& command);
/// Whether the slots of `tick` close after the command's patience has run out. It is then refused.
bool has_expired(const Command& command, FrameNumber tick, Rate rate, Duration lead);
/// Empty unless it is a take or a preview.
const Changes& changes_of(const Command& command);
/// Those that it names. A cancel names none.
std::vector<Id> outputs_of(const Command& command);
/// The outputs and sources that its client named.
std::vector<Id> things_named_by(const Command& command);
bool takes_preview(const Command& command);
bool is_cancel(const Command& command);
/// What it costs to carry and to judge, in units of one output.
std::size_t weight_of(const Command& command);

/// Why a camera that is taken may show only repeats. The command is obeyed all the same.
struct Warnings {
  bool no_signal = false;
  bool venue_down = false;
  bool beyond_delay = false;  ///< Its latency leaves too little of the delay for the way to the routers.

  bool operator==(const Warnings&) const = default;
};

/// A command, with all that the slot's owner knew of its cameras. The machine knows nothing else of them.
struct JudgedCommand {
  Command command;
  FrameNumber cold = 0;  ///< From this frame on they all arrive, whether or not they were asked for before.
  std::vector<Id> carried;  ///< Those that are always warm.
  std::vector<Id> shed;     ///< Those that their venue sends only while they are on air.
  Warnings warnings;
  bool unknown_camera = false;
  Held held;  ///< Only of a take.
  /// Where `cold` is for any camera of the production: the frames of those that it is expected to need.
  std::map<Id, FrameNumber> sooner;
  bool is_leaving = false;  ///< It would use what a proposed show file takes away.
};

/// What an owner puts in its slot.
struct CommandBatch {
  std::optional<Adopt> adopt;
  std::optional<Duration> lead;
  std::vector<JudgedCommand> commands;
  Holders holders;  ///< Changes to the list of lease holders.
  std::optional<Review> review;
  std::uint64_t version = 0;  ///< Of the show that judged the commands.
  std::vector<catalogue::Entry> catalogue;
  schedule::SeatChanges seats;
  bool follows_another_log = false;  ///< The production has rows from before its schedule began from nothing.
  bool is_for_tidying = false;       ///< It counts though it has nothing else. See `needs_tidying`.
  std::optional<std::map<Id, Id>> leaders;  ///< As in Adopt, for a state whose last one did not give them.
  bool copies_near_bookings = false;        ///< See `lacks_near_bookings` in schedule/followers.h.

  bool empty() const {
    return !adopt && !review && !lead && commands.empty() && holders.empty() && seats.empty() &&
           catalogue.empty() && !follows_another_log && !is_for_tidying && !leaders && !copies_near_bookings;
  }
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
  kHeldUp,  ///< It has expired.
  kLeaving,
  kSeveralBookings,
  // Of an unknown result, for a command that was obeyed.
  kIsolated,
  kReplaced,
  kLogFull,
  kUnnoted,
};

struct Answer {
  CommandKey key;
  Result result = Result::kUnknown;
  Reason reason = Reason::kNone;
  /// Of an acknowledged take, its frame. Of any other command, the tick that first answered it.
  FrameNumber frame = 0;
  Warnings warnings;

  bool operator==(const Answer&) const = default;
};

/// "ack", "refused" or "unknown".
std::string_view to_string(Result result);
/// A sentence for the operator. Empty for kNone.
std::string explain(Reason reason);
/// A sentence for each.
std::vector<std::string> explain(const Warnings& warnings);

}  // namespace framelock
