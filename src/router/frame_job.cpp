#include "router/frame_job.h"

#include "media/essence.h"
#include "media/sound_bundle.h"
#include "router/needs.h"
#include "router/recipe.h"
#include "show/shuffles.h"

namespace framelock {
namespace {

const OutputCuts* cuts_of(const CutList* cut_list, Id output) {
  return cut_list != nullptr && cut_list->outputs ? lookup(*cut_list->outputs, output) : nullptr;
}

const Cut* known_cut(const CutList* cut_list, Id output, FrameNumber frame) {
  const OutputCuts* cuts = cuts_of(cut_list, output);
  if (cuts == nullptr || frame < std::max(cut_list->first, cuts->first_frame) ||
      frame > std::max(cut_list->committed, cut_list->leased))
    return nullptr;
  const Cut* cut = cut_at(*cuts, frame);
  return cut != nullptr && !cut->lacks_settings ? cut : nullptr;
}

/// For a frame that has a shuffle, or fades from one.
Layers gather_shuffled(const Recipe& recipe, bool knows_before, const std::shared_ptr<SymbolPool>& pool,
                       const auto& grain_of) {
  // The grain is null if none of its sounds has come. The flag says that all have.
  const auto gather = [&](Id source, const std::vector<ChannelPick>& picks) {
    const std::set<Id> wanted = sounds_in(picks);
    std::map<Id, GrainPtr> sounds;
    for (const Id sound : wanted) {
      if (GrainPtr grain = grain_of(sound)) sounds[sound] = std::move(grain);
    }
    const GrainPtr grain = picks.empty()                       ? grain_of(source)
                           : sounds.empty() && !wanted.empty() ? nullptr
                                                               : bundle_sounds(pool, source, picks, sounds);
    return std::pair(grain, grain && sounds.size() == wanted.size());
  };
  const Id own = recipe.flows.front();
  const auto [incoming, is_whole] = gather(own, recipe.picks);
  const auto [outgoing, is_outgoing_whole] = gather(recipe.outgoing, recipe.outgoing_picks);
  const GrainPtr silence = grain_of(Id{});
  if (!incoming || !silence) return {.grains = {nullptr}, .missing = own};
  Layers layers{.grains = {incoming, outgoing ? outgoing : silence},
                .lacks_outgoing = !is_outgoing_whole,
                .may_vary = !is_whole || !is_outgoing_whole || !knows_before,
                .lacks_channels = !is_whole,
                .lacks_own_sound = !is_whole && sounds_in(recipe.picks).contains(own) && !grain_of(own)};
  // Receivers prefer the copy that has more layers, so one that lacks less gets more.
  if (is_whole) layers.grains.resize(layers.may_vary ? 3 : 4, silence);
  return layers;
}

}  // namespace

std::optional<FrameJob> FrameJob::of(const RouterPlan& plan, const Output& output, Id flow,
                                     FrameNumber frame) {
  const CutList* cut_list = lookup(plan.cut_lists, output.production);
  const Cut* cut = known_cut(cut_list, output.id, frame);
  if (cut == nullptr) return std::nullopt;
  const Cut* before = known_cut(cut_list, output.id, frame - 1);
  return FrameJob{flow,
                  frame,
                  plan.show->productions.at(output.production).timeline(plan.show->rate, frame),
                  plan.routes.at(output.id),
                  *cut_list,
                  *cut,
                  before != nullptr ? *before : *cut,
                  before != nullptr};
}

Layers FrameJob::gather(const Show& show, const WorkerKit& kit, RouterShared& shared) const {
  const OutputFlow& config = show.output_flows.at(flow);
  const Show& settings = cut.settings_of(flow, show);
  const auto grain_of = [&](Id source) -> GrainPtr {
    if (source == Id{}) {
      const Buffer silence = write_sound({});
      return make_grain(kit.pool, 0,
                        {{config.essence == Essence::kSound ? Bytes(silence) : Bytes(kEmptyData)}});
    }
    if (!settings.stills.contains(source)) return shared.frames.get(source, frame, 1U << kit.index);
    return shared.stills.get()
        ->of(settings.digest)
        .frame_of(kit.pool, show.rate, show.outputs.at(config.output), source, frame);
  };
  const Recipe recipe = recipe_of(show, flow, cut, before);
  const std::uint32_t sources = salt_of(recipe.flows, {});
  if (!recipe.picks.empty() || !recipe.outgoing_picks.empty()) {
    Layers shuffled = gather_shuffled(recipe, knows_before, kit.pool, grain_of);
    shuffled.sources = sources;
    return shuffled;
  }
  // Each router reads stills from its own disk, and may or may not have the sound to fade from. One that has
  // it makes the preferred copy, which a twin may play without a word.
  Layers layers{
      .sources = sources,
      .may_vary = (config.essence == Essence::kSound && !knows_before) ||
                  std::ranges::any_of(recipe.flows, [&](Id id) { return settings.stills.contains(id); })};
  for (const Id source : recipe.flows) {
    if (!layers.grains.emplace_back(grain_of(source))) layers.missing = source;
  }
  if (config.essence == Essence::kData && !layers.missing)
    layers.may_vary |= is_partial_data(layers.grains.front()->bytes);
  if (recipe.outgoing == Id{} || layers.missing) return layers;
  GrainPtr outgoing = grain_of(recipe.outgoing);
  layers.lacks_outgoing = !outgoing;
  layers.may_vary |= !outgoing;
  if (outgoing) layers.grains.push_back(std::move(outgoing));
  return layers;
}

const Show& settings_at(const RouterPlan& plan, Id flow, FrameNumber frame) {
  const Show& show = *plan.show;
  const Output& output = show.outputs.at(show.output_flows.at(flow).output);
  const OutputCuts* cuts = cuts_of(lookup(plan.cut_lists, output.production), output.id);
  const Cut* cut = cuts != nullptr ? cut_at(*cuts, frame) : nullptr;
  return cut != nullptr ? cut->settings_of(flow, show) : show;
}

ShowTime when_to_fetch(const RouterPlan& plan, const ReceiptBook& receipts, const Need& need,
                       FrameNumber frame) {
  const Show& show = *plan.show;
  const std::vector<Route>* routes = lookup(plan.routes, need.output);
  // With no receiver in reach there are no receipts, and a frame that was not fetched would pass for lost.
  if (routes == nullptr || routes->empty()) return ShowTime::min();
  const Output& output = show.outputs.at(need.output);
  // A receipt may come before this router knows the frame's tick, so it goes by the cuts that it has.
  const OutputCuts* cuts = cuts_of(lookup(plan.cut_lists, output.production), output.id);
  const Cut* cut = cuts != nullptr ? cut_at(*cuts, frame) : nullptr;
  if (cut == nullptr) return ShowTime::min();
  const Cut* before = cut_at(*cuts, frame - 1);
  const std::uint32_t salt = salt_of(cut->cameras, (before != nullptr ? before : cut)->cameras);
  const ShowTime after_waiting =
      show.productions.at(output.production).timeline(show.rate, frame).standby_fetches();

  const Essence essence = show.flows.at(need.frames.flow).essence;
  ShowTime first = ShowTime::max();
  for (const Id flow : output.flows()) {
    if (show.output_flows.at(flow).essence != essence) continue;
    for (const Route& route : *routes)
      first = std::min(first, receipts.when({flow, receiver_of(route), frame, salt}, after_waiting));
  }
  return first;
}

}  // namespace framelock
