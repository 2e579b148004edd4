#include "show/local_settings.h"

#include <fmt/core.h>

namespace framelock {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kAddressPrefix = "address ";

/// A node's ports follow from its workers and the show's paths, so they mean nothing with other counts.
std::string place_of(const NodeConfig& node, std::size_t path) {
  return fmt::format("{:08x} {}/{} {}", static_cast<std::uint32_t>(node.id), path, node.paths.size(),
                     node.workers);
}

/// `ShowType` may be const. A bind that is only the node's address again is left to `visit_bind`.
template <class ShowType>
void for_each_setting(ShowType& show, Id self, const auto& visit, const auto& visit_address,
                      const auto& visit_bind) {
  visit(std::string(kSecretsSetting), show.secrets);
  for (auto& [id, node] : show.nodes) {
    for (std::size_t path = 0; path < node.paths.size(); ++path)
      visit_address(std::string(kAddressPrefix) + place_of(node, path), node.paths[path]);
  }
  auto* const node = lookup(show.nodes, self);
  if (node == nullptr) return;
  for (std::size_t path = 0; path < node->paths.size(); ++path) {
    visit_bind("bind " + place_of(*node, path), node->paths[path]);
    visit(fmt::format("interface {}", path), node->paths[path].interface);
  }
  visit(std::string(kStoreSetting), node->store);
  visit("metrics", node->metrics);
  visit("listen", node->api.listen);
  visit("listen name", node->api.host_name);
  visit("certificate", node->api.certificate);
  visit("private key", node->api.private_key);
  visit("swp08", node->api.panels.listen);
  visit("nmos", node->nmos.listen);
  visit("nmos store", node->nmos.store);
  for (auto& [id, output] : show.outputs) {
    for (auto& delivery : output.deliveries) {
      for (auto& rtp : delivery.rtp) {
        if (delivery.receiver == self && rtp.names_sdp)
          visit(fmt::format("sdp {:08x} {}", static_cast<std::uint32_t>(rtp.flow), rtp.number), rtp.sdp);
      }
    }
  }
}

fs::path folder_of(const fs::path& origin) { return fs::absolute(origin).lexically_normal().parent_path(); }

std::string to_text(const std::string& text, const fs::path& /*folder*/) { return text; }
std::string to_text(const Address& address, const fs::path& /*folder*/) {
  return address.is_set() ? address.to_string() : "";
}
/// What is under the show's folder moves with it.
std::string to_text(const fs::path& path, const fs::path& folder) {
  const fs::path relative = path.lexically_relative(folder);
  return relative.empty() || *relative.begin() == ".." ? path : relative;
}

void set(std::string& value, const std::string& text, const fs::path& /*folder*/) { value = text; }
void set(Address& value, const std::string& text, const fs::path& /*folder*/) {
  value = Address::parse(text).value_or(Address{});
}
void set(fs::path& value, const std::string& text, const fs::path& folder) {
  value = text.empty() ? fs::path() : (folder / text).lexically_normal();
}

}  // namespace

LocalValues local_values(const Show& show, const fs::path& origin, Id node) {
  const fs::path folder = folder_of(origin);
  LocalValues values;
  const auto add = [&](const std::string& key, const auto& value) { values[key] = to_text(value, folder); };
  for_each_setting(
      show, node, add, [&](const std::string& key, const Endpoint& end) { add(key, end.address); },
      [&](const std::string& key, const Endpoint& end) {
        add(key, end.bind == end.address ? Address{} : end.bind);
      });
  return values;
}

bool is_address_setting(std::string_view key) { return key.starts_with(kAddressPrefix); }

void lay_over(Show& show, const LocalSettings& local) {
  if (local.values.empty()) return;
  const fs::path folder = folder_of(local.origin);
  const auto change = [&](const std::string& key, auto& value) {
    if (const std::string* text = lookup(local.values, key)) set(value, *text, folder);
  };
  for_each_setting(
      show, local.node, change,
      [&](const std::string& key, Endpoint& end) {
        const bool binds_its_address = end.bind == end.address;
        change(key, end.address);
        if (binds_its_address) end.bind = end.address;
      },
      [&](const std::string& key, Endpoint& end) {
        change(key, end.bind);
        if (!end.bind.is_set()) end.bind = end.address;
      });
}

}  // namespace framelock
