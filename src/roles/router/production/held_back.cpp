#include "router/production/held_back.h"

#include "show/show.h"

namespace framelock {
namespace {

/// Bookings and live takes do not land in the order in which they are decided. So neither waits while the
/// other does.
bool stand_apart(const Command& one, const Command& other) {
  return std::holds_alternative<Take>(one.action) && std::holds_alternative<Take>(other.action) &&
         one.is_booking() != other.is_booking();
}

}  // namespace

void HeldBack::add(const Command& command) {
  const FrameNumber own = command.is_booking() ? std::get<Take>(command.action).not_before : kForever;
  by_turn_[command.order.turn] = {&command, std::min(own, first_booked_before(command))};
}

bool HeldBack::holds_up(const Command& command, const std::function<FrameNumber()>& landing) const {
  const auto is_in_its_line = [&](std::uint64_t turn) {
    return contains(turn) && !stand_apart(command, *by_turn_.at(turn).command);
  };
  if (std::ranges::any_of(command.order.after, is_in_its_line)) return true;
  const FrameNumber booked = first_booked_before(command);
  return !command.is_booking() && booked != kForever && landing() >= booked;
}

FrameNumber HeldBack::first_booked_before(const Command& command) const {
  FrameNumber first = kForever;
  for (const std::uint64_t turn : command.order.after) {
    if (const Entry* entry = lookup(by_turn_, turn)) first = std::min(first, entry->first_booked);
  }
  return first;
}

std::set<std::uint64_t> urgent_turns(const std::vector<const Command*>& line,
                                     const std::function<bool(const Command&)>& cannot_wait) {
  std::map<std::uint64_t, const Command*> by_turn;
  for (const Command* command : line) by_turn[command->order.turn] = command;
  std::set<std::uint64_t> urgent;
  for (std::size_t at = line.size(); at-- > 0;) {
    const Command& command = *line[at];
    if (!cannot_wait(command) && !urgent.contains(command.order.turn)) continue;
    for (const std::uint64_t turn : command.order.after) {
      if (by_turn.contains(turn) && !stand_apart(command, *by_turn.at(turn))) urgent.insert(turn);
    }
  }
  return urgent;
}

}  // namespace framelock
