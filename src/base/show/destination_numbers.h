// Keeps each destination's number, and so its SDP file and its NMOS id, when others come and go.
#pragma once

#include "show/placing/pins.h"
#include "show/show.h"

namespace framelock {

/// The only `channel_order` that matters to a hand-off.
inline constexpr std::string_view kOrderOf51 = "51";

/// As Pins::destinations has them.
std::map<Id, std::vector<DestinationNumber>> destination_numbers(const Show& show);

/// Numbers the destinations as they were. A new address takes the number of one that has gone, since it may
/// be that entry edited, or else the lowest that is free.
void number_destinations(Show& show, const Pins& pins);

/// Only a destination can say that a level is 5.1. Its hand-offs stay so when that destination is removed,
/// and not when it is given another order.
void keep_surround(Show& show, const Pins& pins);

}  // namespace framelock
