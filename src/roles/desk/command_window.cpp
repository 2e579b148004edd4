#include "desk/command_window.h"

namespace framelock {

void CommandWindow::add(const Command& command) {
  const std::uint64_t turn = command.order.turn;
  const Entry& entry = entries_[turn] = {hash_of_sender(command.id.sender), weight_of(command),
                                         command.patience == kNoPatience};
  Lane& lane = lane_of(entry);
  bool may_pass = false;
  if (!entry.has_expired) {
    std::size_t& own = fresh_by_sender_[entry.sender];
    // One that got in ahead of what it waits for would only take up room.
    may_pass =
        own < kOwnRoom && lane.used < 2 * lane.room &&
        std::ranges::none_of(command.order.after, [&](auto other) { return lane.waiting.contains(other); });
    own += entry.weight;
  }
  lane.waiting.insert(turn);
  if (may_pass || lane.used < lane.room) admit(lane, turn);
}

void CommandWindow::remove(std::uint64_t turn) {
  const auto held = entries_.extract(turn);
  if (held.empty()) return;
  const Entry& entry = held.mapped();
  Lane& lane = lane_of(entry);
  if (lane.waiting.erase(turn) == 0) lane.used -= entry.weight;
  if (!entry.has_expired && (fresh_by_sender_.at(entry.sender) -= entry.weight) == 0)
    fresh_by_sender_.erase(entry.sender);
  while (!lane.waiting.empty() && lane.used < lane.room) admit(lane, *lane.waiting.begin());
}

void CommandWindow::admit(Lane& lane, std::uint64_t turn) {
  lane.waiting.erase(turn);
  lane.used += entries_.at(turn).weight;
  admitted_.push_back(turn);
}

}  // namespace framelock
