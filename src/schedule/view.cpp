#include "schedule/view.h"

#include "show/show.h"

namespace framelock {
namespace {

/// A desk's rundown may lag, so it holds nothing that airs this soon.
constexpr Duration kRundownBegins = 5s;

}  // namespace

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
      if (preview.until == kForever) shown.preview_senders.insert(preview.id.sender);
    }
    shown.locked_by = output.locked_by;
  }
  return view;
}

Rundown extract_rundown(View& view, Rate rate) {
  Rundown rundown;
  for (auto& [id, output] : view.outputs) {
    for (auto cut = output.cuts.upper_bound(view.changed + rate.frames_in(kRundownBegins));
         cut != output.cuts.end();) {
      const auto here = cut++;
      if (here->second.is_booking() && here != output.cuts.begin())
        rundown[id].insert(output.cuts.extract(here));
    }
  }
  return rundown;
}

void merge_rundown(View& view, const Rundown& rundown, Rate rate) {
  for (const auto& [id, cuts] : rundown) {
    if (OutputView* output = lookup(view.outputs, id))
      output->cuts.insert(cuts.upper_bound(view.changed + rate.frames_in(kRundownBegins)), cuts.end());
  }
}

}  // namespace framelock
