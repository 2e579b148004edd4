// What a show can put on each site's wide-area links.
#pragma once

#include <map>

#include "show/show.h"

namespace framelock {

/// Over all of a site's paths together, protection and headers included.
struct Bandwidth {
  double in_mbps = 0;
  double out_mbps = 0;
};

/// Each site's own worst case: every layer has one camera on air and another on preview, and all are its own.
std::map<Id, Bandwidth> peak_bandwidth(const Show& show);

}  // namespace framelock
