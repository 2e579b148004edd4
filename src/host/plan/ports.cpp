#include "plan/ports.h"

#include <algorithm>

#include "show/srt_url.h"

namespace framelock {
namespace {

void add_paths(const NodeConfig& node, std::vector<PortUse>& uses) {
  for (const Endpoint& endpoint : node.paths) {
    if (!endpoint.address.is_set()) continue;
    if (uses.empty() || uses.back().first.plus(uses.back().count) != endpoint.address)
      uses.push_back({"nodes", endpoint.address, 0});
    uses.back().count += 1 + node.workers;
  }
}

void add_sent_streams(const Delivery& delivery, std::vector<PortUse>& uses) {
  for (const RtpOutput& stream : delivery.rtp) {
    const bool has_rtcp = std::ranges::count(delivery.rtp, stream.sdp, &RtpOutput::sdp) > 1;
    for (const Address& to : stream.layers)
      uses.push_back({"rtp", to, has_rtcp ? 2 : 1, "udp", true, stream.name});
  }
}

}  // namespace

std::vector<TakenStream> streams_taken_by(const Show& show, const NodeConfig& gateway) {
  std::vector<TakenStream> streams;
  const auto add = [&](Id flow, const RtpInput& input) {
    for (std::size_t leg = 0; leg < input.legs(); ++leg)
      streams.push_back({flow, as_taken_by(gateway, input.on_leg(leg)).listen, input.on_leg(leg).interface});
  };
  if (gateway.role != Role::kVenue) return streams;
  const Site& site = show.sites.at(gateway.venue());
  for (const Id id : site.cameras) {
    const Camera& camera = show.cameras.at(id);
    if (const auto* source = std::get_if<RtpSource>(&camera.source)) {
      add(id, source->picture);
      if (source->proxy) add(camera.proxy, *source->proxy);
    }
    if (camera.data) add(camera.data->flow, camera.data->rtp);
  }
  for (const Id id : site.sounds) {
    if (const auto& input = show.sounds.at(id).rtp) add(id, *input);
  }
  return streams;
}

std::vector<PortUse> srt_listeners_of(const Show& show, const NodeConfig& node) {
  std::vector<PortUse> uses;
  const auto add = [&](const std::string& name, const std::string& url) {
    if (const auto listen = SrtUrl::parse(url).listen())
      uses.push_back({.purpose = "srt", .first = *listen, .stream = name});
  };
  for (const auto& [id, output] : show.outputs) {
    for (const HandOff& hand_off : output.hand_offs) {
      if (hand_off.receiver == node.id) add(hand_off.name, hand_off.url);
    }
  }
  if (node.role != Role::kVenue) return uses;
  for (const Id id : show.sites.at(node.venue()).cameras) {
    const auto* source = std::get_if<RtpSource>(&show.cameras.at(id).source);
    if (source != nullptr && source->srt) add(show.name_of(id), source->srt->url);
  }
  return uses;
}

std::vector<PortUse> ports_of(const Show& show, const NodeConfig& node) {
  std::vector<PortUse> uses;
  add_paths(node, uses);
  for (const auto& [purpose, address] :
       {std::pair("api", node.api.listen), std::pair("panels", node.api.panels.listen),
        std::pair("metrics", node.metrics), std::pair("nmos", node.nmos.listen)}) {
    if (address.is_set()) uses.push_back({purpose, address, 1, "tcp"});
  }
  for (const MixerConfig& mixer : node.api.mixers) uses.push_back({"mixer", mixer.listen, 1, "udp"});
  for (const TallyConfig& tally : node.api.tally) uses.push_back({"tally", tally.to, 1, "udp", true});
  std::ranges::copy(srt_listeners_of(show, node), std::back_inserter(uses));
  for (const TakenStream& stream : streams_taken_by(show, node)) {
    const Flow& flow = show.flows.at(stream.flow);
    const std::string name =
        flow.essence == Essence::kProxy ? show.name_of(flow.source) + "/proxy" : show.name_of(flow.id);
    uses.push_back({.purpose = "rtp", .first = stream.listen, .stream = name});
  }
  for (const Id production : show.production_order) {
    for (const Id output : show.productions.at(production).outputs) {
      if (const Delivery* delivery = show.outputs.at(output).delivery_to(node.id))
        add_sent_streams(*delivery, uses);
    }
  }
  return uses;
}

}  // namespace framelock
