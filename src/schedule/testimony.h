// Desks gave out a production's answers, so they can tell when its routers' disks have lost some.
#pragma once

#include <vector>

#include "schedule/papers.h"

namespace framelock::schedule {

/// Topic::kInquiry.
struct Inquiry {
  /// The running schedule has gone on without some answers, so the desk is to hold up no start for them.
  struct Correction {
    Milestone given_up;
    Milestone answered;
    std::vector<Milestone> lineage;  ///< The schedule's. Empty if an order knowingly gave those answers up.
  };

  Id production{};
  std::uint64_t process = 0;  ///< As in Life.
  MonoTime sent;              ///< By that process's clock.
  std::optional<Correction> correction;
  Milestone running;            ///< How far the schedule has come, if it runs. For a desk that has no note.
  bool wants_sighting = false;  ///< The desk is to find out whether other routers run the production.
};

/// Whether a desk hears a router that commits the production's ticks.
enum class Sighting : std::uint8_t { kUnknown, kStopped, kRunning };

/// Topic::kTestimony.
struct Testimony {
  Id production{};
  std::uint64_t process = 0;  ///< As in the inquiry, like `sent`.
  MonoTime sent;
  Seating seating;
  /// It covers every answer that the desk has had. With no generation it covers nothing: the desk has no
  /// note, and may have lost one with its disk.
  Milestone answered;
  Sighting sighting = Sighting::kUnknown;
  /// Its last note of an earlier era, if a later era's answer has just replaced that. It holds up no start.
  Milestone replaced;
};

}  // namespace framelock::schedule
