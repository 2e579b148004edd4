#include "schedule/warmth.h"

#include <algorithm>

#include "show/show.h"

namespace framelock {
namespace {

struct Range {
  FrameNumber first = 0;
  FrameNumber end = 0;
};

bool has(const std::vector<Id>& cameras, Id camera) {
  return std::ranges::find(cameras, camera) != cameras.end();
}

/// What routers are asking for now. A range that has since been cut short may have been sent further, but the
/// venue is free to have stopped, so only what is left of it counts.
std::vector<Range> asked_ranges(const ScheduleState& state, Id camera, FrameNumber cold, bool shed) {
  std::vector<Range> ranges;
  for (const auto& [id, output] : state.outputs) {
    for (auto cut = output.cuts.begin(); cut != output.cuts.end() && cut->first < cold; ++cut) {
      if (!has(cut->second.cameras, camera)) continue;
      const auto next = std::next(cut);
      ranges.push_back({cut->first == 0 ? output.warm_from : cut->first,
                        next == output.cuts.end() ? kForever : next->first});
    }
    for (const Previewed& preview : output.previews) {
      if (!shed && preview.source == camera) ranges.push_back({preview.warm_from, preview.until});
    }
  }
  return ranges;
}

FrameNumber first_warm_frame(const ScheduleState& state, const JudgedCommand& judged, Id camera) {
  const bool shed = has(judged.shed, camera);
  if (!shed && has(judged.carried, camera)) return 0;
  std::vector<Range> ranges = asked_ranges(state, camera, judged.cold, shed);
  std::ranges::sort(ranges, std::greater(), &Range::end);
  FrameNumber warm = judged.cold;
  for (const Range& range : ranges) {
    if (range.end >= warm) warm = std::min(warm, range.first);
  }
  return warm;
}

}  // namespace

FrameNumber first_warm_frame(const ScheduleState& state, const JudgedCommand& judged,
                             const std::vector<Id>& cameras) {
  FrameNumber warm = 0;
  for (const Id camera : cameras) warm = std::max(warm, first_warm_frame(state, judged, camera));
  return warm;
}

FrameNumber first_warm_frame(const ScheduleState& state, const JudgedCommand& take) {
  FrameNumber warm = 0;
  for (auto& [id, sources] : changes_in(state, take.command)) {
    const OutputState* output = lookup(state.outputs, id);
    // The sounds that a fallback names are on air already, or always warm.
    if (take.command.replaces && output != nullptr) sources.resize(output->layers());
    warm = std::max(warm, first_warm_frame(state, take, named_sources(sources)));
  }
  return warm;
}

}  // namespace framelock
