#include "show/changes/reload.h"

#include <fmt/format.h>

#include <algorithm>

#include "show/groups.h"
#include "show/input_error.h"
#include "show/keys/secrets.h"
#include "show/output_shape.h"
#include "show/placing/load.h"
#include "show/shuffles.h"
#include "show/sources.h"

namespace framelock {
namespace {

void require(bool holds, std::string_view cause) {
  if (!holds) throw InputError(std::string(cause));
}

bool is_source(const Show& show, Id id) { return show.cameras.contains(id) || show.sounds.contains(id); }

void check_fabric(const Show& running, const Show& next) {
  const auto same = [](bool holds, std::string_view key) {
    require(holds, fmt::format("{} cannot change on air; stop the show to change it", key));
  };
  same(running.name == next.name, "the show's name");
  same(running.rate == next.rate, "video.fps");
  same(running.paths == next.paths, "network.paths");
  same(running.mtu == next.mtu, "the smallest MTU");
  same(running.protection == next.protection, "network.protection");
}

void check_node(const NodeConfig& was, const NodeConfig& node) {
  require(was.role == node.role, fmt::format("{} is a {}, and cannot become a {} on air", node.name,
                                             role_name(was.role), role_name(node.role)));
  require(was.workers == node.workers,
          fmt::format("{} would go from {} workers to {}, which cannot happen on air; give it workers = {}",
                      node.name, was.workers, node.workers, was.workers));
}

/// A button or lamp that is set up by number would belong to another camera or output.
void check_numbers(const Show& next, const NodeConfig& desk, std::string_view key, const std::vector<Id>& was,
                   const std::vector<Id>& now) {
  std::map<Id, std::size_t> old_numbers;
  for (std::size_t number = 0; number < was.size(); ++number) old_numbers.emplace(was[number], number);
  for (std::size_t number = 0; number < now.size(); ++number) {
    const std::size_t* old_number = lookup(old_numbers, now[number]);
    if (now[number] == Id{} || old_number == nullptr || *old_number == number) continue;
    const auto added =
        std::ranges::find_if(now, [&](Id id) { return id != Id{} && !old_numbers.contains(id); });
    const std::string remedy =
        added == now.end() ? fmt::format("list the order that they need in numbering.{}", key)
                           : fmt::format(R"(put what is new at the end, as in numbering.{} = ["*", "{}"])",
                                         key, next.name_of(*added));
    throw InputError(
        fmt::format("{} would go from number {} to {} for the panels and tally of {}; {}, or set "
                    "numbering.may_move = true",
                    next.name_of(now[number]), *old_number, number, desk.name, remedy));
  }
}

/// While a production moves, each output comes from old and new replicas in turn.
void check_windows(const Show& running, const Show& next, const Output& was, const Output& output) {
  const auto farthest = [&](const Show& show, const Output& made, Id site) {
    const auto way = [&](Id replica) { return show.usual_delay(show.nodes.at(replica).site, site); };
    return std::max(way(made.replicas[0]), way(made.replicas[1]));
  };
  if (was.replicas == output.replicas) return;
  for (const Delivery& delivery : output.deliveries) {
    const Delivery* before = was.delivery_to(delivery.receiver);
    const Id site = next.nodes.at(delivery.receiver).site;
    if (!delivery.is_window_set || before == nullptr) continue;
    const Duration way = std::max(farthest(running, was, site), farthest(next, output, site));
    require(
        delivery.window > way,
        fmt::format("{} would come from {:.0f} ms away as it moves, and {} has a window of {:.0f}; lengthen "
                    "window_ms, or take it out",
                    output.name, to_ms(way), next.name_of(delivery.receiver), to_ms(delivery.window)));
  }
}

/// A router keeps the workers that it began with, which for an idle one are few.
void check_newcomers(const Show& running, const Show& next, const Production& was,
                     const Production& production) {
  if (was.routers == production.routers) return;
  const std::map<Id, int> needed = workers_needed(next, Sizing::kFewestPorts);
  const auto workers_at = [&](Id router) { return running.nodes.at(router).workers; };
  const int before = workers_at(std::ranges::max(was.routers, {}, workers_at));
  for (const Id id : production.routers) {
    const NodeConfig& router = next.nodes.at(id);
    const int least = std::min(needed.at(id), before);
    require(router.workers >= least || std::ranges::count(was.routers, id) > 0,
            fmt::format("{} has too few workers for {}; first give it workers = {}, with --restart",
                        router.name, production.name, least));
  }
}

/// Two routers keep a production on air, and fill the third's store.
void check_restarts(const Show& running, const Show& next, const Production& production) {
  std::vector<std::string> causes;
  for (const Id router : production.routers) {
    if (auto cause = restart_cause(running.nodes.at(router), next)) causes.push_back(*cause);
  }
  require(causes.size() < 2,
          fmt::format("{} needs two of its routers to run on, but {}; change one at a time", production.name,
                      fmt::join(causes, ", and ")));
}

/// A carrier that is relieved of an output makes it until the next is at work, if it runs on.
void check_carriers(const Show& running, const Show& next, const Production& was) {
  const auto stops = [&](Id router) {
    return !next.nodes.contains(router) || restart_cause(running.nodes.at(router), next);
  };
  for (const Id id : was.outputs) {
    const Output& output = running.outputs.at(id);
    require(
        was.carriers.empty() || !next.outputs.contains(id) || !std::ranges::all_of(output.replicas, stops),
        fmt::format("{} needs one of {} and {} to run on; drain them first, or change one at a time",
                    output.name, running.name_of(output.replicas[0]), running.name_of(output.replicas[1])));
  }
}

/// Frames that are already on their way must keep their delay, or the output would jump.
void check_delay(Rate rate, const Production& was, const Production& production, ShowTime now) {
  for (FrameNumber frame = rate.frame_at(now - kMaxDelay); frame <= rate.frame_at(now); ++frame) {
    if (was.delay_at(rate, frame) == production.delay_at(rate, frame)) continue;
    throw InputError(fmt::format(
        "the delay of {} can change on air only from a frame to come, and after any earlier change; "
        "for a minute from now, write delay_ms = {} and delay_change = {{ frame = {}, delay_ms = {} }}",
        was.name, to_ms(was.final_delay()), rate.frame_at(now + 1min), to_ms(production.final_delay())));
  }
}

/// Stamps of playout follow a delay or window as it glides, and coded sound cannot be stretched to fit.
void check_coded_sound(const Show& running, const Show& next, const Output& was, const Output& output) {
  const Production& production = next.productions.at(output.production);
  const bool delay_glides = production.final_delay() != production.delay &&
                            production.final_delay() != running.productions.at(was.production).final_delay();
  for (const Delivery& delivery : output.deliveries) {
    const Delivery* before = was.delivery_to(delivery.receiver);
    if (!delay_glides && (before == nullptr || !delivery.is_window_set || before->window == delivery.window))
      continue;
    for (const RtpOutput& rtp : delivery.rtp) {
      const auto* format = std::get_if<SoundFormat>(&rtp.format);
      require(
          format == nullptr || format->is_pcm() || rtp.stamp != Stamping::kPlayout,
          fmt::format(R"({} would be silent while the {} changed, since it is AM824 with stamp = "playout"; )"
                      "do that off air",
                      rtp.name, delay_glides ? "delay" : "window"));
    }
  }
}

/// Replicas change a level's sound on a frame, but a receiver changes its addresses when it gets the version.
void check_sound_levels(const Output& was, const Output& output) {
  const auto is_level = [&](const RtpOutput& rtp) { return std::holds_alternative<SoundFormat>(rtp.format); };
  for (const Delivery& delivery : output.deliveries) {
    const Delivery* before = was.delivery_to(delivery.receiver);
    if (before == nullptr) continue;
    for (const RtpOutput& rtp : delivery.rtp) {
      const auto old = std::ranges::find(before->rtp, rtp.layers, &RtpOutput::layers);
      if (old == before->rtp.end() || old->flow == rtp.flow || !is_level(*old)) continue;
      throw InputError(fmt::format(
          "{} would move from {} to {}; on air, a sound level keeps its place if it keeps its address",
          rtp.layers.front().to_string(), old->name, rtp.name));
    }
  }
}

void check_output(const Output& was, const Output& output) {
  require(
      was.initial.size() == output.initial.size(),
      fmt::format("{} cannot change its number of layers on air; add an output of another name", was.name));
  check_sound_levels(was, output);
}

/// The line that gives a renamed camera or output the id of this one.
std::string id_line(const std::string& name, Id id) {
  if (id_of(name) != id) return "the `id` that it has";
  return fmt::format(R"(id = "{}")", name.substr(name.find('/') + 1));
}

/// A new output starts on its initial cameras, so playout would be cut to those.
void check_successor(const Output& gone, const Output& fresh) {
  for (const Delivery& delivery : fresh.deliveries) {
    const Delivery* was = gone.delivery_to(delivery.receiver);
    if (was == nullptr || std::ranges::find_first_of(was->rtp, delivery.rtp, {}, &RtpOutput::layers,
                                                     &RtpOutput::layers) == was->rtp.end())
      continue;
    throw InputError(fmt::format(
        "{} would take over the address of {}, and cut it to its initial cameras; to rename the output, give "
        "it {}; to replace it, remove it in one reload and add the new one in the next",
        fresh.name, gone.name, id_line(gone.name, gone.id)));
  }
}

/// A job may pass to other nodes only if one of them runs all the while. A restart alone is no such change.
void check_handover(const Show& running, const Show& next, const std::set<Id>& was, const std::set<Id>& now,
                    std::string_view job, std::string_view advice) {
  const auto runs_on = [&](Id id) {
    const NodeConfig* node = lookup(running.nodes, id);
    return node != nullptr && !restart_cause(*node, next);
  };
  if (was == now || was.empty() || now.empty() || std::ranges::any_of(now, runs_on)) return;
  const auto names = [](const Show& show, const std::set<Id>& nodes) {
    std::set<std::string> all;
    for (const Id id : nodes) all.insert(show.name_of(id));
    return fmt::to_string(fmt::join(all, " and "));
  };
  throw InputError(fmt::format("{} would stop while {} gave way to {}; do that off air, or {}", job,
                               names(running, was), names(next, now), advice));
}

void check_gateways(const Show& running, const Show& next, const Site& was, const Site& venue) {
  const std::set<Id> before(was.gateways.begin(), was.gateways.end());
  const std::set<Id> after(venue.gateways.begin(), venue.gateways.end());
  if (venue.is_cascade) {
    check_handover(running, next, before, after, "the cascade of " + venue.name,
                   "add one receiver at a time");
    // A receiver that is new to the output lacks the frames under way. A hub that is left may be dead.
    const Output& output = running.outputs.at(venue.cameras.front());
    require(output.replicas != next.outputs.at(output.id).replicas ||
                std::ranges::any_of(after, [&](Id id) { return output.delivery_to(id) != nullptr; }),
            fmt::format(
                "the cascade of {} would lose frames, since none of its new receivers has it yet; deliver it "
                "to the old hub and the new in one file, and leave the old one out of the next",
                venue.name));
  } else {
    check_handover(running, next, before, after, "the cameras of " + venue.name,
                   "keep one [[venue.gateway]] as it is in each reload");
  }
}

/// A pair goes on from what its first twin has played. A receiver that comes under another starts afresh.
bool joins_another_pair(const NodeConfig& was, const NodeConfig& node) {
  return node.has_twin() && node.with_twin().front() != was.with_twin().front();
}

void check_senders(const Show& running, const Show& next, const Output& was, const Output& output) {
  std::vector<std::string> restarted;
  for (const Delivery& delivery : output.deliveries) {
    const Delivery* before = was.delivery_to(delivery.receiver);
    if (before == nullptr || before->rtp.empty() || delivery.rtp.empty()) continue;
    if (!joins_another_pair(running.nodes.at(delivery.receiver), next.nodes.at(delivery.receiver))) return;
    restarted.push_back(next.name_of(delivery.receiver));
  }
  require(
      restarted.empty(),
      fmt::format(
          "{} would stop, since {} sends it and would restart to join a pair; let it send alone, and then "
          "give `twin_of` to the other",
          output.name, fmt::join(restarted, " and ")));
}

void check_receivers(const Show& running, const Show& next, const Output& was, const Output& output) {
  check_senders(running, next, was, output);
  std::map<Id, std::pair<std::set<Id>, std::set<Id>>> by_hub;
  for (const Delivery& delivery : was.deliveries)
    by_hub[running.nodes.at(delivery.receiver).site].first.insert(delivery.receiver);
  for (const Delivery& delivery : output.deliveries)
    by_hub[next.nodes.at(delivery.receiver).site].second.insert(delivery.receiver);
  for (const auto& [hub, receivers] : by_hub) {
    check_handover(running, next, receivers.first, receivers.second, output.name,
                   "add and start the new receiver first");
  }
}

/// A service keeps the name that it was started under, and would come back from a crash as the other node.
void check_name_is_free(const Show& running, const Show& next, const NodeConfig& node) {
  const NodeConfig* holder = lookup_named(running.nodes, node.name);
  if (holder == nullptr || holder->id == node.id || !next.nodes.contains(holder->id)) return;
  throw InputError(fmt::format("{} cannot pass its name to another node on air", node.name));
}

/// Whether a source that the output could be cut to, or could follow, no longer fits it.
bool loses_source(const Show& running, const Show& next, const Output& was, const Output& output) {
  const Production& production = running.productions.at(was.production);
  const auto loses_camera = [&](Id id) {
    const Camera* camera = lookup(next.cameras, id);
    return can_show(was, running.cameras.at(id)) && (camera == nullptr || !can_show(output, *camera));
  };
  const auto loses_sound = [&](Id id) {
    const Sound* sound = lookup(next.sounds, id);
    return !was.sound.empty() && (sound == nullptr || sound->format != running.sounds.at(id).format);
  };
  const auto loses_venue = [&](Id id) {
    const Site& venue = running.sites.at(id);
    const auto moves = [&](Id source) { return changes_group(running, next, source); };
    return std::ranges::count(next.productions.at(was.production).venues, id) == 0 ||
           std::ranges::any_of(venue.cameras, moves) || std::ranges::any_of(venue.sounds, moves) ||
           std::ranges::any_of(venue.cameras, loses_camera) || std::ranges::any_of(venue.sounds, loses_sound);
  };
  const auto loses_still = [&](const auto& still) {
    return can_show_still(running, was, still.first) && !can_show_still(next, output, still.first);
  };
  return std::ranges::any_of(production.venues, loses_venue) ||
         std::ranges::any_of(running.stills, loses_still) ||
         changes_shuffles(running, next, was.production) ||
         !std::ranges::equal(was.sound,
                             std::span(output.sound).first(std::min(was.sound.size(), output.sound.size())),
                             {}, &SoundLevel::shuffle, &SoundLevel::shuffle);
}

}  // namespace

void check_reload(const Show& running, const Show& next, const NodeConfig* self,
                  std::optional<ShowTime> now) {
  check_fabric(running, next);
  for (const auto& [id, node] : next.nodes) {
    check_name_is_free(running, next, node);
    const NodeConfig* was = lookup(running.nodes, id);
    if (was == nullptr) continue;
    check_node(*was, node);
    check_numbering(next, *was, node);
  }
  for (const auto& [id, production] : next.productions) {
    const Production* was = lookup(running.productions, id);
    if (was == nullptr) continue;
    check_newcomers(running, next, *was, production);
    check_restarts(running, next, *was);
    check_carriers(running, next, *was);
    if (now) check_delay(next.rate, *was, production, *now);
  }
  for (const auto& [id, output] : next.outputs) {
    const Output* was = lookup(running.outputs, id);
    if (was == nullptr) continue;
    check_output(*was, output);
    check_windows(running, next, *was, output);
    check_coded_sound(running, next, *was, output);
    check_receivers(running, next, *was, output);
  }
  for (const auto& [id, site] : next.sites) {
    if (const Site* was = lookup(running.sites, id)) check_gateways(running, next, *was, site);
  }
  for (const auto& [gone_id, gone] : running.outputs) {
    if (next.outputs.contains(gone_id)) continue;
    for (const auto& [id, output] : next.outputs) {
      if (!running.outputs.contains(id)) check_successor(gone, output);
    }
  }
  if (self == nullptr) return;
  if (const auto cause = restart_cause(*self, next)) throw InputError(*cause);
}

bool may_use(const Show& show, const Production& production, Id source) {
  if (const Shuffle* shuffle = lookup(show.shuffles, source)) return shuffle->production == production.id;
  return is_source(show, source) && std::ranges::count(production.venues, show.flows.at(source).site) > 0;
}

const Output* successor_of(const Output& output, const Show& next) {
  const Output* same = lookup(next.outputs, output.id);
  return same != nullptr && same->production == output.production &&
                 same->initial.size() == output.initial.size()
             ? same
             : nullptr;
}

std::set<Id> productions_to_ask(const Show& running, const Show& next) {
  std::set<Id> productions;
  for (const auto& [id, was] : running.outputs) {
    if (productions.contains(was.production)) continue;
    const Output* output = successor_of(was, next);
    if (output == nullptr || loses_a_level(shape_of(was).sound, shape_of(*output).sound) ||
        loses_source(running, next, was, *output))
      productions.insert(was.production);
  }
  return productions;
}

std::string removal_refusal(const Show& running, const Show& next, const Output& output, Id source,
                            std::string_view how) {
  const std::string name = running.name_of(source);
  const std::string use = fmt::format("{} is {} on {}", name, how, output.name);
  if (changes_group(running, next, source)) return use + ", so it cannot move to another group yet";
  if (may_use(next, next.productions.at(output.production), source))
    return use + ", so their formats cannot differ yet";
  std::string refusal = use + ", so it cannot be removed yet";
  const Flow* flow = lookup(running.flows, source);
  const Sound* sound = lookup(running.sounds, source);
  // A camera's sound is named after its camera.
  if (flow == nullptr || flow->is_cascaded || (sound != nullptr && sound->camera != Id{})) return refusal;
  return fmt::format("{}; to rename it instead, give it {}", refusal, id_line(name, source));
}

void check_secrets(const Show& running, const Show& next, const NodeConfig& node) {
  if (running.secrets != next.secrets) load_bundle(next, node);
}

void check_numbering(const Show& next, const NodeConfig& was, const NodeConfig& node) {
  if (!node.api.cameras_may_move) check_numbers(next, node, "cameras", was.api.cameras, node.api.cameras);
  if (!node.api.outputs_may_move) check_numbers(next, node, "outputs", was.api.outputs, node.api.outputs);
}

std::optional<std::string> restart_cause(const NodeConfig& node, const Show& next) {
  const NodeConfig* successor = lookup(next.nodes, node.id);
  if (successor == nullptr) return fmt::format("{} is no longer in the show, and must be stopped", node.name);
  // Sockets, listeners and the store are opened once, at the start.
  const auto same_paths = [&](auto entry) {
    return std::ranges::equal(node.paths, successor->paths, {}, entry, entry);
  };
  const std::initializer_list<std::pair<bool, std::string_view>> kept{
      {same_paths(&Endpoint::bind), "addresses"},
      {same_paths(&Endpoint::interface), "interfaces"},
      {same_paths(&Endpoint::dscp), "DSCP"},
      {node.site == successor->site, "hub"},
      {node.key() == successor->key(), "secret"},
      {!joins_another_pair(node, *successor), "twin"},
      {node.store == successor->store, "store"},
      {node.metrics == successor->metrics, "metrics address"},
      {node.nmos.listen == successor->nmos.listen, "NMOS address"},
      {node.nmos.store == successor->nmos.store, "store"},
      {node.api.listen == successor->api.listen, "listen address"},
      {node.api.certificate == successor->api.certificate, "certificate"},
      {node.api.private_key == successor->api.private_key, "private key"},
      {node.api.panels.listen == successor->api.panels.listen, "SW-P-08 address"}};
  for (const auto& [same, what] : kept) {
    if (!same) return fmt::format("{} must be restarted to change its {}", node.name, what);
  }
  return std::nullopt;
}

}  // namespace framelock
