#pragma once

#include "schedule/ledger.h"

namespace framelock::schedule {

/// Counts a schedule's frames at `rate` from now on. Every frame keeps its time, to within a period.
///
/// Of the cuts up to frame `past` at the old rate, each output keeps only the last, as if it had begun on it:
/// with a new number it would be logged again. Returns those cuts by output, with their old numbers.
std::map<Id, Cuts> retime(Ledger& ledger, Rate rate, FrameNumber past);

}  // namespace framelock::schedule
