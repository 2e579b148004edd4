// What a fallback did in store format 4. Never edit it: layout.h says why.
#include <utility>

#include "migration/format4/rules.h"
#include "show/show.h"

namespace framelock::format4 {
namespace {

Id lost_on(const Switch& cut, std::size_t level) {
  return level < cut.lost.size() ? cut.lost[level] : kNotNamed;
}
std::size_t holding_layer(const Switch& cut, std::size_t level) {
  const auto first =
      static_cast<std::size_t>(std::ranges::find(cut.lost, cut.lost[level]) - cut.lost.begin());
  const auto number = static_cast<std::size_t>(cut.lost[level]);
  return number < std::min(level, kMaxLayers) ? number : first;
}
Id held_by(const Switch& cut, std::size_t layer) {
  const bool is_first =
      std::cmp_equal(std::ranges::find(cut.lost, cut.lost[layer]) - cut.lost.begin(), layer);
  return is_first ? cut.lost[layer] : static_cast<Id>(layer);
}

bool is_overruled(const Switch& cut, Level level) {
  return lost_on(cut, level) != kNotNamed && lost_on(cut, level) == cut.cameras[level];
}

Id stands_in_for(const Switch& cut, Level level) {
  return is_overruled(cut, level) ? kNotNamed : lost_on(cut, level);
}

bool is_on_spare(const Switch& cut, std::size_t level) { return lost_on(cut, level) == kFollow; }

}  // namespace

bool is_held(const Switch& cut, std::size_t level) {
  return lost_on(cut, level) != kNotNamed && !is_on_spare(cut, level);
}

void follow_on(const Switch& before, Switch& cut, std::size_t layers) {
  for (const Level level : cut.kept) cut.cameras[level] = before.cameras[level];
  cut.lost.clear();
  if (before.lost.empty() && !cut.fallback) return;
  cut.lost.resize(cut.cameras.size(), kNotNamed);
  const auto is_kept = [&](std::size_t level) { return std::ranges::count(cut.kept, level) > 0; };
  Id first_lost = kNotNamed;  // To this very cut.
  for (std::size_t level = 0; level < layers; ++level) {
    const Id was = lost_on(before, level);
    const Id source = cut.cameras[level];
    if (is_kept(level) || (was == source && !cut.fallback && !cut.is_booking())) {
      cut.lost[level] = was;
    } else if (cut.fallback && was != source) {
      cut.lost[level] = was != kNotNamed ? was : before.cameras[level];
      if (first_lost == kNotNamed) first_lost = held_by(cut, level);
    }
  }
  const bool is_for_sound =
      cut.fallback &&
      std::cmp_equal(std::ranges::count_if(cut.kept, [&](Level level) { return level < layers; }), layers);
  for (std::size_t level = layers; level < cut.cameras.size(); ++level) {
    if (is_kept(level) ? is_on_spare(before, level) : is_for_sound && cut.cameras[level] != kFollow) {
      cut.lost[level] = kFollow;
    } else if (!is_kept(level)) {
      // A fallback that goes back to the operator's own camera takes the sound with it.
      if (cut.fallback && first_lost == kNotNamed) cut.cameras[level] = kFollow;
      if (cut.cameras[level] != kFollow) cut.lost[level] = first_lost;
    } else if (is_held(before, level)) {
      const std::size_t layer = holding_layer(before, level);
      if (stands_in_for(cut, static_cast<Level>(layer)) != kNotNamed) {
        cut.lost[level] = held_by(cut, layer);
      } else {
        cut.cameras[level] = kFollow;
      }
    }
  }
  if (std::ranges::count(cut.lost, kNotNamed) == std::ssize(cut.lost)) cut.lost.clear();
}

bool is_superseded(const ScheduleState& state, const Command& command, FrameNumber landing) {
  return command.replaces && std::ranges::any_of(changes_of(command), [&](const auto& change) {
           const Cuts& cuts = state.outputs.at(change.first).cuts;
           return cut_in_force(cuts, landing)->first != *command.replaces ||
                  std::any_of(cuts.upper_bound(landing), cuts.end(),
                              [](const auto& later) { return !later.second.is_booking(); });
         });
}

void void_fallbacks_after(Cuts& cuts, FrameNumber frame) {
  for (auto cut = cuts.upper_bound(frame); cut != cuts.end();)
    cut = cut->second.fallback ? cuts.erase(cut) : std::next(cut);
}

}  // namespace framelock::format4
