#pragma once

#include "drill/file/dice.h"

namespace framelock::sim {

/// A small random show, and the names that faults can aim at.
struct Cast {
  std::string text;  ///< A drill file's tables, less its events.
  std::vector<std::string> venues;
  std::vector<std::string> hubs;  ///< Those with routers.
  std::vector<std::string> routers;
  std::vector<std::string> receivers;
  std::vector<std::string> desks;
  std::vector<std::string> productions;
  bool survives_hub = false;  ///< Every production does.
  double delay_ms = 0;
  int paths = 4;
  std::vector<std::string> spare_outputs;  ///< Those that may be removed.
};

/// With `far_hubs` it has Kestrel's rate, delay and paths, and three hubs 80 ms apart.
Cast draw_cast(drill::Dice& dice, bool far_hubs);

}  // namespace framelock::sim
