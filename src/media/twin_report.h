// What a gateway tells its twin about one RTP stream (docs/twin-gateways.md).
#pragma once

#include <optional>
#include <vector>

#include "media/course.h"
#include "media/table_report.h"
#include "wire/address.h"

namespace framelock {

/// Ties a source's timestamps to show time, as one gateway measures them.
struct ClockTie {
  std::uint32_t timestamp = 0;
  ShowTime captured;
  double drift = 0;  ///< Of a sound: the samples that it gains in a second.

  bool operator==(const ClockTie&) const = default;
};

/// One gateway's time as the lead of a stream.
struct LeadTerm {
  FrameNumber claimed = 0;  ///< The later claim stands. Zero if there has been none.
  FrameNumber from = 0;     ///< Frames before this are left to the last lead.

  bool operator==(const LeadTerm&) const = default;
};

/// The frames that a gateway has lately had whole.
struct Receipts {
  FrameNumber newest = 0;
  std::uint64_t had = 0;                           ///< Bit n is for the frame that is n before the newest.
  std::map<FrameNumber, std::uint32_t> checksums;  ///< Of a few of them.

  bool operator==(const Receipts&) const = default;
};

/// What a gateway makes of those who send to one of its inputs.
struct SenderChoice {
  std::vector<Address> holder;  ///< Its ports, though it may be silent.
  bool is_new = true;  ///< It had no record of the holder, and would still give way to its twin's word.
  std::vector<Address> ignored;  ///< The others that it hears.

  bool operator==(const SenderChoice&) const = default;
};

struct TwinReport {
  /// It changes whenever the twin must hear at once.
  std::uint32_t revision = 0;
  std::uint32_t ssrc = 0;
  LeadTerm term;  ///< The latest that it knows of, whoever's it is.
  bool leads = false;
  std::optional<ClockTie> tie;
  Course course;
  Receipts receipts;
  TableReport table;
  bool has_ended = false;  ///< Then it has only the table and the senders, which outlast the stream.
  SenderChoice senders;

  bool operator==(const TwinReport&) const = default;
};

}  // namespace framelock
