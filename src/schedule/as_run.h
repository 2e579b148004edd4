// The as-run log: who cut what on which frame. It outlives show files, so an entry needs none to be read.
#pragma once

#include <functional>
#include <set>
#include <span>

#include "schedule/command.h"
#include "schedule/papers.h"

namespace framelock {

/// A camera or output, as the show file named it on the day.
struct NameOfTheDay {
  Id id{};
  std::string name;  ///< Empty if the router's file lacked it.

  /// The name, or else the id in hex.
  std::string text() const;
  bool operator==(const NameOfTheDay&) const = default;
};

/// On a sound level that had nothing to follow. Every real name has a slash.
inline constexpr std::string_view kSilenceName = "silence";

struct ProductionOfTheDay {
  std::string name;
  Rate rate;
  std::array<Id, 3> routers{};  ///< They keep its log, even after it has left the show.

  bool operator==(const ProductionOfTheDay&) const = default;
};

/// The log is in the order of time, and then of output.
using AsRunPlace = std::pair<ShowTime, Id>;

/// No cut is as late as this.
inline constexpr ShowTime kEndOfTime{std::chrono::days(250 * 365)};

/// A cut whose frame has been committed, and which therefore went to air. Or else a notice, which says what
/// an output has on air after something other than a cut may have changed it.
struct AsRun {
  /// The numbers are on disk.
  enum class Cause : std::uint8_t {
    kTake = 0,
    kExactTake = 1,
    kFallback = 2,
    kRestart = 3,   ///< A notice of a cold start.
    kShowFile = 4,  ///< A notice of a change that came from the show file.
  };

  ShowTime time;  ///< When its frame was captured. A notice is a moment later, so it takes no cut's place.
  ProductionOfTheDay production;
  NameOfTheDay output;
  std::vector<NameOfTheDay> sources;  ///< What each level shows from this cut on.
  Cause cause = Cause::kTake;
  std::string operator_name;
  CommandId id;            ///< A notice has no sender.
  Level sound_levels = 0;  ///< The last of `sources` are what these carried, whether they followed or not.
  /// It was made from the schedule's history, so its names and sounds are those of a show file that may be
  /// later than the cut.
  bool is_rebuilt = false;

  std::span<const NameOfTheDay> cameras() const {
    return std::span(sources).first(sources.size() - sound_levels);
  }
  std::span<const NameOfTheDay> sounds() const { return std::span(sources).last(sound_levels); }
  AsRunPlace place() const { return {time, output.id}; }
  FrameNumber frame() const { return production.rate.frame_at(time); }
  bool is_notice() const { return cause == Cause::kRestart || cause == Cause::kShowFile; }
  /// Of a restart, the first frame whose tick had not been saved. From then until the restart, the air may
  /// have had cuts that the log lacks.
  FrameNumber unsure_from() const {
    return cause == Cause::kRestart ? static_cast<FrameNumber>(id.sequence) : 0;
  }
  bool has_names() const;
  /// 2 if it was made in time and has all its names, and otherwise 1.
  int weight() const { return has_names() && !is_rebuilt ? 2 : 1; }
  /// Of two entries for one place, the heavier is kept, and then the surer.
  bool outranks(const AsRun& other) const;
  bool operator==(const AsRun&) const = default;
};

/// It keeps the entry that it has for that place, unless this one outranks it.
void add_entry(std::map<AsRunPlace, AsRun>& log, AsRun entry);

inline constexpr std::size_t kMaxAsRunPage = 1000;
inline constexpr std::size_t kMaxSearchedNames = 64;

/// An entry must match every list that is not empty. A camera or output matches by its name or by its id, so
/// a search finds its cuts from before a rename.
struct AsRunSearch {
  ShowTime from;
  ShowTime until = kEndOfTime;  ///< Not included.
  std::set<std::string> productions;
  std::vector<NameOfTheDay> outputs;
  std::vector<NameOfTheDay> sources;
  std::set<std::string> operators;
  FrameNumber first_frame = 0;  ///< At each entry's own rate.
  FrameNumber last_frame = kForever;

  /// The times that are left for entries at that rate: from the first, up to the second.
  std::pair<ShowTime, ShowTime> times_at(Rate rate) const;
  bool matches(const AsRun& entry) const;
};

struct AsRunQuery {
  AsRunSearch search;
  bool newest_first = true;
  std::optional<AsRunPlace> after;  ///< Where the last page reached.
  std::size_t most = kMaxAsRunPage;

  /// Whether it reads one place before the other.
  bool precedes(const AsRunPlace& one, const AsRunPlace& other) const {
    return newest_first ? other < one : one < other;
  }
  /// The places that are left to read lie between these two.
  std::pair<AsRunPlace, AsRunPlace> bounds() const;
};

struct AsRunPage {
  std::vector<AsRun> entries;  ///< In the order of reading.
  /// It has all that match as far as this place. Empty at the end of the log. A search that finds little may
  /// stop early, so a short page is not the end.
  std::optional<AsRunPlace> reached;
};

/// Answers a query from a log that is in memory.
AsRunPage read_page(const std::map<AsRunPlace, AsRun>& log, const AsRunQuery& query);

/// Stands for one production's entries in one hour, so that routers can compare logs without reading them.
struct HourSummary {
  std::int64_t weight = 0;
  std::int64_t digest = 0;
  std::array<Id, 3> routers{};
  bool is_inherited = false;  ///< Its day has cuts that release 1.0.0 stored.

  /// A `sign` of -1 takes the entry out again.
  void count(const AsRun& entry, int sign = 1);
  bool operator==(const HourSummary& other) const { return weight == other.weight && digest == other.digest; }
};

/// By the start of the hour, and the production's name.
using HourSummaries = std::map<std::pair<ShowTime, std::string>, HourSummary>;

inline ShowTime hour_of(ShowTime time) { return std::chrono::floor<std::chrono::hours>(time); }
inline ShowTime day_of(ShowTime time) { return std::chrono::floor<std::chrono::days>(time); }
inline HourSummaries::key_type hour_key(const AsRun& entry) {
  return {hour_of(entry.time), entry.production.name};
}

/// Asks for the summaries of the cuts before this time, on the last day that has any.
struct SummaryQuery {
  ShowTime until;
};

/// Both ends are included.
struct TimeSpan {
  ShowTime first;
  ShowTime last;
};

/// How much of one production's log a router has.
struct AsRunCover {
  ShowTime until;                   ///< It has followed the schedule this far. kEndOfTime for a past one.
  bool is_whole = false;            ///< It has every cut up to then, but for those that were dropped.
  std::optional<TimeSpan> dropped;  ///< Of cuts for which there was no room.
};

/// How far a router has followed one production's schedule.
struct AsRunProgress {
  ShowTime until;
  ShowTime last_cut;        ///< Zero if there has been none.
  ShowTime remembers_from;  ///< The schedule still has every cut from then on.
};

/// What a router's disk says of its log of one production. Unlike a cover it outlasts a restart. But a disk
/// may have been put back, or have lost files, so it takes two routers' seals to vouch for anything.
struct AsRunSeal {
  ShowTime until;  ///< It has every cut up to then.
  ShowTime last_cut;
  /// The roster under which it left the schedule in good order, if it has not taken part since.
  std::optional<schedule::Generation> closed_under;
};

/// Whether two of a production's routers have every cut up to `end` between them. Either may be null.
bool vouch_together(const AsRunSeal* one, const AsRunSeal* other, ShowTime end);

/// A production's name, and its routers.
using Lineup = std::pair<std::string, std::array<Id, 3>>;

struct LineupEnd {
  /// When it was last known to be in use, or was handed on. It may have run for the rest of that day.
  ShowTime as_of;
  /// The production has moved, and one of its present routers has copied this log.
  bool is_handed_on = false;

  ShowTime day_after() const { return day_of(as_of) + 24h; }
  bool has_expired(ShowTime now, Duration life) const { return day_after() + life <= now; }
  auto operator<=>(const LineupEnd&) const = default;
};

using Lineups = std::map<Lineup, LineupEnd>;

/// What a router says of its log with each reply.
struct AsRunClaims {
  std::uint64_t edition = 0;                 ///< It changes when the router starts, or loses rows.
  std::map<std::string, AsRunCover> covers;  ///< By production. It has none of one that it has yet to join.
  Lineups past;  ///< Those that the show no longer has, whichever routers held them.
  std::map<std::string, AsRunSeal> seals;  ///< By production.
  std::optional<ShowTime> made;            ///< When, if the router has show time.
};

/// Topic::kAsRun.
struct AsRunMessage {
  std::uint64_t number = 0;  ///< A reply has its query's.
  std::variant<AsRunQuery, AsRunPage, SummaryQuery, HourSummaries> what;
  AsRunClaims claims;  ///< Of a reply, and of a router's first question. A desk gives only `past`.
};

/// Whether its times, rates and lists are within their limits.
bool is_well_formed(const AsRunMessage& message);
bool is_well_formed(const Lineups& lineups);

/// What becomes of the days that release 1.0.0 stored. It deleted nothing for its age.
enum class Inherited : std::uint8_t { kStays, kExpires };

/// One router's log on disk. Every call returns at once, and `done` is called on any thread.
class AsRunDisk {
 public:
  virtual ~AsRunDisk() = default;

  /// It is tried until it succeeds. `done` is called when a power cut can no longer undo it.
  virtual void add(std::vector<AsRun> entries, std::function<void()> done) = 0;
  /// These two never call back if the disk fails, or is too busy.
  virtual void read(AsRunQuery query, std::function<void(AsRunPage)> done) = 0;
  virtual void summarize(ShowTime until, std::function<void(HourSummaries)> done) = 0;
  /// Notes that the day has cuts which release 1.0.0 stored.
  virtual void mark_inherited(ShowTime day) = 0;
  /// Deletes the oldest day that may go, if all of it is before this time.
  virtual void expire_a_day(ShowTime before, Inherited inherited) = 0;
  /// How many days it has set aside as corrupt since it was opened.
  virtual std::uint64_t days_lost() const = 0;
};

}  // namespace framelock
