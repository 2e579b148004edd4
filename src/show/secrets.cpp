#include "show/secrets.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/rand.h>

#include <algorithm>

#include "show/private_file.h"
#include "show/setting.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

/// Version 1 differs only in calling its key a circle.
constexpr int kBundleVersion = 2;

Secret read_secret(const Setting& setting) {
  Secret secret;
  std::size_t size = 0;
  if (OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &size, setting.text().c_str(), '\0') != 1 ||
      size != secret.size())
    setting.fail("must be 64 hexadecimal digits");
  return secret;
}

Bundle read_bundle(const fs::path& file) {
  const Setting bundle = Setting::parse(read_private_file(file), file);
  const int version = bundle["version"].count(1, INT32_MAX);
  if (version > kBundleVersion) {
    bundle["version"].fail(
        fmt::format("is unknown to this framelock, which reads up to version {}", kBundleVersion));
  }
  Bundle read{static_cast<KeyId>(bundle[version == 1 ? "circle" : "key"].integer(0, UINT32_MAX))};
  read.secret = read_secret(bundle["secret"]);
  read.spare_is_next = static_cast<bool>(bundle["next"]);
  if (const Setting spare = bundle[read.spare_is_next ? "next" : "previous"]) read.spare = read_secret(spare);
  bundle.reject_unknown_keys();
  return read;
}

std::string bundle_text(const NodeConfig& node, const Bundle& bundle) {
  const std::string spare = bundle.spare
                                ? fmt::format("{} = \"{:02x}\"\n", bundle.spare_is_next ? "next" : "previous",
                                              fmt::join(*bundle.spare, ""))
                                : "";
  return fmt::format(
      "# The secret of {}. Copy it to that node's machine, and to no other.\n"
      "version = {}\nkey = {}\nsecret = \"{:02x}\"\n{}",
      node.name, kBundleVersion, static_cast<std::uint32_t>(bundle.key), fmt::join(bundle.secret, ""), spare);
}

/// A receiver's key changes when it becomes a second twin, or stops being one.
bool is_outdated(const Bundle& bundle, const NodeConfig& node) {
  return node.role == Role::kReceiver && bundle.key != kRootKey && bundle.key != node.key();
}

Secret draw_secret() {
  Secret secret;
  if (RAND_priv_bytes(secret.data(), static_cast<int>(secret.size())) != 1)
    throw std::runtime_error("the system gave no random bytes for a secret");
  return secret;
}

/// The routers' and desks' bundles, from which every other derives. Empty if the folder has no bundle at all.
std::vector<Bundle> find_roots(const Show& show) {
  std::vector<Bundle> roots;
  bool any = false;
  if (fs::exists(show.secrets)) {
    for (const auto& entry : fs::recursive_directory_iterator(show.secrets)) {
      if (entry.path().extension() != ".bundle") continue;
      if (const Bundle bundle = read_bundle(entry.path()); bundle.key == kRootKey) roots.push_back(bundle);
      any = true;
    }
  }
  if (any && roots.empty()) {
    throw InputError(fmt::format("{}: new bundles derive from a router's or a desk's, and there is none here",
                                 show.secrets.string()));
  }
  return roots;
}

/// Only those of the show's own nodes, if there are any: one that has left it keeps an old secret.
std::vector<Bundle> find_current_roots(const Show& show) {
  std::vector<Bundle> roots;
  for (const auto& [id, node] : show.nodes) {
    if (node.key() == kRootKey && fs::exists(bundle_file(show, node)))
      roots.push_back(load_bundle(show, node));
  }
  return roots.empty() ? find_roots(show) : roots;
}

/// With a router's or desk's bundle written first, a run that is cut short can be finished by the next.
std::vector<fs::path> write_bundles(const Show& show, std::vector<const NodeConfig*> nodes,
                                    const Bundle& root) {
  std::stable_partition(nodes.begin(), nodes.end(),
                        [](const NodeConfig* node) { return node->key() == kRootKey; });
  std::vector<fs::path> written;
  for (const NodeConfig* node : nodes) {
    written.push_back(bundle_file(show, *node));
    write_private_file(written.back(), bundle_text(*node, root.derive(node->key()).value()));
  }
  return written;
}

/// The last step of a replacement that it has taken. Any bundle with one secret is past the third.
int step_of(const Bundle& bundle) { return !bundle.spare ? 3 : bundle.spare_is_next ? 1 : 2; }

}  // namespace

fs::path bundle_file(const Show& show, const NodeConfig& node) {
  return show.secrets / (node.name + ".bundle");
}

fs::path find_bundle(const Show& show, const NodeConfig& node) {
  fs::path own = bundle_file(show, node);
  if (node.role != Role::kVenue || fs::exists(own)) return own;
  std::error_code no_folder;
  for (const auto& entry : fs::recursive_directory_iterator(
           show.secrets, fs::directory_options::skip_permission_denied, no_folder)) {
    try {
      if (entry.path().extension() == ".bundle" && read_bundle(entry.path()).key == node.key())
        return entry.path();
    } catch (const InputError&) {
      continue;  // Another node's trouble must not keep this one down.
    }
  }
  return own;
}

Bundle load_bundle(const Show& show, const NodeConfig& node) {
  const fs::path file = find_bundle(show, node);
  if (!fs::exists(file)) {
    throw InputError(fmt::format(
        "{}: is missing; `framelock secrets SHOW` writes it, where a router's bundle is", file.string()));
  }
  const Bundle bundle = read_bundle(file);
  if (bundle.key == kRetiredKey) {
    throw InputError(fmt::format(
        "{}: is out of date, since each receiver now has a secret of its own; run `framelock secrets "
        "SHOW` where a router's bundle is, and copy the new file here",
        file.string()));
  }
  if (bundle.key != node.key()) {
    throw InputError(fmt::format(
        "{}: was not made for {}{}", file.string(), node.name,
        is_outdated(bundle, node) ? " as this show has it; `framelock secrets SHOW` makes a new one" : ""));
  }
  return bundle;
}

Bundle load_next_bundle(const Show& show, const NodeConfig& node, const Bundle& in_use) try {
  const Bundle next = load_bundle(show, node);
  const auto refuse = [&](std::string_view cause) {
    throw InputError(fmt::format("{}: {}; restart {} if that is meant", find_bundle(show, node).string(),
                                 cause, node.name));
  };
  const auto is_known = [&](const Secret& secret) {
    return secret == in_use.secret || secret == in_use.spare;
  };
  if (!is_known(next.secret) && !(next.spare && is_known(*next.spare)))
    refuse("has no secret in common with the one in use");
  // Peers may have forgotten the old secret by now, and would not hear this node.
  if ((step_of(next) == 1 && next.spare == in_use.secret) ||
      (step_of(in_use) == 2 && next.secret == in_use.spare))
    refuse("is from an earlier step than the one in use");
  return next;
} catch (const fs::filesystem_error& error) {
  throw InputError(fmt::format("{}: {}", error.path1().string(), error.code().message()));
}

std::vector<fs::path> write_missing_bundles(const Show& show) {
  std::vector<const NodeConfig*> missing;
  for (const Id id : show.node_order) {
    const NodeConfig& node = show.nodes.at(id);
    const fs::path file = bundle_file(show, node);
    if (!fs::exists(file) || is_outdated(read_bundle(file), node)) missing.push_back(&node);
  }
  if (missing.empty()) return {};
  const std::vector<Bundle> roots = find_current_roots(show);
  return write_bundles(show, missing, roots.empty() ? Bundle{.secret = draw_secret()} : roots.front());
}

void replace_secrets(const Show& show, int step) {
  const std::vector<Bundle> roots = find_current_roots(show);
  if (roots.empty()) throw InputError(fmt::format("{}: has no secrets to replace", show.secrets.string()));
  const int before = (step + 1) % 3 + 1;
  for (const Bundle& root : roots) {
    if (step_of(root) != step && step_of(root) != before)
      throw InputError(fmt::format("step {} comes next, and not step {}", before, step));
  }
  const auto taken = std::ranges::find(roots, step, step_of);
  const Bundle& old = roots.front();
  const Bundle root = taken != roots.end() ? *taken
                      : step == 1          ? Bundle{kRootKey, old.secret, draw_secret(), true}
                      : step == 2          ? Bundle{kRootKey, old.spare.value(), old.secret, false}
                                           : Bundle{kRootKey, old.secret};
  std::vector<const NodeConfig*> nodes;
  for (const Id id : show.node_order) nodes.push_back(&show.nodes.at(id));
  write_bundles(show, nodes, root);
}

}  // namespace framelock
