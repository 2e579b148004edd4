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
};

/// Topic::kTestimony.
struct Testimony {
  Id production{};
  std::uint64_t process = 0;  ///< As in the inquiry, like `sent`.
  MonoTime sent;
  Seating seating;
  Milestone answered;  ///< It covers every answer that the desk has had.
};

}  // namespace framelock::schedule
