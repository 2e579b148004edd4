#include "plan/clashes.h"

#include <fmt/core.h>

#include <set>

#include "plan/ports.h"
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

/// A run of ports that a node binds.
struct Listener {
  std::string user;
  Address first;
  int ports = 1;
  std::string interface;
  bool is_tcp = false;

  /// "::" stands for every IPv4 address too.
  bool covers(const Listener& other) const { return is_wildcard(first) && (first.v6 || !other.first.v6); }
  bool clashes_with(const Listener& other) const {
    const bool is_same_ip = first.ip == other.first.ip && first.v6 == other.first.v6;
    return is_tcp == other.is_tcp && first.port < other.first.port + other.ports &&
           other.first.port < first.port + ports && (is_same_ip || covers(other) || other.covers(*this)) &&
           (interface == other.interface || interface.empty() || other.interface.empty());
  }
};

std::vector<Listener> listeners_of(const NodeConfig& node) {
  std::vector<Listener> all;
  for (const Endpoint& end : node.paths) {
    all.push_back(
        {all.empty() ? node.name + " on its LAN" : fmt::format("{} on path {}", node.name, all.size()),
         end.bind, 1 + node.workers, end.interface});
  }
  for (const auto& [key, address] : {std::pair("listen", node.api.listen),
                                     {"swp08", node.api.panels.listen},
                                     {"metrics", node.metrics},
                                     {"nmos", node.nmos.listen}})
    all.push_back({.user = fmt::format("{} for {}", node.name, key), .first = address, .is_tcp = true});
  for (const MixerConfig& mixer : node.api.mixers) all.push_back({node.name + " for a mixer", mixer.listen});
  std::erase_if(all, [](const Listener& each) { return !each.first.is_set(); });
  return all;
}

bool listens_at(const NodeConfig& node, const Address& address) {
  return std::ranges::any_of(listeners_of(node), [&](const Listener& own) {
    return own.clashes_with({"", address});
  });
}

/// Machines behind one NAT share an address, but not those on their LAN.
bool are_apart(const NodeConfig& one, const NodeConfig& other) {
  return !is_loopback(one.paths.back().address) &&
         (one.paths[kLan].address.ip != other.paths[kLan].address.ip ||
          one.paths[kLan].bind.ip != other.paths[kLan].bind.ip);
}

std::optional<std::string> port_clash(const NodeConfig& node, const NodeConfig& other) {
  const std::vector<Listener> theirs = listeners_of(other);
  for (const Listener& own : listeners_of(node)) {
    for (const Listener& each : theirs) {
      if (own.user == each.user || !own.clashes_with(each)) continue;
      return fmt::format("{} binds {}, which clashes with {} of {}; give one of them other ports", own.user,
                         own.first.to_string(), each.first.to_string(), each.user);
    }
  }
  return std::nullopt;
}

void examine_ports(const std::vector<const NodeConfig*>& nodes, Findings& findings) {
  for (auto node = nodes.begin(); node != nodes.end(); ++node) {
    for (auto other = node; other != nodes.end(); ++other) {
      if (are_apart(**node, **other)) continue;
      if (const auto clash = port_clash(**node, **other)) findings.mistakes.push_back(*clash);
    }
  }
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

void examine_srt(const Show& show, const NodeConfig& self, const std::vector<const NodeConfig*>& beside,
                 Findings& findings) {
  std::vector<Listener> taken;
  for (const NodeConfig* node : beside) {
    std::ranges::copy(listeners_of(*node), std::back_inserter(taken));
    if (node->id >= self.id || are_apart(*node, self)) continue;
    for (const PortUse& use : srt_listeners_of(show, *node)) taken.push_back({use.stream, use.first});
  }
  if (self.role == Role::kVenue) {
    for (const auto& [name, input] : inputs_of(show, show.sites.at(self.venue()))) {
      if (!is_multicast(input.listen)) taken.push_back({name, as_taken_by(self, input).listen});
    }
  }
  for (const PortUse& use : srt_listeners_of(show, self)) {
    const Listener own{use.stream, use.first};
    const auto other =
        std::ranges::find_if(taken, [&](const Listener& each) { return own.clashes_with(each); });
    if (other != taken.end())
      findings.mistakes.push_back(fmt::format("{}: its srt, {}, is one of the ports of {}; give it another",
                                              own.user, own.first.to_string(), other->user));
    taken.push_back(own);
  }
}

void examine_lamps(const Show& show, Findings& findings) {
  std::map<Address, std::pair<const NodeConfig*, std::set<Id>>> senders;
  for (const Id id : show.node_order) {
    const NodeConfig& desk = show.nodes.at(id);
    if (desk.role != Role::kDesk) continue;
    for (const TallyConfig& tally : desk.api.tally) {
      const std::set<Id> productions(tally.productions.begin(), tally.productions.end());
      const auto& [first, its_productions] = senders.try_emplace(tally.to, &desk, productions).first->second;
      if (its_productions == productions && first->api.cameras == desk.api.cameras) continue;
      findings.mistakes.push_back(fmt::format(
          "{} and {} both send tally to {}; give them the same `productions` and `numbering.cameras`",
          first->name, desk.name, tally.to.to_string()));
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

/// No shell reads the file, so these would become folders of those very names.
void examine_shell_words(const Show& show, Findings& findings) {
  std::vector<std::filesystem::path> paths{show.secrets};
  for (const auto& [id, node] : show.nodes)
    paths.insert(paths.end(), {node.store, node.api.certificate, node.api.private_key});
  for (const auto& [id, output] : show.outputs) {
    for (const Delivery& delivery : output.deliveries) {
      for (const RtpOutput& rtp : delivery.rtp) paths.push_back(rtp.sdp);
    }
    for (const RecorderConfig& recorder : output.recorders) paths.push_back(recorder.folder);
    for (const HandOff& hand_off : output.hand_offs) paths.push_back(hand_off.passphrase_file);
  }
  for (const auto& [id, camera] : show.cameras) {
    const auto* const source = std::get_if<RtpSource>(&camera.source);
    if (source != nullptr && source->srt) paths.push_back(source->srt->passphrase_file);
  }
  std::map<std::string, std::string> words;
  for (const std::filesystem::path& path : paths) {
    for (const std::filesystem::path& part : path) {
      if (part.native().starts_with('~') || part.native().starts_with('$')) words.emplace(part, path);
    }
  }
  for (const auto& [word, path] : words)
    findings.mistakes.push_back(
        fmt::format(R"({}: "{}" is not expanded in a show file; write the path out)", path, word));
}

}  // namespace

void examine_clashes(const Show& show, Findings& findings) {
  examine_shell_words(show, findings);
  examine_lamps(show, findings);
  std::map<std::string, std::vector<const NodeConfig*>> machines;
  for (const Id id : show.node_order) machines[machine_of(show.nodes.at(id))].push_back(&show.nodes.at(id));
  for (const auto& [machine, nodes] : machines) {
    examine_files(show, nodes, findings);
    examine_ports(nodes, findings);
    for (const NodeConfig* node : nodes) {
      if (node->role == Role::kVenue) examine_inputs(show, *node, nodes, findings);
      examine_srt(show, *node, nodes, findings);
    }
  }
}

}  // namespace framelock
