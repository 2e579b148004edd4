// The settings that one machine may have of its own, as text, so that they can be compared and saved.
#pragma once

#include <filesystem>
#include <map>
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

inline constexpr std::string_view kSecretsSetting = "secrets";
inline constexpr std::string_view kStoreSetting = "store";

/// The node's files, listeners, binds and interfaces. With them is the address of every node, so that a show
/// whose addresses have all changed can meet.
LocalValues local_values(const Show& show, const std::filesystem::path& origin, Id node);
/// Whether that one of `local_values` is a node's address.
bool is_address_setting(std::string_view key);
void lay_over(Show& show, const LocalSettings& local);

}  // namespace framelock
