#include "show/local_settings.h"

#include <fmt/core.h>

#include <sstream>

#include "show/address_kind.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

// What a word of kBindSetting may begin with.
constexpr char kBlockMark = '+';    ///< The first port of all the node's paths follows.
constexpr char kAddressMark = '@';  ///< It binds its address, whose IP follows.

/// It stays the same through a rename. `part` tells an output's hand-offs and recorders apart.
std::string feeds_key(std::string_view kind, Id owner, std::string_view part = "") {
  return fmt::format("{} {:08x} {}", kind, static_cast<std::uint32_t>(owner), part);
}

std::string last_part(const std::string& name) { return name.substr(name.rfind('/') + 1); }

std::string folder_key(const Output& output, const RecorderConfig& recorder) {
  return feeds_key("folder", output.id, last_part(recorder.name));
}

/// The `folder` of a recorder's table, below which it has one with its source's name of two parts.
fs::path tables_folder(const fs::path& recorders) { return recorders.parent_path().parent_path(); }

/// The files of the node's cameras and outputs. `ShowType` may be const.
template <class ShowType>
void for_each_feeds_file(ShowType& show, const NodeConfig& node, const auto& visit) {
  const auto visit_passphrase = [&](Id owner, std::string_view part, auto& path) {
    if (!path.empty()) visit(feeds_key("passphrase_file", owner, part), path);
  };
  for (auto& [id, camera] : show.cameras) {
    auto* const source = std::get_if<RtpSource>(&camera.source);
    if (camera.venue == node.site && source != nullptr && source->srt)
      visit_passphrase(id, "", source->srt->passphrase_file);
  }
  for (auto& [id, output] : show.outputs) {
    for (auto& hand_off : output.hand_offs) {
      if (hand_off.receiver == node.id)
        visit_passphrase(id, last_part(hand_off.name), hand_off.passphrase_file);
    }
    for (auto& recorder : output.recorders) {
      if (recorder.receiver != node.id) continue;
      fs::path folder = tables_folder(recorder.folder);
      visit(folder_key(output, recorder), folder);
      if constexpr (!std::is_const_v<ShowType>) recorder.folder = folder / recorder.source;
    }
    for (auto& delivery : output.deliveries) {
      for (auto& rtp : delivery.rtp) {
        if (delivery.receiver == node.id && rtp.names_sdp)
          visit(fmt::format("sdp {:08x} {}", static_cast<std::uint32_t>(rtp.flow), rtp.number), rtp.sdp);
      }
    }
  }
}

/// All but the binds.
template <class ShowType>
void for_each_setting(ShowType& show, Id self, const auto& visit) {
  visit(kSecretsSetting, show.secrets);
  auto* const node = lookup(show.nodes, self);
  if (node == nullptr) return;
  for (std::size_t path = 0; path < node->paths.size(); ++path)
    visit(fmt::format("interface {}", path), node->paths[path].interface);
  visit(kStoreSetting, node->store);
  visit("metrics", node->metrics);
  visit("listen", node->api.listen);
  visit("listen name", node->api.host_name);
  visit("certificate", node->api.certificate);
  visit("private key", node->api.private_key);
  if (node->api.panels.listen.is_set()) visit("swp08", node->api.panels.listen);
  visit("nmos", node->nmos.listen);
  visit(kNmosStoreSetting, node->nmos.store);
  for_each_feeds_file(show, *node, visit);
}

void set_binds(NodeConfig& node, const std::string& text) {
  std::istringstream words(text);
  std::string word;
  for (std::size_t path = 0; path < node.paths.size(); ++path) {
    // A block goes on through any paths that the show has gained.
    if (!(words >> word) && !word.starts_with(kBlockMark)) return;
    Endpoint& end = node.paths[path];
    if (word.starts_with(kAddressMark)) {
      // It says nothing of how to bind another address.
      if (end.address.is_set() && word.substr(1) == end.address.ip_string()) end.bind = end.address;
    } else if (const auto bind = Address::parse(word.substr(word.starts_with(kBlockMark) ? 1 : 0))) {
      end.bind = bind->plus(word.starts_with(kBlockMark) ? static_cast<int>(path) * (1 + node.workers) : 0);
    }
  }
}

void set_address(Endpoint& end, const std::string& text) {
  Address moved = Address::parse_ip(text).value_or(end.address);
  moved.port = end.address.port;
  moved = Address::parse(text).value_or(moved);
  if (end.bind == end.address) end.bind = moved;
  end.address = moved;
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

std::string bind_word(const Endpoint& end) {
  return end.bind == end.address ? kAddressMark + end.address.ip_string() : end.bind.to_string();
}

LocalValues local_values(const Show& show, const fs::path& origin, Id node, const std::set<Path>& in_block) {
  const fs::path folder = folder_of(origin);
  LocalValues values;
  for_each_setting(show, node,
                   [&](const std::string& key, const auto& value) { values[key] = to_text(value, folder); });
  const NodeConfig* const self = lookup(show.nodes, node);
  if (self == nullptr) return values;
  // A file that gives the node no such thing leaves it to one that does.
  if (self->store.empty()) values.erase(kStoreSetting);
  if (!self->nmos.listen.is_set()) {
    values.erase("nmos");
    values.erase(kNmosStoreSetting);
  }
  for (Path path = 0; path <= show.paths; ++path) {
    const Endpoint& end = self->paths.at(path);
    const bool is_block = in_block.contains(path) && end.bind != end.address;
    values[kBindSetting] +=
        (is_block ? kBlockMark + end.bind.plus(-path * (1 + self->workers)).to_string() : bind_word(end)) +
        " ";
  }
  return values;
}

LocalValues with_keys_by_id(const LocalValues& values, const Show& show) {
  const auto id_in = [](const auto& things, const std::string& name) {
    const auto* const thing = lookup_named(things, name);
    return thing != nullptr ? thing->id : id_of(name);
  };
  LocalValues keyed;
  for (const auto& [key, value] : values) {
    const std::string kind = key.substr(0, key.find(' '));
    const std::string name = key.substr(key.find(' ') + 1);
    const auto slashes = std::ranges::count(name, '/');
    if ((kind != "folder" && kind != "passphrase_file") || slashes == 0) {
      keyed[key] = value;
    } else if (slashes == 1) {
      keyed[feeds_key(kind, id_in(show.cameras, name))] = value;
    } else {
      const Id output = id_in(show.outputs, name.substr(0, name.rfind('/')));
      const fs::path path = kind == "folder" ? tables_folder(value) : fs::path(value);
      keyed[feeds_key(kind, output, last_part(name))] = path.empty() ? "." : path;
    }
  }
  return keyed;
}

LocalValues with_added_recorders(LocalValues values, const Show& show, Id node) {
  // By the folder that the show gives them, and then by port, so that those of one table stand together.
  std::map<fs::path, std::map<int, std::string>> keys;
  for (const auto& [id, output] : show.outputs) {
    for (const RecorderConfig& recorder : output.recorders) {
      if (recorder.receiver == node)
        keys[tables_folder(recorder.folder)][recorder.listen.port] = folder_key(output, recorder);
    }
  }
  for (const auto& [folder, by_port] : keys) {
    const auto first =
        std::ranges::find_if(by_port, [&](const auto& each) { return values.contains(each.second); });
    if (first == by_port.end()) continue;
    std::string neighbours = values.at(first->second);
    for (const auto& [port, key] : by_port) neighbours = values.emplace(key, neighbours).first->second;
  }
  return values;
}

std::string address_setting(Id node, std::size_t path) {
  return fmt::format("address {:08x} {}", static_cast<std::uint32_t>(node), path);
}

LocalValues differences(const LocalValues& values, const LocalValues& others) {
  LocalValues differ;
  for (const auto& [key, value] : values) {
    if (const std::string* other = lookup(others, key); other != nullptr && *other != value)
      differ[key] = value;
  }
  return differ;
}

LocalValues values_that_differ(const Show& show, const LocalSettings& local) {
  LocalValues differ = differences(local.values, local_values(show, local.origin, local.node));
  if (const std::string* binds = lookup(differ, kBindSetting)) {
    NodeConfig node = show.nodes.at(local.node);
    set_binds(node, *binds);
    if (std::ranges::equal(node.paths, show.nodes.at(local.node).paths, {}, &Endpoint::bind, &Endpoint::bind))
      differ.erase(kBindSetting);
  }
  return differ;
}

void lay_over(Show& show, const LocalSettings& local) {
  if (local.values.empty()) return;
  for (auto& [id, node] : show.nodes) {
    for (std::size_t path = 0; path < node.paths.size(); ++path) {
      if (const std::string* text = lookup(local.values, address_setting(id, path)))
        set_address(node.paths[path], *text);
    }
  }
  NodeConfig* const self = lookup(show.nodes, local.node);
  const ApiConfig checked = self != nullptr ? self->api : ApiConfig{};
  const fs::path folder = folder_of(local.origin);
  for_each_setting(show, local.node, [&](const std::string& key, auto& value) {
    if (const std::string* text = lookup(local.values, key)) set(value, *text, folder);
  });
  if (self == nullptr) return;
  if (const std::string* binds = lookup(local.values, kBindSetting)) set_binds(*self, *binds);
  // Each file keeps tokens off the network unless it has TLS, and so must any mix of two.
  if (self->role == Role::kDesk && self->api.certificate.empty() && !is_loopback(self->api.listen))
    self->api = checked;
}

}  // namespace framelock
