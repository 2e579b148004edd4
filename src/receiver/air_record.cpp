#include "receiver/air_record.h"

#include <fmt/core.h>

#include <bit>

namespace framelock {
namespace {

using enum Air::State;

/// Of the last 32 frames. A stray repeat is a matter for an alarm, and not for a director's monitor.
constexpr int kMissesOfAFailure = 5;
constexpr Duration kStoppedAfter = 400ms;
/// Longer than the gap at a cut or between two words, and short enough to be told within a second.
constexpr Duration kSilentAfter = 500ms;

const char* cause_of(PlayoutResult miss) {
  switch (miss) {
    case PlayoutResult::kPicture:
      return "its source has another format";
    case PlayoutResult::kMarked:
      return "its source does not reach the routers in time";
    case PlayoutResult::kIncomplete:
      return "packets are lost between the routers and the receiver";
    case PlayoutResult::kSilent:
      return "nothing comes from the routers";
    case PlayoutResult::kSkipped:
      return "the receiver is held up";
    case PlayoutResult::kLeftToTwin:
      break;
  }
  return "the receiver cannot tell what its twin sends";
}

/// A frame that was handed on may still not leave the machine.
Air judge_outlet(const Status& outlet, const std::string& name) {
  const auto unsent = std::ranges::count_if(outlet.metrics, [&](const Metric& metric) {
    return metric.name == "rtp_out_packets_total" && metric.value == 0 && metric.labels.at("output") == name;
  });
  int senders = 0;
  int off = 0;
  for (const Metric& metric : outlet.metrics) {
    if (metric.name != "rtp_out_switched_off" || metric.labels.at("output") != name) continue;
    ++senders;
    off += metric.value > 0 ? 1 : 0;
  }
  if (off > 0 && off == senders) return {kAbsent, "a control system has switched its sender off"};
  Air air;
  if (off > 0)
    air = {kAbsent, fmt::format("a control system has switched off {} of its {} senders", off, senders), 0,
           true};
  int working = senders - off;
  for (const Alarm& alarm : outlet.alarms) {
    if (alarm.subject != name) continue;
    if (alarm.kind == "rtp_out_setup" && unsent > 0) {
      if (unsent >= senders) return {kAbsent, alarm.text};
      if (air.state != kFrozen) air = {kAbsent, alarm.text, 0, true};
    }
    // Each sender raises its own.
    if (alarm.kind == "rtp_out_refused") {
      if (--working <= 0) return {kAbsent, alarm.text};
      if (air.state != kFrozen) air = {kAbsent, alarm.text, 0, true};
    }
    if (alarm.kind == "rtp_out_format") air = {kFrozen, alarm.text};
  }
  return air;
}

}  // namespace

bool AirRecord::Recent::is_failing() const { return std::popcount(missed) >= kMissesOfAFailure; }

void AirRecord::note(MonoTime now, const PlayoutOutcome& handed) {
  Recent& recent = flows_[handed.output];
  const bool is_missed = handed.how != PlayoutResult::kPicture || !handed.unfit.empty();
  for (std::uint32_t frame = 0; frame < std::min(handed.frames, 32U); ++frame)
    recent.missed = recent.missed << 1U | (is_missed ? 1U : 0U);
  recent.handed_at = now;
  if (!handed.is_silence) recent.heard_at = now;
  if (is_missed) {
    recent.last_miss = handed.how;
  } else {
    recent.last_played = handed.frame;
  }
}

Air AirRecord::judge(MonoTime now, const Show& show, const Output& output, const Status& outlet) const {
  const Recent* picture = lookup(flows_, output.id);
  if (picture == nullptr || now - picture->handed_at > kStoppedAfter)
    return {kAbsent, "the receiver hands on no frames"};
  if (picture->is_failing() || picture->last_played == 0) {
    const bool repeats = picture->last_played != 0 && picture->last_miss != PlayoutResult::kSkipped &&
                         picture->last_miss != PlayoutResult::kLeftToTwin;
    return {repeats ? kFrozen : kAbsent, cause_of(picture->last_miss), repeats ? picture->last_played : 0};
  }
  // What only some viewers lack must not hide what all do.
  Air air = judge_outlet(outlet, output.name);
  if (air.state != kOnAir && !air.is_partial) return air;
  for (const Id id : output.flows()) {
    const OutputFlow& flow = show.output_flows.at(id);
    const Recent* sound = lookup(flows_, id);
    if (flow.essence != Essence::kSound || sound == nullptr) continue;
    const Air own = sound->is_failing() ? Air{kSilent, cause_of(sound->last_miss)}
                                        : judge_outlet(outlet, show.name_of(id));
    if (own.state == kOnAir || (own.is_partial && air.is_partial)) continue;
    air = {kSilent, fmt::format("sound {}: {}", flow.level + 1, own.cause), 0, own.is_partial};
    if (!air.is_partial) return air;
  }
  const auto is_silent = [&](const SoundLevel& level) {
    const Recent* sound = lookup(flows_, level.flow);
    return sound != nullptr && sound->handed_at - sound->heard_at >= kSilentAfter;
  };
  if (!output.sound.empty() && std::ranges::all_of(output.sound, is_silent))
    return {kSilent, "every sound level carries only silence"};
  // One level alone may be meant to be silent, as a commentator's is, and those who hear another fare better.
  if (const auto level = std::ranges::find_if(output.sound, is_silent);
      level != output.sound.end() && air.state == kOnAir)
    return {kSilent, fmt::format("sound {} carries only silence", level - output.sound.begin() + 1), 0, true};
  return air;
}

}  // namespace framelock
