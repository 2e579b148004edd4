// Any text is either refused with an InputError, or is a drill that can be staged, scripted and judged.
#include "drill/file/drill_file.h"
#include "drill/judge/judge.h"
#include "drill/operators/script.h"
#include "drill/plan/staging.h"
#include "show/input_error.h"

namespace framelock::drill {
namespace {

/// Large drills are legal, but would spend the fuzzer's time on repetition.
bool is_small(const Drill& drill) {
  double size = drill.operators.per_minute * to_seconds(drill.duration) / 60 + drill.operators.count;
  for (const Event& event : drill.events) size += 1 + event.switches;
  for (const SiteSpec& venue : drill.venues) size += 10 * venue.cameras;
  for (const SiteSpec& hub : drill.hubs) size += 50 * hub.routers;
  for (const ProductionSpec& production : drill.productions) size += 10 * production.outputs;
  return size < 2000;
}

void stage(const Drill& drill) {
  const Staging staging(drill);
  staging.emulator_plan();
  const ShowPtr show = staging.whole_show(staging.opening());
  const Script script = write_script(drill, *show);
  const ShowTime start(500'000h);
  Record record;
  for (const Cue& cue : script.cues) record.switches.push_back(script.entry(*show, cue, start + cue.at));
  judge(*show, Terms::of(drill, {start, start + 1s}), record);
}

}  // namespace
}  // namespace framelock::drill

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  try {
    const auto drill = framelock::drill::parse_drill({reinterpret_cast<const char*>(data), size});
    if (framelock::drill::is_small(drill)) framelock::drill::stage(drill);
  } catch (const framelock::InputError&) {
    return 0;
  }
  return 0;
}
