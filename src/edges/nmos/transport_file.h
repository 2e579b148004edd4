// Reads the SDP file (RFC 8866) that a control system hands to an input.
#pragma once

#include "nmos/stream.h"

namespace framelock::nmos {

struct TransportFile {
  std::vector<Leg> legs;  ///< One or two, with no interface.
  std::uint32_t media_clock_offset = 0;
};

/// Takes the first medium that the input can, and its duplicate. Throws a Refusal if there is none.
TransportFile read_transport_file(std::string_view sdp, const RtpFormat& format, Rate rate);

}  // namespace framelock::nmos
