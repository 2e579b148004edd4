// What a record is judged against, besides the show.
#pragma once

#include <set>

#include "drill/file/drill.h"
#include "drill/judge/record.h"

namespace framelock::drill {

/// The end of what is never undone. It leaves room for arithmetic.
inline constexpr ShowTime kEndOfTime{Duration::max() / 2};

/// A production has this long to get to its new routers. It must lose no frame meanwhile.
inline constexpr Duration kTimeToMove = 10s;

/// An event as it happened.
struct Incident {
  EventKind kind = EventKind::kCut;
  Span span;
  std::vector<Id> subjects;  ///< Its nodes or cameras.
  std::vector<Id> excuses;   ///< Venues, cameras, productions or receivers.
  Duration recover = 1s;
  std::optional<ShowTime> done;  ///< When a kill was truly carried out, if that was later than planned.
  std::vector<Id> sites;         ///< Those that a network event names.
  bool is_mild = false;          ///< A network event that its subjects must ride out.
  Id production{};
  std::vector<Id> routers;  ///< To which that moves, or its new carriers.

  static Incident of(const Event& event, ShowTime start);
  bool befalls(EventKind what, Id subject) const {
    return kind == what && std::ranges::count(subjects, subject) > 0;
  }
  /// Operators' presses and changes to the show are not.
  bool is_fault() const;
  /// From a node that it names, beyond what that must ride out. One that names sites has no subjects.
  bool withholds_packets() const;
  ShowTime killed() const { return done.value_or(span.begin); }
  Span with_recovery() const { return {span.begin, span.end + recover}; }
};

struct Terms {
  /// A frame is judged if it was to be handed on in this time.
  Span judged;
  /// A shorter time for outputs and cameras that were added or removed on air.
  std::map<Id, Span> lifetimes;
  std::vector<Incident> incidents;
  std::set<Id> free_cameras;
  std::map<Id, std::string> continents;  ///< By hub.
  std::map<Id, int> venue_paths;         ///< How many of each venue's paths pass anything.
  Expect expect;
  Duration patience = 15s;
  /// How far apart the clocks that stamped the record may be. Zero on one machine.
  Duration clock_tolerance{};
  /// A kill may have been a power cut, or the end of a machine, and taken its router's record with it.
  bool kills_lose_records = false;

  /// For a drill whose events happened exactly as written.
  static Terms of(const Drill& drill, Span judged);
  Span judged_for(Id output_or_camera) const;
};

}  // namespace framelock::drill
