#include <fmt/core.h>
#include <net/if.h>

#include <tuple>

#include "show/address_kind.h"
#include "show/draft.h"
#include "show/lines.h"
#include "show/placing/load.h"

namespace framelock {
namespace {

Address read_ports(const Setting& setting, int ports, std::optional<Address> fallback) {
  const Address first = setting.address(fallback);
  if (first.port + ports - 1 > UINT16_MAX)
    setting.fail(fmt::format("needs {} ports in a row, which would pass 65535", ports));
  return first;
}

/// An address, or a table of `address`, `bind` and `interface`, for a run of that many ports.
Endpoint read_endpoint(const Setting& setting, int ports, const std::string& interface) {
  const Setting address = setting.is_text() ? setting : setting["address"];
  const Setting table = setting.is_text() ? setting.left_out() : setting;
  Endpoint endpoint{.address = read_ports(address, ports, Address{})};
  endpoint.bind = read_ports(table["bind"], ports, endpoint.address);
  endpoint.interface = table["interface"].text(interface);
  if (endpoint.interface.size() >= IF_NAMESIZE)
    table["interface"].fail("is too long for the name of an interface");
  if (!endpoint.address.is_set()) return endpoint;
  if (is_wildcard(endpoint.address)) address.fail("other nodes cannot send to a wildcard; give it as bind");
  if (endpoint.address.v6 != endpoint.bind.v6) table["bind"].fail("must be IPv4 or IPv6 as its address is");
  return endpoint;
}

/// Finds two nodes or paths that would take the same ports.
class PortPlan {
 public:
  enum class Protocol : std::uint8_t { kUdp, kTcp };

  /// `scope` is the node or site within which the address means one machine, or Id{} for the whole show.
  void take(Protocol protocol, Id scope, const Address& first, int ports, const std::string& interface,
            const std::string& user, const Setting& place) {
    if (!first.is_set()) return;
    for (int i = 0; i < ports; ++i) {
      const Address address = first.plus(i);
      const auto [taken, fresh] = users_.try_emplace({protocol, scope, address, interface}, user);
      if (fresh || taken->second == user) continue;
      place.fail(fmt::format("{} needs {}, which {} also uses", user, address.to_string(), taken->second));
    }
  }

 private:
  std::map<std::tuple<Protocol, Id, Address, std::string>, std::string> users_;
};

class EndpointReader {
 public:
  explicit EndpointReader(const Show& show) : show_(show) {}

  void read(NodeConfig& node, const Setting& table) {
    const int run = 1 + node.workers;
    const Path paths = paths_at(show_, node.site);
    const Endpoint block = read_endpoint(table, run * (1 + paths), "");
    const auto own = table["path"].list();
    if (table["path"] && own.size() != paths) {
      table["path"].fail(fmt::format("must have one entry for each of the {}'s {} paths",
                                     paths == show_.paths ? "show" : "venue", paths));
    }
    for (Path path = kLan; path <= paths; ++path) {
      const Setting entry = path == kLan ? table["lan"] : own.empty() ? table["path"] : own[path - 1];
      const auto from_block = [&](const Address& first) {
        return first.is_set() ? first.plus(run * path) : first;
      };
      node.paths.push_back(
          entry ? read_endpoint(entry, run, block.interface)
                : Endpoint{from_block(block.address), from_block(block.bind), block.interface});
      check(node, path, entry ? entry : table["address"]);
    }
    take_tcp(node, node.metrics, "metrics", table);
    if (node.nmos.listen.is_set()) take_tcp(node, node.nmos.listen, "nmos", table);
    if (node.role == Role::kDesk) take_tcp(node, node.api.listen, "listen", table);
    take_tcp(node, node.api.panels.listen, "swp08", table);
  }

 private:
  void check(const NodeConfig& node, Path path, const Setting& place) {
    const Endpoint& endpoint = node.paths[path];
    const std::string user =
        path == kLan ? node.name + " on its LAN" : fmt::format("{} on path {}", node.name, path);
    if (!show_.is_at_venue(node.id) && !endpoint.address.is_set()) place.fail(user + " needs an address");
    if (path == kLan && node.has_twin() && !endpoint.address.is_set())
      place.fail(node.name + " needs a `lan` address, at which its twin can reach it");
    if (path != kLan && !endpoint.bind.is_set())
      place.fail(user + " needs an address, or a bind if it is behind NAT");
    if (!endpoint.bind.is_set()) return;

    const Id network = path == kLan ? node.site : Id{};
    const auto& [v6, other] =
        families_.try_emplace({network, path}, endpoint.bind.v6, node.name).first->second;
    if (v6 != endpoint.bind.v6) {
      place.fail(fmt::format("{} uses IPv{}, where {} uses IPv{}", user, v6 ? 4 : 6, other, v6 ? 6 : 4));
    }
    const int run = 1 + node.workers;
    ports_.take(PortPlan::Protocol::kUdp, is_loopback(endpoint.address) ? Id{} : network, endpoint.address,
                run, "", user, place);
    ports_.take(PortPlan::Protocol::kUdp, machine(node, endpoint.bind), endpoint.bind, run,
                endpoint.interface, user, place);
  }

  /// Every machine has a loopback of its own, so these clash only in a show that runs on one.
  void take_tcp(const NodeConfig& node, const Address& address, std::string_view key, const Setting& table) {
    const bool one_machine = is_loopback(node.paths.back().bind);
    ports_.take(PortPlan::Protocol::kTcp, one_machine ? Id{} : node.id, address, 1, "",
                fmt::format("{} for {}", node.name, key), table[key]);
  }

  /// Private addresses repeat from site to site, and a wildcard from machine to machine.
  static Id machine(const NodeConfig& node, const Address& bind) {
    return is_loopback(bind) ? Id{} : is_wildcard(bind) ? node.id : node.site;
  }

  const Show& show_;
  PortPlan ports_;
  /// Whether each path is IPv6, and the first node that made it so.
  std::map<std::pair<Id, Path>, std::pair<bool, std::string>> families_;
};

/// A machine of three cores or more leaves one for control and the kernel.
int workers_for(int cores) { return cores < 3 ? cores : std::min(cores - 1, kMaxWorkers); }

void lay_out_ports(Draft& draft, Sizing sizing) {
  const std::map<Id, int> workers = workers_needed(draft.show, sizing);
  EndpointReader reader(draft.show);
  for (const Id id : draft.show.node_order) {
    NodeConfig& node = draft.show.nodes.at(id);
    const Setting& table = draft.node_tables.at(id);
    const int* const pinned = lookup(draft.pins.workers, id);
    const int by_load = pinned != nullptr ? *pinned : workers.at(id);
    const bool goes_by_cores = node.cores > 0 && node.role != Role::kDesk;
    node.workers = table["workers"].count(1, kMaxWorkers, goes_by_cores ? workers_for(node.cores) : by_load);
    node.paths.clear();
    reader.read(node, table);
  }
}

}  // namespace

void read_endpoints(Draft& draft) {
  try {
    lay_out_ports(draft, Sizing::kHalfFull);
  } catch (const InputError&) {
    lay_out_ports(draft, Sizing::kFewestPorts);  // An error that is not for want of ports comes again.
  }
}

}  // namespace framelock
