#pragma once

#include <string>
#include <vector>

#include "wire/address.h"

namespace framelock {

/// A first show, small enough for a laptop, with every node on one machine.
struct Starter {
  int hubs = 1;
  int venues = 2;
  int gateways = 1;  ///< At each venue.
  int cameras = 4;   ///< At each venue.
  int outputs = 2;
  double mbps = 2;
  Address address{.ip = {127, 0, 0, 1}, .port = 7000};  ///< The first node's. The others follow it.
};

/// A commented show file.
std::string starter_text(const Starter& starter);

}  // namespace framelock
