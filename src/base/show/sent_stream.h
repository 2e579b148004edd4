// The addresses to which receivers send, and the rule that keeps two streams off one.
#pragma once

#include "show/show.h"

namespace framelock {

/// One address to which a receiver sends.
struct SentStream {
  Address to;
  std::optional<Address> from;
  Id receiver{};
  std::string name;  ///< "world/out1/sound1", or "layer 2 of world/out1".
  std::filesystem::path sdp;
  /// Of the NMOS connection that has put it there, if it is being sent now. The later one owns the address.
  std::optional<ShowTime> order;
};

SentStream sent_stream(const RtpOutput& rtp, std::size_t layer, Id receiver);
/// What goes to the next port up, when streams share an SDP file.
SentStream rtcp_of(SentStream stream);
/// Whether a device could take one for the other.
bool collide(const Show& show, const SentStream& one, const SentStream& other);

}  // namespace framelock
