#include "router/frame_job.h"

#include "media/essence.h"
#include "media/sound_bundle.h"
#include "router/needs.h"
#include "show/shuffles.h"

namespace framelock {
namespace {

const Cut* known_cut(const OutputCuts* cuts, const AirableFrames& airable, FrameNumber frame) {
  if (cuts == nullptr || frame < std::max(airable.first, cuts->first_frame) ||
      frame > std::max(airable.committed, airable.leased))
    return nullptr;
  const Cut* cut = cut_at(*cuts, frame);
  return cut != nullptr && !cut->lacks_settings ? cut : nullptr;
}

void gather_plain(const Recipe& recipe, const auto& grain_of, Layers& layers) {
  for (const Id source : recipe.flows) {
    if (!layers.grains.emplace_back(grain_of(source))) layers.missing = source;
  }
  if (layers.missing) return;
  if (recipe.essence == Essence::kData) layers.may_vary |= is_partial_data(layers.grains.front()->bytes);
  if (recipe.outgoing == Id{}) return;
  GrainPtr outgoing = grain_of(recipe.outgoing);
  layers.lacks_outgoing = !outgoing;
  layers.may_vary |= !outgoing;
  if (outgoing) layers.grains.push_back(std::move(outgoing));
}

/// For a frame that has a shuffle, or fades from one.
Layers gather_shuffled(const Recipe& recipe, bool knows_before, const std::shared_ptr<SymbolPool>& pool,
                       const auto& grain_of) {
  std::vector<Id> absent;
  // The grain is null if none of its sounds has come. The flag says that all have.
  const auto gather = [&](Id source, const std::vector<ChannelPick>& picks) {
    const std::set<Id> wanted = sounds_in(picks);
    std::map<Id, GrainPtr> sounds;
    for (const Id sound : wanted) {
      if (GrainPtr grain = grain_of(sound)) {
        sounds[sound] = std::move(grain);
      } else {
        absent.push_back(sound);
      }
    }
    const GrainPtr grain = picks.empty()                       ? grain_of(source)
                           : sounds.empty() && !wanted.empty() ? nullptr
                                                               : bundle_sounds(pool, source, picks, sounds);
    if (picks.empty() && !grain) absent.push_back(source);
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
                .lacks_own_sound = std::ranges::count(absent, recipe.own) > 0,
                .absent_sounds = absent};
  // Receivers prefer the copy that has more layers, so one that lacks less gets more.
  if (is_whole) layers.grains.resize(layers.may_vary ? 3 : 4, silence);
  return layers;
}

/// Calls `visit` with each flow of the output that a source of this essence can go into, and each receiver.
void for_each_copy(const PlannedOutput& output, Essence essence, const auto& visit) {
  const Output& config = *output.config;
  for (const Route& route : *output.routes) {
    if (essence == Essence::kPicture) visit(config.id, receiver_of(route));
    if (essence == Essence::kData && config.data) visit(config.data->flow, receiver_of(route));
    if (essence != Essence::kSound) continue;
    for (const SoundLevel& level : config.sound) visit(level.flow, receiver_of(route));
  }
}

}  // namespace

PlannedOutput::PlannedOutput(const RouterPlan& plan, Id id)
    : show(plan.show.get()),
      config(&show->outputs.at(id)),
      production(&show->productions.at(config->production)),
      routes(&plan.routes.at(id)),
      cut_list(lookup(plan.cut_lists, config->production)),
      cuts(cut_list != nullptr && cut_list->outputs ? lookup(*cut_list->outputs, id) : nullptr) {}

const Show& PlannedOutput::settings_at(Id flow, FrameNumber frame) const {
  const Cut* cut = cuts != nullptr ? cut_at(*cuts, frame) : nullptr;
  return cut != nullptr ? cut->settings_of(flow, *show) : *show;
}

bool PlannedOutput::is_like(const PlannedOutput& other) const {
  return show == other.show && cuts == other.cuts && have_same_receivers(*routes, *other.routes) &&
         (cuts == nullptr || cut_list->holders == other.cut_list->holders);
}

bool have_same_receivers(const std::vector<Route>& one, const std::vector<Route>& other) {
  return std::ranges::equal(one, other, {}, receiver_of, receiver_of);
}

std::optional<FrameJob> FrameJob::of(const PlannedOutput& output, const AirableFrames& airable, Id flow,
                                     FrameNumber frame) {
  const Cut* cut = known_cut(output.cuts, airable, frame);
  if (cut == nullptr) return std::nullopt;
  const Cut* before = known_cut(output.cuts, airable, frame - 1);
  return FrameJob{.flow = flow,
                  .frame = frame,
                  .timeline = output.timeline(frame),
                  .output = output,
                  .cut = *cut,
                  .before = before != nullptr ? *before : *cut,
                  .knows_before = before != nullptr,
                  .is_ahead = frame > airable.committed};
}

void FrameJob::gather(const Recipe& recipe, const WorkerKit& kit, RouterShared& shared,
                      Layers& layers) const {
  const Show& settings = cut.settings_of(flow, *output.show);
  SourceBits awaited = 0;
  const auto grain_of = [&](Id source) -> GrainPtr {
    if (source == Id{}) {
      const Buffer silence = write_sound({});
      return make_grain(kit.pool, 0,
                        {{recipe.essence == Essence::kSound ? Bytes(silence) : Bytes(kEmptyData)}});
    }
    if (settings.stills.contains(source))
      return shared.stills.get()
          ->of(settings.digest)
          .frame_of(kit.pool, kit.rate, *output.config, source, frame);
    GrainPtr grain = shared.frames.get(source, frame, 1U << kit.index);
    awaited |= grain ? 0 : bit_of(source);
    return grain;
  };
  if (!recipe.picks.empty() || !recipe.outgoing_picks.empty()) {
    layers = gather_shuffled(recipe, knows_before, kit.pool, grain_of);
  } else {
    // Each router reads stills from its own disk, and may or may not have the sound to fade from. One that
    // has it makes the preferred copy, which a twin may play without a word.
    layers.may_vary = (recipe.essence == Essence::kSound && !knows_before) ||
                      std::ranges::any_of(recipe.flows, [&](Id id) { return settings.stills.contains(id); });
    gather_plain(recipe, grain_of, layers);
  }
  layers.awaited = awaited;
}

ShowTime when_to_fetch(const RouterPlan& plan, const ReceiptBook& receipts, const Need& need,
                       FrameNumber frame) {
  if (need.gives_receipts) return ShowTime::min();
  const std::vector<Route>* routes = lookup(plan.routes, need.output);
  // With no receiver in reach there are no receipts, and a frame that was not fetched would pass for lost.
  if (routes == nullptr || routes->empty()) return ShowTime::min();
  const PlannedOutput output(plan, need.output);
  // A receipt may come before this router knows the frame's tick, so it goes by the cuts that it has.
  const Cut* cut = output.cuts != nullptr ? cut_at(*output.cuts, frame) : nullptr;
  if (cut == nullptr) return ShowTime::min();
  const Cut* before = cut_at(*output.cuts, frame - 1);
  const std::uint32_t salt = salt_of(cut->cameras, (before != nullptr ? before : cut)->cameras);
  const ShowTime after_waiting = output.timeline(frame).standby_fetches();

  ShowTime first = ShowTime::max();
  for_each_copy(output, plan.show->flows.at(need.frames.flow).essence, [&](Id flow, Id receiver) {
    first = std::min(first, receipts.when({flow, receiver, frame, salt}, after_waiting));
  });
  return first;
}

bool waits_for_receipts(const RouterPlan& plan, const ReceiptBook& receipts, const Need& need,
                        FrameNumber frame) {
  if (need.gives_receipts || !plan.routes.contains(need.output)) return false;
  bool waits = true;
  for_each_copy(PlannedOutput(plan, need.output), plan.show->flows.at(need.frames.flow).essence,
                [&](Id flow, Id receiver) {
                  waits = waits && receipts.waits_for({flow, receiver, frame});
                });
  return waits;
}

}  // namespace framelock
