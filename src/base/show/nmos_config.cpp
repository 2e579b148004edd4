#include "show/nmos_config.h"

#include <fmt/core.h>

#include <charconv>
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

AddressRange read_range(const Setting& setting) {
  const std::string text = setting.text();
  const std::size_t slash = text.find('/');
  const auto first = Address::parse_ip(text.substr(0, slash));
  const int most_bits = first && first->v6 ? 128 : 32;
  int bits = most_bits;
  const char* const end = text.data() + text.size();
  const bool has_length = slash == std::string::npos ||
                          std::from_chars(&text[slash + 1], end, bits) == std::from_chars_result{end, {}};
  if (!first || !has_length || bits < 0 || bits > most_bits)
    setting.fail(R"(an IP address or a range is needed, such as "239.20.0.0/16")");
  return {first.value(), bits};
}

NmosConfig read_node(const Setting& table, Role role) {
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
  for (const Setting& item : table["ranges"].list()) {
    if (role != Role::kReceiver) item.fail("only a receiver has ranges, which are where it may send");
    nmos.ranges.push_back(read_range(item));
  }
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

/// No other receiver may have any of them, by a range or for a stream.
void check_ranges(const Draft& draft, const NodeConfig& owner) {
  const auto is_other = [&](Id receiver) { return receiver != owner.id && receiver != owner.twin; };
  for (const AddressRange& range : owner.nmos.ranges) {
    for (const auto& [id, node] : draft.show.nodes) {
      const auto begins_in_it = [&](const AddressRange& other) { return range.contains(other.first); };
      if (is_other(id) && std::ranges::any_of(node.nmos.ranges, begins_in_it))
        draft.node_tables.at(owner.id)["nmos"]["ranges"].fail("overlaps a range of " + node.name);
    }
    for (const auto& [stream, place] : draft.sent_streams) {
      if (is_other(stream.receiver) && range.contains(stream.to))
        place.fail(fmt::format("{} is in the `nmos.ranges` of {}", stream.to.to_string(), owner.name));
    }
  }
}

}  // namespace

bool AddressRange::contains(const Address& address) const {
  for (int bit = 0; bit < bits; ++bit) {
    if (((first.ip.at(bit / 8) ^ address.ip.at(bit / 8)) & (0x80 >> bit % 8)) != 0) return false;
  }
  return first.v6 == address.v6;
}

void read_nmos(Draft& draft, const Setting& file) {
  const std::filesystem::path folder = file["stores"].path("stores") / ".nmos";
  for (auto& [id, node] : draft.show.nodes) {
    if (node.role != Role::kVenue && node.role != Role::kReceiver) continue;
    const Setting table = draft.node_tables.at(id)["nmos"];
    if (!table) continue;
    node.nmos = read_node(table, node.role);
    node.nmos.store = folder / fmt::format("{:08x}.json", static_cast<std::uint32_t>(id));
  }
  for (const auto& [id, node] : draft.show.nodes) {
    if (node.nmos.listen.is_set() && node.has_twin())
      check_twin(draft.show, node, draft.node_tables.at(id)["nmos"]);
    check_ranges(draft, node);
  }
}

}  // namespace framelock
