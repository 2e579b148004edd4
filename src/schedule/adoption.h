// How a production's schedule follows the versions of the show (docs/internals/catalogue.md). The state
// machine reads no show file, so a router that has the version tells it what that means, in two entries.
#pragma once

#include <string>

#include "show/output_shape.h"
#include "time/rate.h"

namespace framelock {

struct JudgedCommand;
struct ScheduleState;

/// Stands for the operator and the sender of a cut that a new version has made.
inline constexpr std::string_view kShowFileOperator = "show file";

/// What the cuts of one take have in common, and those of no other.
struct TakeName {
  FrameNumber frame = 0;
  std::string sender;
  std::uint64_t sequence = 0;
  std::uint32_t namesakes = 0;
  Id left_to{};

  auto operator<=>(const TakeName&) const = default;
};
using TakeNames = std::set<TakeName>;

/// Tells the as-run log whether a new file changes what an output's sound levels carry.
struct SoundRules {
  std::uint64_t digest = 0;  ///< Of all in the file that decides it.
  /// An earlier file from which that differs only by cameras that came or went.
  std::uint64_t are_as_in_file = 0;
};

/// Of an Adopt that lists only some outputs, or leaves out shapes that the state has.
struct Instalment {
  std::uint64_t follows = 0;  ///< It counts only while the state has this version.
  std::uint32_t outputs = 0;  ///< The version is adopted once so many have been listed.
};

/// A source that an output's level has, and may no longer have.
struct Misfit {
  Id output{};
  Level level = 0;
  Id source{};
  Id replacement{};

  auto operator<=>(const Misfit&) const = default;
};

/// The first entry. From here on, only commands that this version has judged count. It never fails.
struct Adopt {
  std::uint64_t version = 0;
  std::uint64_t file = 0;  ///< Show::digest.
  Rate rate;
  FrameNumber cold = 0;                 ///< From this frame on, any of the production's sources arrives.
  std::map<Id, OutputShape> outputs;    ///< An empty shape stands for the one that the state has.
  std::vector<std::string> objections;  ///< To the file that the version proposes, as far as they are known.
  std::map<Id, SoundRules> sounds;      ///< By output.
  std::optional<Instalment> instalment;
  std::optional<std::map<Id, Id>> leaders;  ///< By each follower, listed or not. Older releases gave none.
  /// By output, if files have ever removed it: how many. The schedule may have been down for those.
  std::map<Id, std::uint32_t> removals;
  /// Neither a cancel nor a former follower undoes what this version sweeps away. In the ticks that releases
  /// before 6.0.0 stored it reads as false, so they give what they gave.
  bool is_final = true;
  /// Of the outputs that it lists: the sources that files have removed, and added again, since the version
  /// that it follows. A later source of that name is another.
  std::set<Misfit> replaced;
  std::optional<std::uint64_t> turnover;  ///< Turnover::count. Releases up to 6.0.0 gave none.
  ShowTime applied_at;                    ///< As in Show.
};

/// The second, from a router that has seen the first committed. No command since can have made a new misfit
/// or a new objection, so its lists are whole.
struct Review {
  std::uint64_t version = 0;
  FrameNumber cold = 0;  ///< As in Adopt.
  std::set<Misfit> misfits;
  std::vector<std::string> objections;
  bool has_more = false;  ///< There are too many misfits for one entry, so another must follow.
};

/// A time in which the schedule did not run, and bookings fell due.
struct DarkSpell {
  ShowTime from;
  ShowTime until;
};
bool is_well_formed(const DarkSpell& dark);

/// The part of a production's state that says which version it follows.
struct Adoption {
  std::uint64_t version = 0;
  /// The Show::digest by whose settings the outputs are made, from each frame on. Empty before the first
  /// Adopt.
  std::map<FrameNumber, std::uint64_t> files;
  std::optional<FrameNumber> reviewed;    ///< The tick of this version's Review.
  std::vector<std::string> objections;    ///< Once there is one, they stay until the next version.
  std::optional<Adopt> coming;            ///< The instalments so far, of a later version.
  bool is_final = false;                  ///< As in Adopt.
  std::optional<std::uint64_t> turnover;  ///< Likewise.
  /// A file that was forced meanwhile ends those bookings whole, so the cuts before them are kept a while.
  std::optional<DarkSpell> dark;

  /// Zero before the first Adopt.
  std::uint64_t file_at(FrameNumber frame) const;
  bool is_before(std::uint64_t other) const { return files.empty() || version < other; }
};

/// Whether an Adopt may leave that shape out.
bool has_shape(const ScheduleState& state, Id output, const OutputShape& shape);

/// Each of these does nothing if it has come too late.
void apply(ScheduleState& state, FrameNumber tick, const Adopt& adopt);
void apply(ScheduleState& state, FrameNumber tick, const Review& review);

/// Whether the command would use what a proposed file takes away, or names a sound level that has become
/// another since its sender's version.
bool is_leaving(const ScheduleState& state, const JudgedCommand& judged);
/// Whether it names any of that output's sound levels.
bool names_sound(const Sources& sources, std::size_t layers);

/// Call it as a generation begins at `now`, from a schedule that stopped before the frame `stopped`.
void note_dark_bookings(ScheduleState& state, FrameNumber stopped, ShowTime now);
/// The routers have had time to adopt whatever was forced in the dark.
void forget_dark_bookings(ScheduleState& state, FrameNumber tick);
/// `usual`, or the frame before a dark spell, if that is earlier. A new file may have to go back so far.
FrameNumber first_frame_to_review(const ScheduleState& state, FrameNumber usual);

/// A new generation may have another rate or time, and has nothing on air that an older file made.
void restart_adoption(ScheduleState& state, FrameNumber first_tick);

}  // namespace framelock
