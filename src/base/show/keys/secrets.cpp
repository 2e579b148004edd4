#include "show/keys/secrets.h"

#include <fmt/format.h>

#include <algorithm>

#include "show/input_error.h"
#include "show/keys/bundle_file.h"
#include "show/keys/private_file.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

/// Every bundle in the secrets folder, those of departed nodes too.
struct Folder {
  std::map<fs::path, BundleFile> bundles;
  std::vector<InputError> unread;  ///< One node's damaged file must not hold up the others.
};

/// With `words`, only the files that have them. That spares the parsing of every node's share.
Folder read_folder(const Show& show, const std::string& words = {}) {
  std::set<fs::path> files;
  std::error_code unreadable;
  for (const auto& entry : fs::recursive_directory_iterator(
           show.secrets, fs::directory_options::skip_permission_denied, unreadable)) {
    if (entry.path().extension() == ".bundle") files.insert(entry.path());
  }
  // The walk does not enter a linked folder.
  for (const auto& [id, node] : show.nodes) {
    if (fs::exists(bundle_file(show, node), unreadable)) files.insert(bundle_file(show, node));
  }
  Folder folder;
  for (const fs::path& file : files) {
    try {
      if (read_private_file(file).find(words) != std::string::npos) folder.bundles[file] = read_bundle(file);
    } catch (const InputError& error) {
      folder.unread.push_back(error);
    }
  }
  return folder;
}

/// The last step of a replacement that it has taken. Any bundle with one secret is past the third.
int step_of(const Bundle& bundle) { return !bundle.spare ? 3 : bundle.spare_is_next ? 1 : 2; }

/// What the next step makes of it. Only step 1 uses `fresh`.
Bundle after_step(const Bundle& old, const Secret& fresh) {
  if (!old.spare) return {old.key, old.secret, fresh, true};
  return old.spare_is_next ? Bundle{old.key, *old.spare, old.secret, false} : Bundle{old.key, old.secret};
}

/// Shares follow from the same root as the secrets, and are slow to work out.
bool has_same_secrets(const Bundle& one, const Bundle& other) {
  return one.derive(one.key) == other.derive(other.key);
}

bool is_one_step_behind(const Bundle& one, const Bundle& other) {
  return has_same_secrets(after_step(one, other.spare.value_or(Secret{})), other);
}

/// A step that was cut short leaves some bundles one step behind the rest.
bool stems_from(const Bundle& bundle, const Bundle& root) {
  const Bundle derived = root.derive(bundle.key).value();
  return has_same_secrets(bundle, derived) || is_one_step_behind(bundle, derived);
}

bool supersedes(const BundleFile& one, const BundleFile& other) {
  const auto progress = [](const BundleFile& file) {
    return std::pair(file.lineage.size(), step_of(file.bundle));
  };
  return progress(one) > progress(other) &&
         std::equal(other.lineage.begin(), other.lineage.end(), one.lineage.begin());
}

/// The root secrets of a bundle, which a file of an earlier version does not list.
std::vector<std::string> lineage_of(const BundleFile& root) {
  if (!root.lineage.empty()) return root.lineage;
  std::vector<std::string> marks{mark_of(root.bundle.secret)};
  if (root.bundle.spare)
    marks.insert(root.bundle.spare_is_next ? marks.end() : marks.begin(), mark_of(*root.bundle.spare));
  return marks;
}

/// Bundles reach a machine one by one, so a node's may also be a step ahead of the root's.
bool is_retired(const Bundle& bundle, const Bundle& root) {
  return !stems_from(bundle, root) && !is_one_step_behind(root.derive(bundle.key).value(), bundle);
}

/// Whether the bundle of one of the show's nodes says that this root has been replaced.
bool is_replaced(const Show& show, const Folder& folder, const BundleFile& root) {
  return std::ranges::any_of(show.nodes, [&](const auto& node) {
    const BundleFile* own = lookup(folder.bundles, bundle_file(show, node.second));
    if (own == nullptr) return false;
    const BundleFile earlier{root.bundle, lineage_of(root)};
    if (own->bundle.key == kRootKey) return supersedes({own->bundle, lineage_of(*own)}, earlier);
    return supersedes(*own, earlier) && is_retired(own->bundle, root.bundle);
  });
}

/// Of the roots that have not been replaced, the one in use is that from which most of the show's own bundles
/// stem. A file's name proves nothing, since a node that has been away has the secret of its day. Empty if
/// the folder has no root.
std::optional<BundleFile> find_root(const Show& show, const Folder& folder) {
  std::map<std::ptrdiff_t, std::vector<BundleFile>> by_votes;
  for (const auto& [path, file] : folder.bundles) {
    const Bundle& root = file.bundle;
    if (root.key != kRootKey || is_replaced(show, folder, file)) continue;
    const auto votes = std::ranges::count_if(show.nodes, [&](const auto& node) {
      const BundleFile* own = lookup(folder.bundles, bundle_file(show, node.second));
      return own != nullptr && stems_from(own->bundle, root);
    });
    by_votes[votes].push_back(file);
  }
  if (by_votes.empty()) return std::nullopt;
  const std::vector<BundleFile>& best = by_votes.rbegin()->second;
  for (const BundleFile& root : best) {
    if (std::ranges::all_of(best,
                            [&](const BundleFile& other) { return stems_from(other.bundle, root.bundle); }))
      return BundleFile{root.bundle, lineage_of(root), root.show};
  }
  throw InputError(
      fmt::format("{}: has bundles of different secrets, and as many nodes have one as another; delete the "
                  "bundles of the nodes that have been away, and run `framelock secrets SHOW`",
                  show.secrets.string()));
}

/// The key under a name changes when a node takes the name that another had.
bool is_outdated(const BundleFile& file, const NodeConfig& node) {
  return file.bundle.key != node.key() || (node.key() != kRootKey && file.is_from_before_shares);
}

/// As `find_root`, for a command that writes bundles. Empty only if the folder has no bundle at all.
std::optional<BundleFile> require_root(const Show& show, const Folder& folder) {
  // A root that cannot be read might be the one in use.
  for (const auto& [id, node] : show.nodes) {
    const fs::path file = bundle_file(show, node);
    if (node.key() == kRootKey && fs::exists(file) && !is_outdated(read_bundle(file), node))
      load_bundle(show, node);
  }
  if (auto root = find_root(show, folder)) return root;
  if (!folder.unread.empty()) throw InputError(folder.unread.front());
  if (folder.bundles.empty()) return std::nullopt;
  throw InputError(
      fmt::format("{}: new bundles derive from a router's, and there is none here", show.secrets.string()));
}

/// Only a root with a lineage may say so of another bundle. Files of an earlier version give no sign of which
/// is the later, and stale copies may be in the majority.
bool is_known_retired(const Folder& folder, const Bundle& bundle, const Bundle& root) {
  return is_retired(bundle, root) && std::ranges::any_of(folder.bundles, [&](const auto& file) {
           return !file.second.lineage.empty() && file.second.bundle == root;
         });
}

/// With a router's bundle written first, a run that is cut short can be finished by the next.
std::vector<fs::path> write_bundles(const Show& show, std::vector<const NodeConfig*> nodes,
                                    const BundleFile& root) {
  std::stable_partition(nodes.begin(), nodes.end(),
                        [](const NodeConfig* node) { return node->key() == kRootKey; });
  std::vector<fs::path> written;
  for (const NodeConfig* node : nodes) {
    written.push_back(bundle_file(show, *node));
    write_bundle(written.back(), node->name,
                 {root.bundle.issue(node->key()), root.lineage, root.show, node->id});
  }
  return written;
}

/// The key's, or where there is no key, the one that the bundles have. Empty if there is neither.
std::optional<ShowIdentity> find_identity(const Show& show, const Folder& folder) {
  if (const std::optional<ShowKey> key = read_show_key(show.secrets)) return key->identity();
  for (const Id id : show.node_order) {
    const BundleFile* own = lookup(folder.bundles, bundle_file(show, show.nodes.at(id)));
    if (own != nullptr && own->show.id != ShowId{}) return own->show;
  }
  const std::optional<BundleFile> root = find_root(show, folder);
  return root && root->show.id != ShowId{} ? std::optional(root->show) : std::nullopt;
}

/// Each show has secrets of its own, so no bundle of another show than the key's is built on. It is kept
/// under that show's id.
void set_aside_other_shows(const Show& show) {
  const std::optional<ShowKey> key = read_show_key(show.secrets);
  if (!key) return;
  for (const auto& [path, file] : read_folder(show).bundles) {
    const std::string id = to_string(file.show.id);
    // The folder keeps the key of each show that it has left.
    if (file.show.id == key->id || !fs::exists(show.secrets / fmt::format("show.{}.key", id))) continue;
    fs::rename(path, fmt::format("{}.{}", path.string(), id));
    sync_folder(path.parent_path());
  }
}

/// What stays of a bundle's path when its venue is renamed.
fs::path within_site(const Show& show, const fs::path& file) {
  const fs::path relative = file.lexically_relative(show.secrets);
  return relative.lexically_relative(*relative.begin());
}

}  // namespace

fs::path bundle_file(const Show& show, const NodeConfig& node) {
  return show.secrets / (node.name + ".bundle");
}

fs::path find_bundle(const Show& show, const NodeConfig& node) {
  fs::path best = bundle_file(show, node);
  if (node.key() == kRootKey) return best;
  Folder folder = read_folder(show, std::to_string(static_cast<std::uint64_t>(node.key())));
  try {
    if (std::error_code unknown; fs::exists(best, unknown)) folder.bundles[best] = read_bundle(best);
  } catch (const InputError&) {
    return best;
  }
  const BundleFile* newest = lookup(folder.bundles, best);
  for (const auto& [path, file] : folder.bundles) {
    if (file.bundle.key != node.key()) continue;
    if (newest != nullptr && newest->bundle.key == node.key()) {
      // A file with no lineage cannot tell its successor from another show's bundle, but for where that is.
      const bool may_be_kin = !newest->lineage.empty() || within_site(show, path) == within_site(show, best);
      const bool is_upgraded = newest->is_from_before_shares && !file.is_from_before_shares &&
                               has_same_secrets(file.bundle, newest->bundle);
      if (!is_upgraded && (!may_be_kin || !supersedes(file, *newest))) continue;
    }
    best = path;
    newest = &file;
  }
  return best;
}

Bundle load_bundle(const Show& show, const NodeConfig& node) { return load_bundle_file(show, node).bundle; }

BundleFile load_bundle_file(const Show& show, const NodeConfig& node) try {
  const fs::path file = find_bundle(show, node);
  if (!fs::exists(file)) {
    throw InputError(fmt::format(
        "{}: is missing; `framelock secrets SHOW` writes it, where a router's bundle is", file.string()));
  }
  BundleFile contents = read_bundle(file);
  check_up_to_date(file, contents, node.key() == kRootKey);
  if (contents.bundle.key != node.key()) {
    throw InputError(fmt::format(
        "{}: was not made for {}{}", file.string(), node.name,
        is_outdated(contents, node) ? " as this show has it; `framelock secrets SHOW` makes a new one" : ""));
  }
  return contents;
} catch (const fs::filesystem_error& error) {
  throw InputError(fmt::format("{}: {}", error.path1().string(), error.code().message()));
}

ShowIdentity load_identity(const Show& show, const NodeConfig& node) {
  const ShowIdentity identity = load_bundle_file(show, node).show;
  if (identity.id == ShowId{}) {
    throw InputError(fmt::format(
        "{}: is from before release 4.0.0, and names no show; run `framelock secrets SHOW` where the "
        "engineers keep the bundles, and copy the new file here",
        find_bundle(show, node).string()));
  }
  return identity;
}

Bundle load_next_bundle(const Show& show, const NodeConfig& node, const Bundle& in_use) {
  Bundle next = load_bundle(show, node);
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
  const bool sends_under_old = (step_of(next) == 1 && next.spare == in_use.secret) ||
                               (step_of(in_use) == 2 && next.secret == in_use.spare);
  const bool takes_retired = step_of(next) == 2 && !is_known(next.spare.value());
  if (sends_under_old || takes_retired) refuse("is from an earlier step than the one in use");
  return next;
}

std::vector<std::string> root_marks(const Show& show, const NodeConfig& node) {
  return lineage_of(read_bundle(find_bundle(show, node)));
}

std::vector<fs::path> find_retired_bundles(const Show& show) {
  const Folder folder = read_folder(show);
  const std::optional<BundleFile> root = find_root(show, folder);
  std::vector<fs::path> retired;
  for (const Id id : show.node_order) {
    const fs::path file = find_bundle(show, show.nodes.at(id));
    const BundleFile* own = lookup(folder.bundles, file);
    if (root && own != nullptr && is_known_retired(folder, own->bundle, root->bundle))
      retired.push_back(file);
  }
  return retired;
}

bool has_bundle_from_before_shares(const Show& show) {
  const Folder folder = read_folder(show);
  return std::ranges::any_of(show.nodes, [&](const auto& node) {
    const BundleFile* own = lookup(folder.bundles, bundle_file(show, node.second));
    return own != nullptr && own->is_from_before_shares && node.second.key() != kRootKey;
  });
}

std::vector<fs::path> write_missing_bundles(const Show& show) {
  set_aside_other_shows(show);
  const Folder folder = read_folder(show);
  const std::optional<BundleFile> known = find_root(show, folder);
  const std::optional<ShowIdentity> identity = find_identity(show, folder);
  std::vector<const NodeConfig*> missing;
  std::vector<std::pair<const NodeConfig*, BundleFile>> of_no_show_or_another;
  for (const Id id : show.node_order) {
    const NodeConfig& node = show.nodes.at(id);
    const fs::path file = bundle_file(show, node);
    const auto own = fs::exists(file) ? std::optional(read_bundle(file)) : std::nullopt;
    if (!own || is_outdated(*own, node) || (known && is_known_retired(folder, own->bundle, known->bundle))) {
      missing.push_back(&node);
    } else if (own->show != identity) {
      of_no_show_or_another.emplace_back(&node, *own);
    }
  }
  if (missing.empty() && of_no_show_or_another.empty()) return {};
  // It also keeps a venue's machine, which has no root, from drawing a key for the show.
  const Secret fresh = draw_secret();
  BundleFile root = require_root(show, folder).value_or(BundleFile{{.secret = fresh}, {mark_of(fresh)}});
  root.show = identity ? *identity : draw_show_key(show.secrets).identity();
  std::vector<fs::path> written = write_bundles(show, missing, root);
  for (const auto& [node, own] : of_no_show_or_another) {
    written.push_back(bundle_file(show, *node));
    const bool is_upgrade = own.show.id == ShowId{};
    write_bundle(written.back(), node->name,
                 {own.bundle, own.lineage, root.show, node->id, is_upgrade && own.is_from_first_release});
  }
  return written;
}

void replace_secrets(const Show& show, int step) {
  const Folder folder = read_folder(show);
  std::optional<BundleFile> root = require_root(show, folder);
  if (!root) throw InputError(fmt::format("{}: has no secrets to replace", show.secrets.string()));
  const std::optional<ShowIdentity> identity = find_identity(show, folder);
  if (!identity)
    throw InputError("the bundles are from before release 4.0.0; run `framelock secrets SHOW` first");
  root->show = *identity;
  std::vector<const NodeConfig*> nodes;
  int next = step_of(root->bundle) % 3 + 1;
  for (const Id id : show.node_order) {
    nodes.push_back(&show.nodes.at(id));
    const BundleFile* own = lookup(folder.bundles, bundle_file(show, *nodes.back()));
    if (own != nullptr && is_one_step_behind(own->bundle, root->bundle.derive(own->bundle.key).value()))
      next = step_of(root->bundle);
  }
  if (step != step_of(root->bundle)) {
    if (step != next) throw InputError(fmt::format("step {} comes next, and not step {}", next, step));
    root->bundle = after_step(root->bundle, draw_secret());
    if (step == 1) root->lineage.push_back(mark_of(root->bundle.spare.value()));
  }
  write_bundles(show, nodes, *root);
}

}  // namespace framelock
