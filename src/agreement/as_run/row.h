// The as-run log: who cut what on which frame. It outlives show files, so an entry needs none to be read.
#pragma once

#include <set>
#include <span>

#include "schedule/log_numbers.h"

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
  std::array<Id, 3> routers{};  ///< Release 1.0.0 did not say.

  bool operator==(const ProductionOfTheDay&) const = default;
};

/// The log is in the order of time, and then of output.
using AsRunPlace = std::pair<ShowTime, Id>;

/// A cut whose frame has been committed, and which therefore went to air. Or else a notice, which says what
/// an output has on air after something other than a cut may have changed it.
struct AsRun {
  using Cause = RowCause;

  ShowTime time;  ///< When its frame was captured. A notice is a moment later, so it takes no cut's place.
  ProductionOfTheDay production;
  NameOfTheDay output;
  std::vector<NameOfTheDay> sources;  ///< What each level shows from this cut on.
  Cause cause = Cause::kTake;
  std::string operator_name;
  CommandId id;            ///< A notice has no sender.
  Level sound_levels = 0;  ///< The last of `sources` are what these carried, whether they followed or not.
  /// Its router lacked the show file by which it aired, so its names and sounds may be another file's.
  /// Or it cannot tell whether a booking aired (as_run/doubts.h).
  bool is_guess = false;
  VolumeId volume{};
  RowNumber number = 0;
  bool is_off_air = false;  ///< As in NumberedRow.
  /// Clocks that were wrong dated it so much later than `time`, which is then just before they were put
  /// right.
  Duration dated_ahead{};
  bool is_superseded = false;  ///< As in WindBack, which is then why it is dated ahead.

  std::span<const NameOfTheDay> cameras() const {
    return std::span(sources).first(sources.size() - sound_levels);
  }
  std::span<const NameOfTheDay> sounds() const { return std::span(sources).last(sound_levels); }
  AsRunPlace place() const { return {time, output.id}; }
  FrameNumber frame() const { return production.rate.frame_at(time + dated_ahead); }
  bool is_notice() const { return cause == Cause::kRestart || cause == Cause::kShowFile; }
  /// Of a restart, the first frame whose tick had not been saved. From then until the restart, the air may
  /// have had cuts that the log lacks. Of a file that removed a level, the first frame that may have lacked
  /// it.
  FrameNumber unsure_from() const { return is_notice() ? static_cast<FrameNumber>(id.sequence) : 0; }
  bool may_have_aired() const { return is_off_air && is_guess; }
  bool has_names() const;
  /// A cut that aired just before a power cut can be numbered by two generations, and each router numbers for
  /// itself what an older release stored. Of the rows for one place, a search gives the best.
  bool outranks(const AsRun& other) const;
  /// Whether it is dated ahead of that wind-back, and has yet to be put before it.
  bool is_ahead_of(const std::optional<WindBack>& wind_back) const {
    return wind_back && time >= wind_back->to;
  }
  void file_before(const WindBack& wind_back);
  bool operator==(const AsRun&) const = default;
};

/// It keeps the entry that it has for that place, unless this one outranks it.
void add_entry(std::map<AsRunPlace, AsRun>& log, AsRun entry);

inline constexpr std::size_t kMaxAsRunPage = 1000;
inline constexpr std::size_t kMaxSearchedNames = 64;

/// An entry must match every list that is not empty. A camera or output matches by its name or by its id, so
/// a search finds its cuts from before a rename. A sound also matches where a shuffle picks a channel of it.
struct AsRunSearch {
  ShowTime from;
  ShowTime until = kEndOfTime;  ///< Not included.
  std::set<std::string> productions;
  std::vector<NameOfTheDay> outputs;
  std::vector<NameOfTheDay> sources;
  std::set<std::string> operators;
  FrameNumber first_frame = 0;  ///< At each entry's own rate.
  FrameNumber last_frame = kForever;
  /// A router sets it. No row that is dated ahead has an earlier place. Such a row is found by its own frame
  /// and date, and by the time of its place.
  ShowTime filed_from = kEndOfTime;

  /// Those frames' times at that rate: from the first, up to the second.
  std::pair<ShowTime, ShowTime> frames_at(Rate rate) const;
  /// Likewise the places that are left for entries at that rate.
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

/// Adds the next row that matches, in the order of reading. False if the page is full, and so has ended.
bool add_to_page(AsRunPage& page, const AsRunQuery& query, AsRun row);

inline ShowTime hour_of(ShowTime time) { return std::chrono::floor<std::chrono::hours>(time); }
inline ShowTime day_of(ShowTime time) { return std::chrono::floor<std::chrono::days>(time); }

}  // namespace framelock
