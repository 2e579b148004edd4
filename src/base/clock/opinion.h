// Ways of making one time out of several.
#pragma once

#include <vector>

#include "time/time.h"
#include "wire/id.h"

namespace framelock {

/// Clocks that differ by more than this keep different times, and one must step.
inline constexpr Duration kGrossError = 40ms;

/// What one clock says of this moment. Spans are in seconds.
struct Opinion {
  double offset = 0;  ///< How far it is ahead of this node's show time.
  double skew = 0;    ///< Against this node's monotonic clock.
  double error = 0;   ///< If the paths are symmetric.
  double bound = 0;   ///< However lopsided they are.
  double weight = 1;
  /// Among clocks that agree, whoever locked first is senior, and has the lower rank. The time is its own.
  std::pair<ShowTime, Id> rank;
  bool confirmed = false;  ///< As in OnAir.
};

bool agree(const Opinion& one, const Opinion& other, Duration within = kGrossError);

/// The largest group that keeps one time, or of equal groups the one whose senior has been on air longest.
/// Any group whose time is confirmed comes before all others.
std::vector<Opinion> largest_camp(const std::vector<Opinion>& opinions, Duration within = kGrossError);

/// The weighted mean of those near the weighted median. There must be at least one.
Opinion blend(const std::vector<Opinion>& opinions);

/// The median offset and the median skew. Of two middles, it takes what lies nearest to `present`.
Opinion median(std::vector<Opinion> opinions, const Opinion& present);

}  // namespace framelock
