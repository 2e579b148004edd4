#include "show/nmos_config.h"

#include <fmt/core.h>

#include <regex>

#include "show/address_kind.h"
#include "show/draft.h"

namespace framelock {
namespace {

std::string read_registry(const Setting& setting) {
  constexpr std::size_t kLongestUrl = 280;
  static const std::regex kGrammar(R"(https?://(?:\[[0-9a-fA-F:.]+\]|[-.\w]+)(?::(\d{1,5}))?/?)");
  std::string url = setting.text();
  std::smatch parts;
  if (url.size() > kLongestUrl || !std::regex_match(url, parts, kGrammar) ||
      (parts[1].matched && std::stoi(parts[1]) > UINT16_MAX))
    setting.fail(R"(must be a host and a port with no path, such as "http://192.0.2.9:8010")");
  return url;
}

NmosConfig read_node(const Setting& table) {
  NmosConfig nmos{.listen = table["listen"].address()};
  if (is_wildcard(nmos.listen) || is_multicast(nmos.listen))
    table["listen"].fail("must be one of this machine's addresses, since control systems are told to use it");
  if (table["registry"]) nmos.registry = read_registry(table["registry"]);
  for (const Setting& item : table["accept"].list()) {
    const auto address = Address::parse_ip(item.text());
    if (!address) item.fail(R"(an IP address without a port is needed, such as "192.0.2.7")");
    nmos.accept.push_back(*address);
  }
  if (table["accept"] && nmos.accept.empty())
    table["accept"].fail("must list an address; leave it out to accept loopback alone");
  return nmos;
}

/// Each twin shows both legs of a sender, and learns from the other what has been connected there.
void check_twin(const Show& show, const NodeConfig& receiver, const Setting& place) {
  if (!show.nodes.at(receiver.twin).nmos.listen.is_set())
    place.fail(fmt::format("its twin, {}, needs `nmos` too", show.name_of(receiver.twin)));
  for (const auto& [id, output] : show.outputs) {
    const Delivery* const delivery = output.delivery_to(receiver.id);
    if (delivery == nullptr) continue;
    for (const RtpOutput& leg : delivery->rtp) {
      if (!leg.from) place.fail(fmt::format("NMOS names each leg's source, so give {} a `from`", leg.name));
    }
  }
}

}  // namespace

void read_nmos(Draft& draft, const Setting& file) {
  const std::filesystem::path folder = file["stores"].path("stores") / ".nmos";
  for (auto& [id, node] : draft.show.nodes) {
    if (node.role != Role::kVenue && node.role != Role::kReceiver) continue;
    const Setting table = draft.node_tables.at(id)["nmos"];
    if (!table) continue;
    node.nmos = read_node(table);
    node.nmos.store = folder / fmt::format("{:08x}.json", static_cast<std::uint32_t>(id));
  }
  for (const auto& [id, node] : draft.show.nodes) {
    if (node.nmos.listen.is_set() && node.has_twin())
      check_twin(draft.show, node, draft.node_tables.at(id)["nmos"]);
  }
}

}  // namespace framelock
