// Which commands may go into a slot while others are held back for a later one.
#pragma once

#include <functional>
#include <set>

#include "schedule/command.h"

namespace framelock {

/// The commands that a slot leaves for a later one. They must outlive it.
class HeldBack {
 public:
  bool contains(std::uint64_t turn) const { return by_turn_.contains(turn); }
  void add(const Command& command);
  /// Whether one of them must be decided first. A live take passes only bookings whose frames it will not
  /// get.
  bool holds_up(const Command& command, const std::function<FrameNumber()>& landing) const;

 private:
  struct Entry {
    const Command* command = nullptr;
    FrameNumber first_booked = kForever;  ///< By it, or by any that it waits for.
  };

  FrameNumber first_booked_before(const Command& command) const;

  std::map<std::uint64_t, Entry> by_turn_;
};

/// The turns that hold up a command which cannot wait. Each of `line` comes after those that it waits for.
std::set<std::uint64_t> urgent_turns(const std::vector<const Command*>& line,
                                     const std::function<bool(const Command&)>& cannot_wait);

}  // namespace framelock
