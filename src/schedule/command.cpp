#include "schedule/command.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "schedule/machine.h"
#include "show/show.h"
#include "wire/packed.h"

namespace framelock {
namespace {

bool is_name(const std::string& name) { return !name.empty() && name.size() <= kMaxSenderBytes; }

}  // namespace

std::uint32_t fingerprint_of(const std::string& operator_name, Action action, std::uint32_t details) {
  if (auto* take = std::get_if<Take>(&action); take != nullptr && !take->exact)
    take->not_before = take->not_after = 0;
  const Buffer bytes = pack(std::pair(operator_name, std::move(action)));
  return XXH32(bytes.data(), bytes.size(), details);
}

CommandKey key_of(const Command& command) {
  return {command.id,
          command.fingerprint ? *command.fingerprint : fingerprint_of(command.operator_name, command.action),
          command.dated};
}

std::uint64_t hash_of_sender(std::string_view sender) { return XXH64(sender.data(), sender.size(), 0); }

std::uint64_t client_of(const Command& command) {
  return command.order.client != 0 ? command.order.client : hash_of_sender(command.id.sender);
}

const Changes& changes_of(const Command& command) {
  static const Changes none;
  if (const auto* take = std::get_if<Take>(&command.action)) return take->changes;
  if (const auto* preview = std::get_if<Preview>(&command.action)) return preview->changes;
  return none;
}

std::vector<Id> outputs_of(const Command& command) {
  if (const auto* lock = std::get_if<Lock>(&command.action)) return {lock->output};
  std::vector<Id> outputs;
  for (const auto& change : changes_of(command)) outputs.push_back(change.first);
  return outputs;
}

bool has_expired(const Command& command, FrameNumber tick, Rate rate, Duration lead) {
  const Duration patience = std::clamp<Duration>(command.patience, kNoPatience, kMaxAhead) + lead;
  return tick - command.pressed > rate.frame_at(ShowTime(patience));
}

bool is_well_formed(const Command& command) {
  const Changes& changes = changes_of(command);
  const auto named = std::ranges::count_if(
      changes, [&](const auto& change) { return !command.adds_follower(change.first); });
  if (!is_name(command.id.sender) || !is_name(command.operator_name) || !is_frame(command.pressed) ||
      std::cmp_greater(named, kMaxSalvoOutputs) || std::ssize(changes) > kMaxProductionOutputs ||
      std::ranges::any_of(changes, [](const auto& change) { return change.second.size() > kMaxLevels; })) {
    return false;
  }
  if (const auto* take = std::get_if<Take>(&command.action)) {
    const auto is_in_changes = [&](const auto& pair) {
      return changes.contains(pair.first) && changes.contains(pair.second) &&
             !command.leaders.contains(pair.second);
    };
    return !changes.empty() && std::ranges::all_of(command.leaders, is_in_changes) &&
           is_frame(take->not_before) && is_frame(take->not_after) &&
           (!take->exact || take->not_before == take->not_after);
  }
  if (const auto* cancel = std::get_if<Cancel>(&command.action)) return is_name(cancel->booking.sender);
  return true;
}

std::vector<Id> things_named_by(const Command& command) {
  if (const auto* lock = std::get_if<Lock>(&command.action)) return {lock->output};
  if (const auto* cancel = std::get_if<CancelAt>(&command.action); cancel != nullptr && cancel->output)
    return {*cancel->output};
  std::vector<Id> named;
  for (const auto& [output, sources] : changes_of(command)) {
    if (command.adds_follower(output)) continue;
    named.push_back(output);
    std::ranges::copy(named_sources(sources), std::back_inserter(named));
  }
  return named;
}

bool takes_preview(const Command& command) {
  const auto* take = std::get_if<Take>(&command.action);
  return take != nullptr &&
         std::ranges::any_of(take->changes, [](const auto& change) { return change.second.empty(); });
}

bool is_cancel(const Command& command) {
  return std::holds_alternative<Cancel>(command.action) || std::holds_alternative<CancelAt>(command.action);
}

std::size_t weight_of(const Command& command) {
  // A cancel is sought on every output.
  return 8 + (is_cancel(command) ? 24 : changes_of(command).size());
}

std::string_view to_string(Result result) {
  return result == Result::kAck ? "ack" : result == Result::kRefused ? "refused" : "unknown";
}

std::vector<std::string> explain(const Warnings& warnings) {
  std::vector<std::string> sentences;
  if (warnings.no_signal) sentences.emplace_back("a camera has no signal");
  if (warnings.venue_down) sentences.emplace_back("a camera's venue is down, or cannot be reached");
  if (warnings.beyond_delay) {
    sentences.emplace_back(
        "a camera's latency or offset_ms is beyond the production's delay, so its frames come too late");
  }
  return sentences;
}

std::string explain(Reason reason) {
  switch (reason) {
    case Reason::kNone:
      return "";
    case Reason::kUnknownOutput:
      return "the routers do not have that output in this production";
    case Reason::kUnknownCamera:
      return "the routers do not have that camera in this production";
    case Reason::kWrongLayers:
      return "the output has a different number of layers";
    case Reason::kLocked:
      return "another operator has locked the output";
    case Reason::kTooLate:
      return "too late: the frame was already decided";
    case Reason::kCameraCold:
      return "the camera's frames cannot arrive in time; put it on preview first";
    case Reason::kFrameTaken:
      return "other switches have the output on every frame that this one accepts";
    case Reason::kOvertaken:
      return "a later command from the same sender reached the output first";
    case Reason::kTooFarAhead:
      return fmt::format("the frame is more than {} hours ahead", kMaxAhead / 1h);
    case Reason::kTooManyCuts:
      return fmt::format("the production already has {} recent and waiting cuts", kMaxCuts);
    case Reason::kTooManyBookings:
      return fmt::format("the production already has {} booked cuts", kMaxBookings);
    case Reason::kNoSuchBooking:
      return "there is no such booking";
    case Reason::kIdReused:
      return "a different command has already used this sender and sequence number";
    case Reason::kMalformed:
      return "the command does not fit this show";
    case Reason::kForgotten:
      return "it was pressed too long ago, or before the schedule restarted; the as-run log shows if it "
             "aired";
    case Reason::kPressedInFuture:
      return "by the routers' clocks it has not been pressed yet";
    case Reason::kNoAnswer:
      return "no router answered in time";
    case Reason::kNoClock:
      return "the desk has not locked to show time";
    case Reason::kDeskBusy:
      return "the desk has too many commands waiting for answers";
    case Reason::kIsolated:
      return "its routers have decided it, but are cut off, and others may have been ordered to take their "
             "place";
    case Reason::kReplaced:
      return "its routers may have obeyed it, but others have been ordered to take their place";
    case Reason::kLogFull:
      return "its routers have obeyed it, but have no room for the as-run log";
    case Reason::kUnnoted:
      return "its routers have decided it, but neither the third one's disk nor the desk's has saved that";
    case Reason::kSuperseded:
      return "another cut has landed since the one that the fallback would replace";
    case Reason::kNothingOnPreview:
      return "an output has nothing on preview";
    case Reason::kHeldUp:
      return "too late: it was held up for longer than its patience";
    case Reason::kSeveralBookings:
      return "several bookings have had that sender and number, so cancel by frame";
    case Reason::kLeaving:
      return "it would use a source, output or sound level that a new show file takes away, or a name that "
             "it gives to another";
  }
  return "for a reason that this version does not know";
}

}  // namespace framelock
