#include "desk/api/pictures/stand_ins.h"

namespace framelock {
namespace {

/// One that no router confirms may show the wrong camera.
const OutputView* live_view(const Snapshot& snapshot, const Output& output) {
  return snapshot.is_live(output.production) ? snapshot.view(output) : nullptr;
}

}  // namespace

Id stand_in(const Snapshot& snapshot, Id source, FrameNumber frame) {
  if (!snapshot.show->cameras.contains(source)) return {};
  const Output* output = lookup(snapshot.show->outputs, source);
  if (output == nullptr) return source;
  const OutputView* view = live_view(snapshot, *output);
  return view != nullptr ? stand_in(snapshot, view->cut_at(frame).second.cameras.front(), frame) : Id{};
}

void StandIns::add(const Snapshot& snapshot, Id source, FrameNumber first) {
  constexpr Duration kAskAhead = 1s;
  if (!snapshot.show->cameras.contains(source)) return;
  const Output* output = lookup(snapshot.show->outputs, source);
  if (output == nullptr) return void(cameras.insert(source));
  productions.insert(output->production);
  const OutputView* view = live_view(snapshot, *output);
  if (view == nullptr) return;
  const FrameNumber last = snapshot.frame().value_or(first) + snapshot.show->rate.frames_in(kAskAhead);
  for (auto cut = view->cuts.find(view->cut_at(first).first); cut != view->cuts.end() && cut->first <= last;
       ++cut)
    add(snapshot, cut->second.cameras.front(), first);
  if (!view->preview.empty()) add(snapshot, view->preview.front(), first);
}

}  // namespace framelock
