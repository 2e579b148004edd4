#include "plan/clashes.h"

#include <fmt/core.h>

#include "show/address_kind.h"

namespace framelock {
namespace {

/// As far as the file tells. Private addresses repeat from site to site.
std::string machine_of(const NodeConfig& node) {
  const Address& address = node.paths.back().address;
  if (!address.is_set()) return node.name;
  return is_loopback(address)
             ? ""
             : fmt::format("{} {}", static_cast<std::uint32_t>(node.site), address.ip_string());
}

/// Every leg of every stream that a venue takes in, by the name of its source.
std::vector<std::pair<std::string, RtpInput>> inputs_of(const Show& show, const Site& venue) {
  std::vector<std::pair<std::string, RtpInput>> inputs;
  const auto add = [&](const std::string& name, const RtpInput& input) {
    for (std::size_t leg = 0; leg < input.legs(); ++leg) inputs.emplace_back(name, input.on_leg(leg));
  };
  for (const Id id : venue.cameras) {
    const Camera& camera = show.cameras.at(id);
    if (const auto* source = std::get_if<RtpSource>(&camera.source)) {
      add(camera.name, source->picture);
      if (source->proxy) add(camera.name, *source->proxy);
    }
    if (camera.data) add(camera.name, camera.data->rtp);
  }
  for (const Id id : venue.sounds) {
    if (const Sound& sound = show.sounds.at(id); sound.rtp) add(sound.name, *sound.rtp);
  }
  return inputs;
}

bool listens_at(const NodeConfig& node, const Address& address) {
  return std::ranges::any_of(node.paths, [&](const Endpoint& path) {
    const Address& first = path.bind;
    return first.is_set() && address.port >= first.port && address.port <= first.port + node.workers &&
           first.v6 == address.v6 && (first.ip == address.ip || is_wildcard(first) || is_wildcard(address));
  });
}

void examine_inputs(const Show& show, const NodeConfig& gateway, const std::vector<const NodeConfig*>& beside,
                    Findings& findings) {
  for (const auto& [name, input] : inputs_of(show, show.sites.at(gateway.venue()))) {
    const Address address = as_taken_by(gateway, input).listen;
    for (const NodeConfig* node : beside) {
      if (!listens_at(*node, address)) continue;
      findings.mistakes.push_back(fmt::format("{}: its rtp, {}, is one of the ports of {}; give it another",
                                              name, address.to_string(), node->name));
    }
  }
}

void examine_files(const Show& show, const std::vector<const NodeConfig*>& nodes, Findings& findings) {
  std::map<std::filesystem::path, std::string> users;
  const auto use = [&](const std::filesystem::path& path, const std::string& user, std::string_view key) {
    const std::string& first = users.try_emplace(path.lexically_normal(), user).first->second;
    const std::string mistake =
        fmt::format("{} and {} would both write {}; give each its own `{}`", first, user, path.string(), key);
    if (first != user && std::ranges::count(findings.mistakes, mistake) == 0)
      findings.mistakes.push_back(mistake);
  };
  for (const NodeConfig* node : nodes) {
    if (node->role == Role::kRouter) use(node->store, node->name, "store");
    if (node->role != Role::kReceiver) continue;
    for (const auto& [id, output] : show.outputs) {
      const Delivery* delivery = output.delivery_to(node->id);
      if (delivery == nullptr) continue;
      for (const RtpOutput& rtp : delivery->rtp) use(rtp.sdp, output.name, "sdp");
    }
  }
}

}  // namespace

void examine_clashes(const Show& show, Findings& findings) {
  std::map<std::string, std::vector<const NodeConfig*>> machines;
  for (const Id id : show.node_order) machines[machine_of(show.nodes.at(id))].push_back(&show.nodes.at(id));
  for (const auto& [machine, nodes] : machines) {
    examine_files(show, nodes, findings);
    for (const NodeConfig* node : nodes) {
      if (node->role == Role::kVenue) examine_inputs(show, *node, nodes, findings);
    }
  }
}

}  // namespace framelock
