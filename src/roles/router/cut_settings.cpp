#include "router/cut_settings.h"

namespace framelock {

bool knows(const Show& show, Id output, const Sources& sources) {
  return show.outputs.contains(output) && std::ranges::all_of(named_sources(sources), [&](Id source) {
           return show.flows.contains(source) || show.stills.contains(source) ||
                  show.shuffles.contains(source);
         });
}

void CutSettings::give(Id output, FrameNumber first, FrameNumber end, std::vector<Cut>& cuts) const {
  if (files.empty() || (files.rbegin()->first <= first && files.rbegin()->second == shows.back()->digest))
    return;
  for (auto file = files.upper_bound(first); file != files.end() && file->first < end; ++file) {
    const auto after = std::ranges::upper_bound(cuts, file->first, {}, &Cut::frame);
    if (after == cuts.begin() || std::prev(after)->frame == file->first) continue;
    const Cut& before = *std::prev(after);
    cuts.insert(after, {.frame = file->first,
                        .cameras = before.cameras,
                        .continues = before.continues.value_or(before.frame),
                        .under = before.under});
  }
  for (Cut& cut : cuts) choose(output, std::max(cut.frame, first), cut);
}

/// A source or output that a version adds may be used before that version's frame. It then brings its own
/// settings.
void CutSettings::choose(Id output, FrameNumber frame, Cut& cut) const {
  auto file = files.upper_bound(frame);
  for (file = file == files.begin() ? file : std::prev(file); file != files.end(); ++file) {
    const auto show = std::ranges::find(shows, file->second, &Show::digest);
    cut.lacks_settings = show == shows.end();
    if (cut.lacks_settings) return;
    cut.settings = file->second != shows.back()->digest ? *show : nullptr;
    if (knows(**show, output, cut.cameras)) return;
  }
}

}  // namespace framelock
