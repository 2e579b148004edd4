#pragma once

#include <set>
#include <utility>

#include "schedule/command.h"

namespace framelock {

/// Which of a desk's commands for one production may be at the routers undecided. The rest wait at the desk,
/// so a backlog reaches the routers no faster than they decide it.
class CommandWindow {
 public:
  /// By weight. A whole rundown of single takes fits.
  static constexpr std::size_t kRoom = 9216;
  /// A sender with less than this in the window need not wait behind others, until the window is twice full.
  static constexpr std::size_t kOwnRoom = 72;
  /// Commands that have expired want only an answer. They get a tick's worth, and hold up no other.
  static constexpr std::size_t kRoomForExpired = 1000;

  /// Turns must rise.
  void add(const Command& command);
  /// It has been decided or given up. It may be told more than once.
  void remove(std::uint64_t turn);
  /// Those that have got in since the last call.
  std::vector<std::uint64_t> take_admitted() { return std::exchange(admitted_, {}); }
  bool empty() const { return entries_.empty(); }

 private:
  struct Lane {
    std::size_t room = 0;
    std::size_t used = 0;
    std::set<std::uint64_t> waiting;
  };
  struct Entry {
    std::uint64_t sender = 0;
    std::size_t weight = 0;
    bool has_expired = false;
  };

  Lane& lane_of(const Entry& entry) { return entry.has_expired ? expired_ : fresh_; }
  void admit(Lane& lane, std::uint64_t turn);

  Lane fresh_{kRoom};
  Lane expired_{kRoomForExpired};
  std::map<std::uint64_t, Entry> entries_;                ///< By turn.
  std::map<std::uint64_t, std::size_t> fresh_by_sender_;  ///< The weight that each has, in or waiting.
  std::vector<std::uint64_t> admitted_;
};

}  // namespace framelock
