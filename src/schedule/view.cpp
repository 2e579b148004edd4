#include "schedule/view.h"

namespace framelock {

const std::pair<const FrameNumber, Switch>& OutputView::cut_at(FrameNumber frame) const {
  return *cut_in_force(cuts, frame);
}

View view_of(const ScheduleState& state, FrameNumber committed) {
  View view{state.changed, state.lead};
  for (const auto& [id, output] : state.outputs) {
    OutputView& shown = view.outputs[id];
    shown.cuts.insert(cut_in_force(output.cuts, committed - state.rate.frames_in(kHistory)),
                      output.cuts.end());
    shown.preview = output.preview();
    for (const Previewed& preview : output.previews) {
      if (preview.until != kForever) continue;
      shown.previewed_by = preview.id.sender.substr(0, preview.id.sender.find('/'));
    }
    shown.locked_by = output.locked_by;
  }
  return view;
}

}  // namespace framelock
