// A protocol is all that releases must do alike to run one show: messages, packets, stores and the schedule's
// rules. A version of the show says which is in use. See docs/internals/protocols.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace framelock {

using Protocol = std::uint32_t;

/// That of release 6.0.0. What earlier releases stored has zero.
inline constexpr Protocol kFirstProtocol = 1;

/// What a program is, and what it speaks.
struct Release {
  std::string_view name;  ///< Such as "6.0.0".
  Protocol oldest = 0;
  Protocol newest = 0;

  /// Why it cannot run a show that uses that protocol, and what to do. Empty if it can.
  std::optional<std::string> why_unfit(Protocol in_use) const;
};

const Release& this_release();

}  // namespace framelock
