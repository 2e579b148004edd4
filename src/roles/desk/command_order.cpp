#include "desk/command_order.h"

namespace framelock {

void CommandOrder::add(const Production& production, const Command& command) {
  const Order& order = command.order;
  auto& places = places_[order.turn];
  const bool is_take = std::holds_alternative<Take>(command.action);
  const auto line_up = [&](std::uint64_t source, const Place& place) {
    const auto wait_behind = [&](Id id) {
      for (const bool of_bookings : {false, true}) {
        const LineName name{source, id, of_bookings};
        if (lines_.contains(name)) places.emplace_back(name, place);
      }
    };
    const auto join = [&](Id id) {
      for (const bool of_bookings : {false, true}) {
        if (is_take && of_bookings != command.is_booking()) continue;
        // One that comes after its sender's higher number holds up no other.
        if (std::set<Place>& line = lines_[{source, id, of_bookings}]; line.empty() || *line.rbegin() < place)
          line.insert(place);
      }
      wait_behind(id);
    };
    if (is_cancel(command)) {
      join(production.id);
      std::ranges::for_each(production.outputs, wait_behind);
    } else {
      wait_behind(production.id);
      std::ranges::for_each(outputs_of(command), join);
    }
  };
  line_up(hash_of_sender(command.id.sender), {command.id.sequence, order.turn});
  if (order.connection != 0) line_up(order.connection, {0, order.turn});
}

void CommandOrder::remove(std::uint64_t turn) {
  for (const auto& [name, place] : places_[turn]) {
    const auto line = lines_.find(name);
    if (line != lines_.end() && line->second.erase(place) > 0 && line->second.empty()) lines_.erase(line);
  }
  places_.erase(turn);
}

std::vector<std::uint64_t> CommandOrder::waited_for_by(std::uint64_t turn) const {
  std::set<std::uint64_t> turns;
  for (const auto& [name, place] : places_.at(turn)) {
    const std::set<Place>* line = lookup(lines_, name);
    if (line == nullptr) continue;
    const auto own = line->lower_bound(place);
    if (own != line->begin() && std::prev(own)->second < turn) turns.insert(std::prev(own)->second);
  }
  return {turns.begin(), turns.end()};
}

}  // namespace framelock
