#include "schedule/view.h"

#include <boost/pfr/ops.hpp>

#include "schedule/fallback.h"
#include "show/show.h"
#include "wire/codec.h"

namespace framelock {
namespace {

OutputView without_cuts(const OutputState& output) {
  OutputView shown{.preview = output.preview(), .locked_by = output.locked_by};
  for (const Previewed& preview : output.previews) {
    if (preview.until == kForever) shown.preview_senders.insert(preview.id.sender);
    if (preview.is_beside && preview.level < output.layers()) shown.side_previews.insert(preview.source);
  }
  return shown;
}

template <class Part>
std::uint64_t hash_of(Id output, const Part& part) {
  const Buffer bytes = encode(part);
  return XXH64(bytes.data(), bytes.size(), static_cast<std::uint64_t>(output));
}

std::uint64_t hash_without_cuts(Id id, const OutputView& output) {
  return hash_of(
      id, OutputView{{}, output.preview, output.locked_by, output.preview_senders, output.side_previews});
}

/// What makes `had` into the cuts that are in force from frame `first` on. Those before the one that was in
/// force at `settled` are not compared, if that one is the same.
void compare_cuts(const Cuts& had, const Cuts& cuts, FrameNumber first, FrameNumber settled, Cuts& put,
                  std::vector<FrameNumber>& dropped) {
  auto cut = cut_in_force(cuts, first);
  auto old = had.begin();
  for (; old != had.end() && old->first < cut->first; ++old) dropped.push_back(old->first);
  const auto is_same = [](const auto& one, const auto& other) {
    return one.first == other.first && boost::pfr::eq_fields(one.second, other.second);
  };
  if (old != had.end() && is_same(*old, *cut) && settled > cut->first &&
      is_same(*cut_in_force(had, settled), *cut_in_force(cuts, settled))) {
    old = cut_in_force(had, settled);
    cut = cut_in_force(cuts, settled);
  }
  for (; old != had.end(); ++old) {
    for (; cut != cuts.end() && cut->first < old->first; ++cut) put.insert(put.end(), *cut);
    if (cut == cuts.end() || cut->first > old->first) {
      dropped.push_back(old->first);
      continue;
    }
    if (!is_same(*old, *cut)) put.insert(put.end(), *cut);
    ++cut;
  }
  put.insert(cut, cuts.end());
}

Switch following_on(const Switch& before, Switch cut, std::size_t layers) {
  const std::size_t levels = cut.cameras.size();
  if (before.cameras.size() == levels && layers <= levels &&
      std::ranges::all_of(cut.kept, [&](Level level) { return level < levels; }))
    follow_on(before, cut, layers);
  return cut;
}

}  // namespace

const std::pair<const FrameNumber, Switch>& OutputView::cut_at(FrameNumber frame) const {
  return *cut_in_force(cuts, frame);
}

View view_between(const ScheduleState& state, FrameNumber first, FrameNumber last) {
  View view{state.changed, state.lead};
  for (const auto& [id, output] : state.outputs) {
    OutputView& shown = view.outputs[id] = without_cuts(output);
    shown.cuts.insert(cut_in_force(output.cuts, first), std::next(cut_in_force(output.cuts, last)));
  }
  return view;
}

View view_of(const ScheduleState& state, FrameNumber committed) {
  return view_between(state, committed - state.rate.frames_in(kHistory), kForever);
}

ViewChange KeptView::change_to(const ScheduleState& state, bool is_thorough) const {
  static const OutputView kNew;
  ViewChange change{.put = {state.changed, state.lead}};
  for (const auto& [id, output] : view_.outputs) {
    if (!state.outputs.contains(id)) change.dropped_outputs.push_back(id);
  }
  for (const auto& [id, output] : state.outputs) {
    const OutputView& had = view_.outputs.contains(id) ? view_.outputs.at(id) : kNew;
    OutputView put = without_cuts(output);
    std::vector<FrameNumber> dropped;
    compare_cuts(had.cuts, output.cuts, state.changed - state.rate.frames_in(kHistory),
                 is_thorough ? 0 : view_.changed, put.cuts, dropped);
    if (!dropped.empty()) change.dropped_cuts[id] = std::move(dropped);
    if (!put.cuts.empty() || hash_without_cuts(id, put) != hash_without_cuts(id, had))
      change.put.outputs[id] = std::move(put);
  }
  return change;
}

ViewChange KeptView::shortened(ViewChange change, const ScheduleState& state) const {
  for (auto& [id, output] : change.put.outputs) {
    const OutputView* had = lookup(view_.outputs, id);
    if (had == nullptr || output.cuts.empty()) continue;
    const auto layers = static_cast<Level>(state.outputs.at(id).layers());
    Switch before = output.cuts.begin()->second;
    for (auto cut = std::next(output.cuts.begin()); cut != output.cuts.end();) {
      const auto old = had->cuts.find(cut->first);
      const bool is_carried = old != had->cuts.end() &&
                              boost::pfr::eq_fields(following_on(before, old->second, layers), cut->second);
      before = cut->second;
      if (!is_carried) {
        ++cut;
        continue;
      }
      std::vector<CarriedCuts>& runs = change.carried[id];
      if (runs.empty() || runs.back().last != std::prev(old)->first) runs.push_back({cut->first, 0, layers});
      runs.back().last = cut->first;
      cut = output.cuts.erase(cut);
    }
  }
  return change;
}

ViewChange KeptView::restored(ViewChange change) const {
  for (const auto& [id, runs] : std::exchange(change.carried, {})) {
    const OutputView* had = lookup(view_.outputs, id);
    OutputView* put = lookup(change.put.outputs, id);
    if (had == nullptr || put == nullptr || put->cuts.empty()) continue;
    for (const CarriedCuts& run : runs) {
      for (auto old = had->cuts.lower_bound(run.first); old != had->cuts.end() && old->first <= run.last;
           ++old)
        put->cuts.emplace(old->first, following_on(put->cut_at(old->first).second, old->second, run.layers));
    }
  }
  return change;
}

std::uint64_t KeptView::digest_after(const ViewChange& change) const {
  std::uint64_t digest = digest_ + change.put.lead.count() - view_.lead.count();
  const auto drop_cut = [&](Id id, FrameNumber frame) {
    const OutputView* had = lookup(view_.outputs, id);
    if (had != nullptr && had->cuts.contains(frame)) digest -= hash_of(id, *had->cuts.find(frame));
  };
  for (const Id id : change.dropped_outputs) {
    const OutputView* had = lookup(view_.outputs, id);
    if (had == nullptr) continue;
    digest -= hash_without_cuts(id, *had);
    for (const auto& cut : had->cuts) digest -= hash_of(id, cut);
  }
  for (const auto& [id, frames] : change.dropped_cuts) {
    for (const FrameNumber frame : frames) drop_cut(id, frame);
  }
  for (const auto& [id, put] : change.put.outputs) {
    if (const OutputView* had = lookup(view_.outputs, id)) digest -= hash_without_cuts(id, *had);
    digest += hash_without_cuts(id, put);
    for (const auto& cut : put.cuts) {
      drop_cut(id, cut.first);
      digest += hash_of(id, cut);
    }
  }
  return digest;
}

void KeptView::apply(const ViewChange& change) {
  digest_ = digest_after(change);
  view_.changed = change.put.changed;
  view_.lead = change.put.lead;
  for (const Id id : change.dropped_outputs) view_.outputs.erase(id);
  for (const auto& [id, frames] : change.dropped_cuts) {
    OutputView* output = lookup(view_.outputs, id);
    if (output == nullptr) continue;
    for (const FrameNumber frame : frames) output->cuts.erase(frame);
  }
  for (const auto& [id, put] : change.put.outputs) {
    OutputView& output = view_.outputs[id];
    Cuts cuts = std::move(output.cuts);
    for (const auto& [frame, cut] : put.cuts) cuts[frame] = cut;
    output = {std::move(cuts), put.preview, put.locked_by, put.preview_senders, put.side_previews};
  }
}

}  // namespace framelock
