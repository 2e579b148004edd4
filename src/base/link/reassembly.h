#pragma once

#include <map>
#include <vector>

#include "link/counters.h"
#include "link/packet.h"

namespace framelock {

/// Puts one session's messages back together, and says which parts to ask for again.
class Reassembly {
 public:
  static constexpr std::size_t kMaxMessages = 256;
  static constexpr std::size_t kMaxBytes = 2 * kMaxMessageBytes;
  static constexpr Duration kGiveUpAfter = 5s;
  /// A message that has gained nothing for this long has gaps, and not merely more to come.
  static constexpr Duration kAskAfter = 20ms;

  /// Returns the message's body if this was the last piece of it. `is_kept` says that the sender can send its
  /// parts again.
  std::optional<Buffer> add(MonoTime now, Fragment fragment, bool is_kept, LinkCounters& counters);
  /// What to ask for now, with at most that many ranges of each message.
  std::vector<Gaps> take_gaps(MonoTime now, Duration round_trip, std::size_t most_ranges);
  MonoTime next_asking() const;

 private:
  struct Partial {
    std::uint64_t message = 0;
    MonoTime started;
    Buffer body;
    std::vector<ByteRange> gaps;  ///< In order.
    MonoTime ask_at = kNever;

    /// False unless all of it was lacking.
    bool fill(ByteRange range);
  };

  std::size_t held_bytes() const;

  std::vector<Partial> partials_;  ///< Oldest first.
  /// When each long message was delivered. The replay window removes the copies of a
  /// packet, but a fragment that is sent again is in a new one.
  std::map<std::uint64_t, MonoTime> delivered_;
};

}  // namespace framelock
