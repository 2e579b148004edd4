// The settings that one machine may have of its own, as text, so that they can be compared and saved.
#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string>

#include "show/show.h"

namespace framelock {

using LocalValues = std::map<std::string, std::string>;

/// What one machine lays over a version.
struct LocalSettings {
  /// It names the text in errors, and relative paths start from its folder. It need not exist.
  std::filesystem::path origin = "show.toml";
  Id node{};
  LocalValues values;  ///< Those that the show has no place for are passed over.
  std::string hosts;   ///< Where this machine has found host names, in place of the version's addresses.
};

inline constexpr const char* kSecretsSetting = "secrets";
inline constexpr const char* kStoreSetting = "store";
inline constexpr const char* kNmosStoreSetting = "nmos store";
inline constexpr const char* kBindSetting = "bind";

/// The node's files, listeners, binds and interfaces. `in_block` has the paths whose ports are counted from
/// the node's one `bind`, and so move with its workers.
LocalValues local_values(const Show& show, const std::filesystem::path& origin, Id node,
                         const std::set<Path>& in_block = {});
/// One path's word in kBindSetting.
std::string bind_word(const Endpoint& end);

/// Up to release 6.0.0, folders and passphrase files were keyed by name. This gives them today's keys.
LocalValues with_keys_by_id(const LocalValues& values, const Show& show);
/// Gives each of the node's recorders that has no folder in `values` that of its neighbour in its table.
LocalValues with_added_recorders(LocalValues values, const Show& show, Id node);

/// The key by which a machine takes a node to be elsewhere than the version says. Its value may lack a port.
std::string address_setting(Id node, std::size_t path);

/// Those of `values` that `others` has otherwise.
LocalValues differences(const LocalValues& values, const LocalValues& others);
/// Those of its values that would change the node's files, listeners, binds or interfaces.
LocalValues values_that_differ(const Show& show, const LocalSettings& local);
void lay_over(Show& show, const LocalSettings& local);

}  // namespace framelock
