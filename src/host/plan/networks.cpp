#include "plan/networks.h"

#include <fmt/core.h>

#include <set>

#include "plan/ports.h"
#include "show/address_kind.h"
#include "show/lines.h"

namespace framelock {
namespace {

bool are_linked(const Show& show, const NodeConfig& one, const NodeConfig& other, Path path) {
  if (path == kLan) return one.site == other.site && one.id != other.id && !show.is_at_venue(one.id);
  return one.site != other.site && path <= paths_between(one, other) &&
         !(show.is_at_venue(one.id) && show.is_at_venue(other.id));
}

void examine_addresses(const Show& show, const NodeConfig& node, Findings& findings) {
  for (Path path = kLan; path <= last_path(node); ++path) {
    const Endpoint& end = node.paths[path];
    if (is_multicast(end.address) || is_multicast(end.bind) || end.address.ip_string() == "255.255.255.255") {
      return findings.mistakes.push_back(fmt::format(
          "{}: it has a multicast or broadcast address; give it one of its machine's own", node.name));
    }
    if (!is_loopback(end.address.is_set() ? end.address : end.bind)) continue;
    for (const auto& [id, peer] : show.nodes) {
      if (!are_linked(show, node, peer, path)) continue;
      const Address& theirs = peer.paths[path].address;
      if (!theirs.is_set() || is_loopback(theirs)) continue;
      return findings.mistakes.push_back(fmt::format(
          "{}: {} is a loopback address, which {} cannot reach from a machine at {}; give it a real one",
          node.name, (end.address.is_set() ? end.address : end.bind).ip_string(), peer.name,
          theirs.ip_string()));
    }
  }
}

/// Linux chooses the way out by the destination alone. Paths in one block of ports are left out, since they
/// make no claim to a carrier each: it is for a router further on to part them.
bool share_carrier(const Show& show, const NodeConfig& node, Path one, Path other) {
  const Endpoint& first = node.paths[one];
  const Endpoint& second = node.paths[other];
  const bool is_block = second.bind == first.bind.plus((other - one) * (1 + node.workers));
  if (first.interface != second.interface || is_block || is_loopback(first.bind)) return false;
  return !first.interface.empty() || std::ranges::any_of(show.nodes, [&](const auto& entry) {
    const NodeConfig& peer = entry.second;
    return are_linked(show, node, peer, other) && !peer.dials_out(one) &&
           peer.paths[one].address.ip == peer.paths[other].address.ip;
  });
}

void examine_carriers(const Show& show, const NodeConfig& node, Findings& findings) {
  for (Path one = 1; one <= last_path(node); ++one) {
    for (Path other = one + 1; other <= last_path(node); ++other) {
      if (!share_carrier(show, node, one, other)) continue;
      return findings.warnings.push_back(
          fmt::format("{}: paths {} and {} leave by one carrier, unless routing rules part them, and so "
                      "would fail together; "
                      "give each its own `interface`",
                      node.name, one, other));
    }
  }
}

void examine_interfaces(const Show& show, const NodeConfig& node, Findings& findings) {
  std::set<std::string> names;
  for (const Endpoint& end : node.paths) names.insert(end.interface);
  for (const TakenStream& stream : streams_taken_by(show, node)) names.insert(stream.interface);
  for (const auto& [id, output] : show.outputs) {
    if (const Delivery* delivery = output.delivery_to(node.id)) {
      for (const RtpOutput& rtp : delivery->rtp) names.insert(rtp.interface);
    }
  }
  for (const std::string& name : names) {
    // `ip link` prints "@" and the parent's name after a VLAN's or a container's, and an alias has ":".
    if (const std::size_t end = name.find_first_of("@:/ "); end != std::string::npos) {
      findings.mistakes.push_back(fmt::format(R"({}: "{}" is not the name of an interface; "{}" may be)",
                                              node.name, name, name.substr(0, end)));
    }
  }
}

}  // namespace

void examine_networks(const Show& show, Findings& findings) {
  for (const Id id : show.node_order) {
    for (const auto examine_node : {examine_addresses, examine_carriers, examine_interfaces})
      examine_node(show, show.nodes.at(id), findings);
  }
}

}  // namespace framelock
