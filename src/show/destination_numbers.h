// Keeps each destination's number, and so its SDP file and its NMOS id, when others come and go.
#pragma once

#include "show/pins.h"
#include "show/show.h"

namespace framelock {

/// As Pins::destinations has them.
std::map<Id, std::vector<DestinationNumber>> destination_numbers(const Show& show);

/// Numbers the destinations as they were. A new address takes the number of one that has gone, since it may
/// be that entry edited, or else the lowest that is free.
void number_destinations(Show& show, const Pins& pins);

}  // namespace framelock
