#include "router/production/fallbacks.h"

#include <fmt/core.h>

#include "media/subscriber.h"
#include "schedule/fallback.h"

namespace framelock {
namespace {

/// Routers take up a new file at different moments, and compare their stills only now and then.
constexpr Duration kStillsHeardFor = 5s;

}  // namespace

void Fallbacks::note(std::span<const SendOutcome> outcomes) {
  for (const SendOutcome& outcome : outcomes) {
    const OutputFlow* flow = lookup(node_.show().output_flows, outcome.output);
    flow != nullptr && flow->essence == Essence::kSound ? watch_.note_sound(*flow, outcome, member_.state())
                                                        : watch_.note(outcome, member_.state());
  }
}

bool Fallbacks::on_carrier(const Production& production, Id carrier, const CarrierSightings& sightings) {
  if (!is_frame(sightings.at) || !std::ranges::all_of(sightings.outcomes, is_frame, &SendOutcome::frame))
    return false;
  if (production.carriers.empty()) return true;
  note(sightings.outcomes);
  carriers_heard_[carrier] = sightings.at;
  arriving_[carrier] = sightings.arriving;
  return true;
}

void Fallbacks::review(MonoTime now, const Production& production, std::span<const SendOutcome> outcomes,
                       PendingCommands& commands) {
  if (production.carriers.empty()) note(outcomes);
  if (!node_.timebase().locked) return;
  const Show& show = node_.show();
  const FrameNumber leaving = production.first_due_from(show.rate, node_.timebase().show(now));
  std::erase_if(carriers_heard_, [&](const auto& heard) {
    return std::abs(leaving - heard.second) > show.rate.frames_in(kReplicaSilence);
  });
  std::erase_if(arriving_, [&](const auto& heard) { return !carriers_heard_.contains(heard.first); });
  const FallbackWatch::Scene scene{
      .show = show,
      .production = production,
      .state = member_.state(),
      .first = member_.ledger().first,
      .committed = member_.committed(),
      .leaving = leaving,
      .is_usable = [&](const Output& output,
                       Id source) { return is_usable(now, production, output, source); },
      .is_shed =
          [&](Id source) {
            const Flow* flow = lookup(show.flows, source);
            return flow != nullptr && outlook_.is_shed(production, *flow);
          },
      .is_arriving =
          [&](Id source) {
            return outlook_.run_in_hand(source, leaving).end > leaving ||
                   std::ranges::any_of(arriving_,
                                       [&](const auto& heard) { return heard.second.contains(source); });
          },
      .carriers_heard = carriers_heard_};
  if (const auto message = watch_.tell(scene, hash_stills(production))) {
    for (const int peer : schedule::peers_of(place_))
      node_.send(now, production.routers.at(peer), Topic::kSightings, *message);
  }
  probe_venues(now);
  // On an old view of the schedule it would judge by old frames.
  if (!member_.trusted() || member_.committed() < scene.leaving - 1) return;
  for (Command& command : watch_.decide(scene)) {
    // From the frame's number, so that a restart uses none twice.
    sequence_ = std::max<std::uint64_t>(sequence_ + 1, scene.leaving * kMaxProductionOutputs);
    command.version = show.version;
    command.id = {node_.self().name, sequence_};
    commands.add(now, production, node_.self().id, {production.id, {command}});
  }
}

void Fallbacks::add_standby(std::map<Id, OutputCuts>& outputs) const {
  for (const auto& [id, sources] : on_trial_) {
    OutputCuts* const output = lookup(outputs, id);
    for (const auto& [source, since] : sources) {
      if (output != nullptr && node_.show().flows.contains(source))
        output->standby.push_back({.camera = source, .first = since, .backlog = since});
    }
  }
}

bool Fallbacks::on_sightings(MonoTime now, const Production& production, Id from,
                             const SightingsMessage& message) {
  if (message.members.size() != production.routers.size()) return false;
  if (node_.timebase().locked && std::ranges::count(production.routers, from) > 0)
    watch_.hear(production.first_due_from(node_.show().rate, node_.timebase().show(now + kReplicaSilence)),
                message);
  return true;
}

/// A venue's silence takes longer to show than most outputs wait. Close probes show its loss in time.
void Fallbacks::probe_venues(MonoTime now) {
  const Show& show = node_.show();
  for (const Id id : watch_.sightings_of(place_).asks) {
    const Output& output = show.outputs.at(id);
    std::vector<Id> sources = output.fallback.sources;
    for (const SoundLevel& level : output.sound)
      std::ranges::copy(level.fallback, std::back_inserter(sources));
    for (const Id source : sources) {
      if (const Flow* flow = lookup(show.flows, source)) {
        for (const Id gateway : show.sites.at(flow->site).gateways)
          node_.keep(now, gateway, Attention::kActive);
      }
    }
  }
}

bool Fallbacks::is_usable(MonoTime now, const Production& production, const Output& output, Id source) const {
  const Flow* flow = lookup(node_.show().flows, source);
  if (flow == nullptr) return outlook_.stills()->has(output, source);
  Warnings warnings;
  outlook_.warn_of(now, production, *flow, warnings);
  return warnings == Warnings{} && link_to_venue(node_, now, flow->site).up;
}

std::uint32_t Fallbacks::hash_stills(const Production& production) const {
  std::uint32_t hash = 0;
  const auto stills = outlook_.stills();
  if (stills->are_to_come) return hash;
  for (const auto& [key, picture] : stills->pictures) {
    const Output* output = lookup(node_.show().outputs, key.first);
    if (output != nullptr && output->production == production.id)
      hash = XXH32(&picture->version, sizeof picture->version, hash);
  }
  return hash;
}

void Fallbacks::add_status(MonoTime now, const Production& production, Status& status) const {
  const Show& show = node_.show();
  const Sightings& own = watch_.sightings_of(place_);
  for (const int peer : schedule::peers_of(place_)) {
    const Sightings& theirs = watch_.sightings_of(peer);
    if (own.stills == 0 || theirs.stills == own.stills ||
        own.at - theirs.at > show.rate.frames_in(kStillsHeardFor))
      continue;
    status.alarm("stills_differ", production.name,
                 fmt::format("Its stills are not the same here as at {}. Copy the files again, and reload.",
                             show.name_of(production.routers.at(peer))));
  }
  for (const Id id : watch_.stranded())
    status.alarm("fallback_dead", show.name_of(id),
                 "Its source is dead, and so is every fallback that is left.");

  for (const auto& [id, state] : member_.state().outputs) {
    const Output* output = lookup(show.outputs, id);
    if (output == nullptr || !watches(production, *output, node_.self().id)) continue;
    const Switch& cut = cut_in_force(state.cuts, own.at)->second;
    for (std::size_t level = 0; level < state.layers(); ++level) {
      const Id lost = stands_in_for(cut, level);
      if (lost == kNotNamed) continue;
      const bool is_back = show.cameras.contains(lost) && is_usable(now, production, *output, lost);
      status.alarm(
          "on_fallback", output->name,
          fmt::format("It fell back to {} when {} was lost{}. It stays there until an operator cuts.",
                      show.name_of(cut.cameras[level]), show.name_of(lost),
                      is_back ? ", which now has a signal at its venue" : ""),
          show.name_of(lost));
    }
    for (std::size_t sound = 0; sound < output->sound.size(); ++sound) {
      const std::size_t level = state.layers() + sound;
      if (!is_on_spare(cut, level)) continue;
      status.alarm(
          "on_fallback", show.name_of(output->sound[sound].flow),
          fmt::format(
              "It fell back to {} when its sound was lost. It stays there until an operator cuts that level.",
              show.name_of(cut.cameras[level])));
    }
  }
}

}  // namespace framelock
