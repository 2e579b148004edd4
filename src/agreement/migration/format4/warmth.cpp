// When a camera was warm in store format 4. Never edit it: layout.h says why.
#include <utility>

#include "migration/format4/rules.h"
#include "show/show.h"

namespace framelock::format4 {
namespace {

struct Range {
  FrameNumber first = 0;
  FrameNumber end = 0;
};

bool has(const std::vector<Id>& cameras, Id camera) {
  return std::ranges::find(cameras, camera) != cameras.end();
}
void add_asked_ranges(const ScheduleState& state, const JudgedCommand& judged,
                      std::map<Id, std::vector<Range>>& by_camera) {
  if (by_camera.empty()) return;
  for (const auto& [id, output] : state.outputs) {
    for (auto cut = cut_in_force(output.cuts, state.changed - 1);
         cut != output.cuts.end() && cut->first < judged.cold; ++cut) {
      for (const Id camera : cut->second.cameras) {
        std::vector<Range>* ranges = lookup(by_camera, camera);
        if (ranges == nullptr) continue;
        const auto next = std::next(cut);
        ranges->push_back({cut->first == 0 ? output.warm_from : cut->first,
                           next == output.cuts.end() ? kForever : next->first});
      }
    }
    for (const Previewed& preview : output.previews) {
      std::vector<Range>* ranges = lookup(by_camera, preview.source);
      if (ranges != nullptr && !has(judged.shed, preview.source))
        ranges->push_back({preview.warm_from, preview.until});
    }
  }
}

FrameNumber last_of(const std::map<Id, FrameNumber>& frames) {
  FrameNumber last = 0;
  for (const auto& frame : frames) last = std::max(last, frame.second);
  return last;
}

}  // namespace

std::map<Id, FrameNumber> first_warm_frames(const ScheduleState& state, const JudgedCommand& judged,
                                            const Changes& changes) {
  std::map<Id, FrameNumber> frames;
  std::map<Id, std::vector<Range>> asked;
  for (const auto& change : changes) {
    for (const Id camera : named_sources(change.second)) {
      if (frames.emplace(camera, 0).second && (has(judged.shed, camera) || !has(judged.carried, camera)))
        asked[camera];
    }
  }
  add_asked_ranges(state, judged, asked);
  for (auto& [camera, ranges] : asked) {
    std::ranges::sort(ranges, std::greater(), &Range::end);
    const FrameNumber* sooner = lookup(judged.sooner, camera);
    FrameNumber& warm = frames[camera] = sooner != nullptr ? *sooner : judged.cold;
    for (const Range& range : ranges) {
      if (range.end >= warm) warm = std::min(warm, range.first);
    }
  }
  return frames;
}

FrameNumber first_warm_frame(const ScheduleState& state, const JudgedCommand& judged,
                             const std::vector<Id>& cameras) {
  return last_of(first_warm_frames(state, judged, {{Id{}, cameras}}));
}

FrameNumber first_warm_frame(const ScheduleState& state, const JudgedCommand& take) {
  Changes changes = changes_in(state, take.command);
  for (auto& [id, sources] : changes) {
    const OutputState* output = lookup(state.outputs, id);
    // The sounds that a fallback names are on air already, or always warm.
    if (take.command.replaces && output != nullptr) sources.resize(output->layers());
  }
  return last_of(first_warm_frames(state, take, changes));
}

}  // namespace framelock::format4
