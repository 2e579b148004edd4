// Each node's bundle, kept in the show's secrets folder where only its owner can read it.
#pragma once

#include <filesystem>
#include <set>
#include <vector>

#include "show/keys/bundle_file.h"
#include "show/show.h"

namespace framelock {

std::filesystem::path bundle_file(const Show& show, const NodeConfig& node);
/// The same, unless a node of a renamed venue has its newest bundle under another of its names.
std::filesystem::path find_bundle(const Show& show, const NodeConfig& node);

/// Throws an InputError if the bundle is missing, damaged, out of date, another node's, or open to other
/// users.
Bundle load_bundle(const Show& show, const NodeConfig& node);
BundleFile load_bundle_file(const Show& show, const NodeConfig& node);
/// The show that the node's bundle names. It also throws if that is none.
ShowIdentity load_identity(const Show& show, const NodeConfig& node);

/// For a node that is running on `in_use`. It also throws if the two have no secret in common.
Bundle load_next_bundle(const Show& show, const NodeConfig& node, const Bundle& in_use);

/// The marks of every root secret that this router's or desk's show has had, by its bundle, oldest first.
std::vector<std::string> root_marks(const Show& show, const NodeConfig& node);

/// The files of the show's nodes that do not derive from the secret in use, as far as this folder tells.
std::vector<std::filesystem::path> find_retired_bundles(const Show& show);

/// Whether a node has one that a release before 5.0.0 wrote, and needs a new one.
bool has_bundle_from_before_shares(const Show& show);

/// Writes a bundle for each node that has none, or one that is out of date or retired, and returns the new
/// files. Only a folder without any bundle gets a new secret, and only one that has neither a key nor a
/// bundle that names a show gets a new key and show id.
std::vector<std::filesystem::path> write_missing_bundles(const Show& show);

/// Rewrites every bundle for step 1, 2 or 3 of replacing the secrets: to take a new one too, to send under
/// it, and to forget the old. Nodes that are one step apart understand each other. A step may be repeated,
/// and one out of turn throws an InputError.
void replace_secrets(const Show& show, int step);

}  // namespace framelock
