// The checker. It has no clock and no files, so drills, rehearsals and the simulator all use it.
#pragma once

#include "drill/judge/needed_bytes.h"
#include "drill/judge/record.h"
#include "drill/judge/terms.h"
#include "drill/judge/verdict.h"

namespace framelock::drill {

/// Holds a record to every check. `show` has all that was ever in the show, and each output showed its
/// `initial` cameras before the record's first switch.
///
/// Rows that are not to be judged leave `record`, and each copy's time becomes that at which it left its
/// router, so that what remains is frames.csv.
Verdict judge(const Show& show, const Terms& terms, Record& record);

struct Costs {
  VenueBytes sent;
  VenueBytes needed;
  double cores = 0;  ///< Of all nodes together.
};

/// The part of check 6 that is not in the record.
void judge_costs(const Terms& terms, const Costs& costs, Verdict& verdict);

}  // namespace framelock::drill
