// What is legal in a show file, but would hurt on air.
#pragma once

#include <string>
#include <vector>

#include "show/show.h"

namespace framelock {

struct Findings {
  std::vector<std::string> mistakes;       ///< Frames would be lost with nothing going wrong.
  std::vector<std::string> warnings;       ///< A promise would not hold through some fault.
  std::vector<std::string> single_points;  ///< Machines whose loss takes pictures off air.
};

Findings examine(const Show& show);

}  // namespace framelock
