// What goes from a sender's layer to a receiver's, at once and over real sockets. A parcel is a Waybill, a
// Hold for each packet if they do not all arrive together, and the packets of one batch that get through.
#pragma once

#include "drill/link_layer/loans.h"
#include "wire/port.h"

namespace framelock::drill {

struct Waybill {
  MonoTime due;  ///< Of the packet that arrives first.
  MonoTime sent;
  std::uint32_t from = 0;  ///< Both count among the board's threads.
  std::uint32_t to = 0;
  std::uint32_t packet_bytes = 0;
  std::uint16_t holds = 0;
  Path path = kLan;
  bool wants_line = false;  ///< It is large, and nothing that is sent later by its link can arrive sooner.
  bool is_quiet = false;    ///< As in wire/quiet.h, so it rings no doorbell.
  Loans::Ticket loan;
};

/// How long after the waybill's time a packet arrives.
using Hold = std::chrono::duration<std::uint32_t, std::micro>;

/// With its headers it stays under 64 KiB, from which loopback would split it.
inline constexpr std::size_t kMaxParcelBytes = 65'480;
/// A larger parcel goes through GSO and GRO, so that it costs the kernel what the batch would have.
inline constexpr std::uint16_t kParcelSegmentBytes = 2048;
/// Of each socket in which parcels wait. The kernel takes only what is in use.
inline constexpr int kWaitingBufferBytes = 256 << 20;

}  // namespace framelock::drill
