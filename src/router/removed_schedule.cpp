#include "router/removed_schedule.h"

#include "router/production/cold_frames.h"
#include "schedule/ledger.h"
#include "schedule/sound_levels.h"
#include "wire/codec.h"

namespace framelock {
namespace {

using IsGone = std::function<bool(Id source)>;

/// A fallback only stands in for the source that was cut to.
Id source_meant(const Switch& cut, std::size_t level) {
  return is_named(cut.lost, level) ? cut.lost[level] : cut.cameras[level];
}

bool has_lost_every_camera(const OutputState& output, FrameNumber frame, const IsGone& is_gone) {
  const Switch& cut = cut_in_force(output.cuts, frame)->second;
  for (std::size_t layer = 0; layer < output.layers(); ++layer) {
    if (!is_gone(source_meant(cut, layer))) return false;
  }
  return true;
}

/// Bookings to come keep what they name, and the alarm names those that could not air. On their other levels
/// they follow the cut before.
void replace_gone_sources(OutputState& output, const Output& config, FrameNumber frame,
                          const IsGone& is_gone) {
  if (output.layers() != config.initial.size()) return;
  Sources initial = initial_sources(config);
  initial.resize(output.levels(), kFollow);
  for (std::size_t level = 0; level < initial.size(); ++level) {
    bool is_replaced = false;
    for (auto& [at, cut] : output.cuts) {
      is_replaced = at <= frame ? is_gone(source_meant(cut, level))
                                : is_replaced && !is_named(cut.on_its_levels(cut.cameras), level);
      if (!is_replaced) continue;
      cut.cameras[level] = initial[level];
      if (!cut.lost.empty()) cut.lost[level] = kNotNamed;
    }
  }
  std::erase_if(output.previews, [&](const Previewed& preview) { return is_gone(preview.source); });
}

}  // namespace

bool was_removed(const schedule::Stored& stored) {
  using schedule::Custody;
  return stored.custody == Custody::kRemoved || stored.custody == Custody::kSuccessor ||
         stored.custody == Custody::kPutBack;
}

schedule::Stored as_offered(schedule::Stored stored, const Show& show, const Production& production,
                            ShowTime now) {
  auto ledger = was_removed(stored) ? schedule::Ledger::restore(stored) : std::nullopt;
  if (!ledger || ledger->state.outputs.empty()) return stored;
  const IsGone is_gone = [&](Id source) {
    return source != kFollow && usable_source(show, production, source) == nullptr &&
           !show.stills.contains(source);
  };
  const FrameNumber frame = ledger->state.rate.frame_at(now);
  const bool is_another = std::ranges::all_of(ledger->state.outputs, [&](const auto& output) {
    return has_lost_every_camera(output.second, frame, is_gone);
  });
  for (auto& [id, output] : ledger->state.outputs) {
    if (is_another) output.locked_by.clear();
    if (const Output* config = lookup(show.outputs, id))
      replace_gone_sources(output, *config, frame, is_gone);
  }
  return {.papers = stored.papers, .snapshot = encode(*ledger), .custody = stored.custody};
}

}  // namespace framelock
