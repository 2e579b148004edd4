#include "tally/lamps.h"

#include "schedule/sound_levels.h"
#include "show/shuffles.h"

namespace framelock {
namespace {

class LampLighter {
 public:
  explicit LampLighter(const Routing& routing) : routing_(routing) {}

  /// `source` is on air, or else on preview, for the frames from `first` to `last`.
  void light(Id source, Lamp colour, FrameNumber first, FrameNumber last) {
    if (!followed_.emplace(source, colour, first, last).second) return;
    if (Lamp& lamp = lamps[source]; lamp != Lamp::kRed) lamp = colour;
    const Crosspoints* crosspoints = lookup(routing_, source);
    if (crosspoints == nullptr) return;
    const auto& program = crosspoints->program;
    for (auto cut = program.begin(); cut != program.end() && cut->first <= last; ++cut) {
      const FrameNumber until = std::next(cut) == program.end() ? last : std::next(cut)->first - 1;
      if (until < first) continue;
      for (const Id shown : cut->second)
        light(shown, colour, std::max(first, cut->first), std::min(last, until));
    }
    if (colour != Lamp::kRed) return;
    for (const Id next : crosspoints->preview) light(next, Lamp::kGreen, first, last);
  }

  Lamps lamps;

 private:
  const Routing& routing_;
  /// Many outputs may take the same one. During a reload, two files may even make a loop between them.
  std::set<std::tuple<Id, Lamp, FrameNumber, FrameNumber>> followed_;
};

}  // namespace

void add_routing(const Show& show, const Production& production, const View& view, Routing& routing) {
  for (const Id id : production.outputs) {
    const Output& output = show.outputs.at(id);
    const OutputView* seen = lookup(view.outputs, id);
    if (seen == nullptr || !(output.is_on_air || show.cameras.contains(id))) continue;
    const auto layers_of = [&](const Sources& sources) {
      const auto layers = cameras_in(output, sources);
      return named_sources({layers.begin(), layers.end()});
    };
    routing[id].preview = layers_of(seen->preview);
    std::ranges::copy(seen->side_previews, std::back_inserter(routing[id].preview));
    for (const auto& [frame, cut] : seen->cuts) routing[id].program[frame] = layers_of(cut.cameras);
    for (std::size_t level = 0; level < output.sound.size(); ++level) {
      Crosspoints& sound = routing[output.sound[level].flow];
      const auto heard_with = [&](const Sources& sources, const Sources& under) {
        const Heard heard = heard_on(show, output, sources, level, under);
        const std::set<Id> picked = sounds_in(heard.picks);
        return picked.empty() ? named_sources({heard.source}) : std::vector(picked.begin(), picked.end());
      };
      const bool has_preview = !named_sources({sound_entry(output, seen->preview, level, kNotNamed)}).empty();
      sound.preview = has_preview ? heard_with(seen->preview, {}) : std::vector<Id>{};
      for (const auto& [frame, cut] : seen->cuts) sound.program[frame] = heard_with(cut.cameras, cut.under);
    }
  }
}

Lamps lit_sources(const Show& show, const std::vector<Id>& productions, const Routing& routing,
                  ShowTime now) {
  LampLighter lighter(routing);
  for (const Id id : productions) {
    const Production& production = show.productions.at(id);
    const FrameNumber aired = production.first_due_from(show.rate, now) - 1;
    for (const Id output : production.outputs) {
      if (!show.outputs.at(output).is_on_air) continue;
      for (const Id flow : show.outputs.at(output).flows()) {
        const Crosspoints* crosspoints = lookup(routing, flow);
        const Lamp colour = crosspoints == nullptr ? Lamp::kRed : crosspoints->at_mixer.value_or(Lamp::kRed);
        if (colour != Lamp::kOff) lighter.light(flow, colour, aired, show.rate.frame_at(now));
      }
    }
  }
  return std::move(lighter.lamps);
}

std::set<Id> with_upstream(const Show& show, const std::vector<Id>& productions) {
  std::set<Id> found;
  for (std::vector<Id> open = productions; !open.empty();) {
    const Id id = open.back();
    open.pop_back();
    if (!found.insert(id).second) continue;
    for (const Id venue : show.productions.at(id).venues) {
      for (const Id source : show.sites.at(venue).cameras) {
        if (const Output* output = lookup(show.outputs, source)) open.push_back(output->production);
      }
    }
  }
  return found;
}

}  // namespace framelock
