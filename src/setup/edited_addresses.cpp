#include "setup/edited_addresses.h"

#include "io/interfaces.h"
#include "show/address_kind.h"

namespace framelock {
namespace {

/// Not set if the show has no such node or path.
Address address_of(const Show& show, Id id, std::size_t path) {
  const NodeConfig* const node = lookup(show.nodes, id);
  return node != nullptr && path < node->paths.size() ? node->paths[path].address : Address{};
}

bool is_elsewhere(const Show& copy, const Show& show, Id node) {
  const Address address = address_of(copy, node, 1);
  return address.is_set() && address.ip_string() != address_of(show, node, 1).ip_string();
}

}  // namespace

void drop_outdated(EditedAddresses& addresses, const Show& version) {
  if (addresses.empty()) return;
  EditedAddresses kept;
  for (const auto& [id, node] : version.nodes) {
    for (std::size_t path = 0; path < node.paths.size(); ++path) {
      const Address& usual = node.paths[path].address;
      const auto edit = addresses.find(address_setting(id, path));
      if (edit != addresses.end() &&
          (edit->second.in_version == usual.to_string() || edit->second.in_version == usual.ip_string()))
        kept.insert(*edit);
    }
  }
  addresses = std::move(kept);
}

void note_edits(EditedAddresses& addresses, const Show& before, const Show& copy, const Show& version) {
  for (const auto& [id, node] : version.nodes) {
    for (std::size_t path = 0; path < node.paths.size(); ++path) {
      const Address edited = address_of(copy, id, path);
      if (!edited.is_set() || edited == address_of(before, id, path)) continue;
      const Address& usual = node.paths[path].address;
      // Ports follow from a node's workers, so they mean nothing with another count.
      const bool has_port = edited.port != usual.port && copy.nodes.at(id).workers == node.workers;
      const EditedAddress edit = has_port ? EditedAddress{usual.to_string(), edited.to_string()}
                                          : EditedAddress{usual.ip_string(), edited.ip_string()};
      addresses.erase(address_setting(id, path));
      if (edit.edited != edit.in_version && (has_port || usual.is_set()))
        addresses[address_setting(id, path)] = edit;
    }
  }
}

bool can_bind(const NodeConfig& node) {
  return std::ranges::all_of(node.paths, [](const Endpoint& end) {
    return !end.bind.is_set() || is_wildcard(end.bind) || is_loopback(end.bind) ||
           !interface_with(end.bind).empty();
  });
}

bool has_catalogue_moved(const Show& copy, const Show& show) {
  return std::ranges::count_if(show.catalogue, [&](Id router) { return is_elsewhere(copy, show, router); }) >=
         2;
}

bool has_show_moved(const Show& copy, const Show& version, Id self, bool is_up_to_date) {
  if (!copy.nodes.contains(self) || !version.nodes.contains(self)) return false;
  // A draft from before the founding counts as up to date too, but no show was founded on the wrong routers.
  if (is_up_to_date && has_catalogue_moved(copy, version)) return true;
  return is_elsewhere(copy, version, self) && can_bind(copy.nodes.at(self)) &&
         !can_bind(version.nodes.at(self));
}

}  // namespace framelock
