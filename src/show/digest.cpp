#include "show/digest.h"

#include <fmt/ranges.h>

namespace framelock {

/// Lets fmt print an Id, alone or in a list.
static std::uint32_t format_as(Id id) { return static_cast<std::uint32_t>(id); }

std::uint64_t digest_of(const Show& show) {
  std::string text;
  const auto add = [&](const auto&... values) { ((text += fmt::format("{};", values)), ...); };
  add(show.name, show.rate.to_string(), show.paths, show.mtu, static_cast<int>(show.protection));
  for (const auto& [id, node] : show.nodes) {
    add(node.name, role_name(node.role), node.workers, node.timekeeper, node.twin);
    if (node.role == Role::kVenue && node.site != node.venue()) add(node.site);
    for (const Endpoint& endpoint : node.paths) add(endpoint.address.to_string());
  }
  const auto text_of = [](const std::optional<VideoFormat>& format) {
    return format ? format->to_string() : "";
  };
  for (const auto& [id, camera] : show.cameras) add(camera.name, camera.mbps, text_of(format_of(camera)));
  for (const auto& [id, sound] : show.sounds) add(sound.name, sound.format.to_string());
  for (const auto& [id, flow] : std::map(show.flows.begin(), show.flows.end())) {
    if (flow.essence == Essence::kData) add(id);
  }
  for (const auto& [id, output] : show.outputs) {
    for (const SoundLevel& level : output.sound)
      add(level.format.to_string(), static_cast<int>(level.follow), level.layer, level.mixes, level.initial,
          level.fallback);
    if (output.data) add(output.data->flow);
    add(output.name, output.initial, output.replicas, text_of(output.format));
    add(output.fallback.sources, output.fallback.by_venue, output.fallback.after.count(), output.is_on_air);
    for (const Delivery& delivery : output.deliveries) add(delivery.receiver, delivery.window.count());
  }
  for (const auto& [id, production] : show.productions) {
    add(production.name, production.routers, production.venues, production.carried, production.delay.count());
    add(production.slack.count(), production.leases);
    for (const Salvo& salvo : production.salvos) add(salvo.name, salvo.changes);
    if (const auto& change = production.delay_change) add(change->frame, change->delay.count());
  }
  return XXH3_64bits(text.data(), text.size());
}

}  // namespace framelock
