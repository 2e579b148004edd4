// Moves rows that were dated ahead to their places before a wind-back.
#pragma once

#include <functional>

#include "as_run/holdings.h"

namespace framelock {

/// Gives the rows of a range, highest first. It may stop after any number of them.
using RangeReader = std::function<std::vector<AsRun>(const RowRange&)>;

/// `rows` are of one volume, and `previous` is the one before it. A cut that both numbered was listed once,
/// since its two rows had one place. They no longer will, so the later volume's becomes blank.
void refile_rows(std::span<AsRun> rows, const WindBack& wind_back, VolumeId previous,
                 const RangeReader& read);

}  // namespace framelock
