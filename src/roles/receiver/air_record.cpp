#include "receiver/air_record.h"

#include <fmt/core.h>

namespace framelock {
namespace {

using enum Air::State;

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
  // The alarm outlasts one packet that a full queue has dropped by seconds.
  const auto hardly_refused = std::ranges::count_if(outlet.metrics, [&](const Metric& metric) {
    return metric.name == "rtp_out_recent_refused_frames" && metric.labels.at("output") == name &&
           metric.value < Misses::kMissesOfAFailure;
  });
  auto refusals_that_count = std::max(senders, 1) - hardly_refused;
  for (const Alarm& alarm : outlet.alarms) {
    if (alarm.subject != name) continue;
    if (alarm.kind == "rtp_out_setup" && unsent > 0) {
      if (unsent >= senders) return {kAbsent, alarm.text};
      if (air.state != kFrozen) air = {kAbsent, alarm.text, 0, true};
    }
    // Each sender raises its own.
    if (alarm.kind == "rtp_out_stalled" || (alarm.kind == "rtp_out_refused" && refusals_that_count-- > 0)) {
      if (--working <= 0) return {kAbsent, alarm.text};
      if (air.state != kFrozen) air = {kAbsent, alarm.text, 0, true};
    }
    if (alarm.kind == "rtp_out_format") air = {kFrozen, alarm.text};
  }
  return air;
}

}  // namespace

void AirRecord::note(MonoTime now, const PlayoutOutcome& handed) {
  Recent& recent = flows_[handed.output];
  const bool is_missed = handed.how != PlayoutResult::kPicture || !handed.unfit.empty();
  for (std::uint32_t frame = 0; frame < std::min(handed.frames, 32U); ++frame)
    recent.misses.missed = recent.misses.missed << 1U | (is_missed ? 1U : 0U);
  recent.misses.newest =
      handed.how == PlayoutResult::kSkipped ? recent.misses.newest + handed.frames : handed.frame;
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
  if (picture->misses.is_failing() || picture->last_played == 0) {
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
    const Air own = sound->misses.is_failing() ? Air{kSilent, cause_of(sound->last_miss)}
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

std::optional<FailingLeg> AirRecord::failing_leg(MonoTime now, const Show& show, const Output& output,
                                                 const Status& outlet) const {
  FailingLeg leg;
  AirRecord flawless;
  for (const Id id : output.flows()) {
    const Recent* recent = lookup(flows_, id);
    if (recent == nullptr || show.output_flows.at(id).essence == Essence::kData) continue;
    leg.flows.push_back(recent->misses);
    (flawless.flows_[id] = *recent).misses = {};
  }
  if (std::ranges::none_of(leg.flows, &Misses::is_failing)) return std::nullopt;
  leg.otherwise = flawless.judge(now, show, output, outlet);
  return leg;
}

}  // namespace framelock
