#include "schedule/early_forgetting.h"

#include <limits>

namespace framelock {
namespace {

/// Past so many records, one stands for every further sender.
constexpr std::size_t kMostOrigins = 5 * kMaxAnswers;
constexpr std::uint64_t kAnySender = 0;

}  // namespace

/// A record has the highest number that is forgotten, and the last frame at which a press could be a retry.
void note_early_forgetting(ScheduleState& state, const CommandId& id, FrameNumber pressed) {
  LastCommands& records = state.last_commands;
  const std::uint64_t sender = hash_of_sender(id.sender);
  const bool has_room = records.size() < kMostOrigins || records.find(sender, kOfForgottenAnswers) != nullptr;
  const std::uint64_t origin = has_room ? sender : kAnySender;
  LastCommand record = records.get(origin, kOfForgottenAnswers);
  if (record.frame < pressed) record = {};  // The sender may have started its numbers again.
  record.sequence =
      has_room ? std::max(record.sequence, id.sequence) : std::numeric_limits<std::uint64_t>::max();
  record.frame = std::max(record.frame, pressed + state.rate.frames_in(kAnswerLife));
  records.put(origin, kOfForgottenAnswers, record);
}

bool may_retry_forgotten(const ScheduleState& state, const Command& command) {
  if (command.dated != 0 || !command.order.is_numbered_by_client) return false;
  return std::ranges::any_of(
      std::array{hash_of_sender(command.id.sender), kAnySender}, [&](std::uint64_t origin) {
        const LastCommand* record = state.last_commands.find(origin, kOfForgottenAnswers);
        return record != nullptr && command.id.sequence <= record->sequence &&
               command.pressed <= record->frame;
      });
}

}  // namespace framelock
