#pragma once

#include <set>

#include "schedule/command.h"
#include "show/show.h"

namespace framelock {

/// Which of a desk's unanswered commands wait for which. On each of its outputs, a command waits for those
/// before it from its connection, and for those before it from its sender. A cancel is on all the outputs
/// of its production. Only an earlier turn is waited for, so no two wait for each other.
class CommandOrder {
 public:
  /// Turns must rise.
  void add(const Production& production, const Command& command);
  /// It need not have been added.
  void remove(std::uint64_t turn);
  /// The nearest only, in rising order. They wait for the rest.
  std::vector<std::uint64_t> waited_for_by(std::uint64_t turn) const;

 private:
  /// A connection or a sender's hash, an output, and whether it is the line of bookings. Live takes have the
  /// other, and previews and locks stand in both. So a router may let a take pass one of the other kind,
  /// and no command is then lost sight of. Cancels have lines under their production's id.
  using LineName = std::tuple<std::uint64_t, Id, bool>;
  /// A sequence number, which is zero in a connection's line, and a turn. Both rise along a line.
  using Place = std::pair<std::uint64_t, std::uint64_t>;

  std::map<LineName, std::set<Place>> lines_;
  std::map<std::uint64_t, std::vector<std::pair<LineName, Place>>> places_;  ///< By turn.
};

}  // namespace framelock
