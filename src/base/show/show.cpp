#include "show/show.h"

#include <fmt/core.h>

#include <algorithm>

namespace framelock {

std::string_view role_name(Role role) {
  constexpr std::array<std::string_view, 4> kNames{"venue", "router", "receiver", "desk"};
  return kNames.at(static_cast<std::size_t>(role));
}

std::vector<Id> NodeConfig::with_twin() const {
  if (!has_twin()) return {id};
  return is_second_twin ? std::vector{twin, id} : std::vector{id, twin};
}

std::vector<Id> Output::flows() const {
  std::vector<Id> all{id};
  for (const SoundLevel& level : sound) all.push_back(level.flow);
  if (data) all.push_back(data->flow);
  return all;
}

const Delivery* Output::delivery_to(Id receiver) const {
  const auto found = std::ranges::find(deliveries, receiver, &Delivery::receiver);
  return found == deliveries.end() ? nullptr : &*found;
}

Duration Production::delay_at(Rate rate, FrameNumber frame) const {
  if (!delay_change || frame < delay_change->frame) return delay;
  const Duration step = rate.period() / 10;
  const Duration moved = step * std::min(frame - delay_change->frame + 1, kMaxDelay / step + 1);
  return std::clamp(delay_change->delay, delay - moved, delay + moved);
}

FrameNumber Production::first_due_from(Rate rate, ShowTime time) const {
  FrameNumber frame = rate.frame_from(time - longest_delay());
  while (due(rate, frame) < time) ++frame;
  return frame;
}

const Sound* find_sound(const Show& show, std::string_view name) {
  const Camera* camera = lookup_named(show.cameras, name);
  return camera != nullptr ? lookup(show.sounds, camera->sound) : lookup_named(show.sounds, name);
}

std::optional<std::string> why_unusable(const Show& show, const Production& production,
                                        const Camera& camera) {
  if (std::ranges::count(production.venues, camera.venue) > 0) return std::nullopt;
  const bool is_output = show.outputs.contains(camera.id);
  return fmt::format(R"("{}" is not {} of {})", camera.name,
                     is_output ? "in the cascade" : "at one of the venues", production.name);
}

std::vector<Id> routers_at(const Show& show, const Production& production, Id hub) {
  std::vector<Id> routers;
  std::ranges::copy_if(production.routers, std::back_inserter(routers),
                       [&](Id router) { return show.nodes.at(router).site == hub; });
  return routers;
}

Duration Show::usual_delay(Id from_site, Id to_site) const {
  if (from_site == to_site) return 0ms;
  const auto* delays = lookup(usual_delays, std::pair(from_site, to_site));
  return delays != nullptr ? std::ranges::max(*delays) : kGuessedDelay;
}

std::optional<Id> Show::twin_of(Id gateway) const {
  const NodeConfig* node = lookup(nodes, gateway);
  if (node == nullptr || node->role != Role::kVenue) return std::nullopt;
  const std::vector<Id>& gateways = sites.at(node->venue()).gateways;
  return gateways.size() == 2 ? std::optional(gateways[gateways[0] == gateway ? 1 : 0]) : std::nullopt;
}

std::string Show::name_of(Id id) const {
  if (const auto* camera = lookup(cameras, id)) return camera->name;
  if (const auto* sound = lookup(sounds, id)) return sound->name;
  if (const auto* shuffle = lookup(shuffles, id)) return shuffle->name;
  if (const auto* still = lookup(stills, id)) return still->name;
  if (const auto* output = lookup(outputs, id)) return output->name;
  if (const auto* flow = lookup(output_flows, id)) {
    return outputs.at(flow->output).name +
           (flow->essence == Essence::kData ? "/data" : fmt::format("/sound{}", flow->level + 1));
  }
  if (const auto* flow = lookup(flows, id); flow != nullptr && flow->essence == Essence::kData)
    return cameras.at(flow->source).name + "/data";
  if (const auto* node = lookup(nodes, id)) return node->name;
  if (const auto* production = lookup(productions, id)) return production->name;
  if (const auto* site = lookup(sites, id)) return site->name;
  return fmt::format("#{:08x}", static_cast<std::uint32_t>(id));
}

}  // namespace framelock
