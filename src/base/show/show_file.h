// Reads a show file (docs/show-file.md). Every mistake throws an InputError.
#pragma once

#include <filesystem>
#include <string_view>

#include "show/input_error.h"
#include "show/show.h"

namespace framelock {

class Hosts;
struct Pins;

/// Touches no file: `origin` only names the text in errors, and anchors the relative paths in it.
/// Host names need `hosts`.
ShowPtr parse_show(std::string_view text, const std::filesystem::path& origin = "show.toml",
                   Hosts* hosts = nullptr);
/// The same, keeping the defaults that an earlier version chose.
Show parse_pinned_show(std::string_view text, const std::filesystem::path& origin, Hosts* hosts,
                       const Pins& pins);
ShowPtr load_show(const std::filesystem::path& file);

/// The node that a user named on the command line, which must have that role.
const NodeConfig& find_node(const Show& show, std::string_view name, Role role);

}  // namespace framelock
