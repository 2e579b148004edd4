// The part of check 3 that holds a fallback to its cause.
#include "drill/judge/fallbacks.h"

#include <map>

#include "drill/judge/hearing.h"
#include "drill/judge/outages.h"

namespace framelock::drill {

bool has_fallbacks(const Show& show) {
  return std::ranges::any_of(show.outputs,
                             [](const auto& output) { return !output.second.fallback.sources.empty(); });
}

Switch logged_fallback(const CommandId& id, FrameNumber frame, Id output, Sources sources) {
  return {.sender = "the fallback " + id.sender,
          .sequence = id.sequence,
          .changes = {{output, std::move(sources)}},
          .result = Result::kAck,
          .frame = frame};
}

Range<FrameNumber> run_up_to(const Switch& fallback, const Output& output, Rate rate) {
  return {fallback.frame - rate.frames_in(output.fallback.after) - rate.frames_in(kLongestDecision),
          fallback.frame - 1};
}

void check_fallbacks(Hearing& hearing, const Record& sound) {
  const Rate rate = hearing.show.rate;
  Finding& finding = hearing.verdict.checks[kCameras];
  std::map<Id, Outages> outages;
  for (const Switch& fallback : hearing.record.fallbacks) {
    const auto& [id, sources] = *fallback.changes.begin();
    const Output& output = hearing.show.outputs.at(id);
    if (!outages.contains(id)) outages.emplace(id, Outages::received(hearing.record, id));
    const FrameNumber after = rate.frames_in(output.fallback.after);
    const Range<FrameNumber> run_up = run_up_to(fallback, output, rate);
    FrameNumber outage = outages.at(id).longest(run_up);
    // One that leaves the pictures alone may be for a sound.
    if (std::ranges::equal(sources, hearing.acked.at(id, run_up.high).cameras)) {
      for (const SoundLevel& level : output.sound)
        outage = std::max(outage, Outages::received(sound, level.flow).longest(run_up));
    }
    ++finding.checked;
    if (outage < after) {
      finding.fail("{} fell back at frame {} ({:.2f} s), after only {} frames with no picture, not {}",
                   output.name, fallback.frame, hearing.seconds_in(rate.capture(fallback.frame)), outage,
                   after);
    }
  }
}

}  // namespace framelock::drill
