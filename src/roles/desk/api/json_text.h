// JSON that is written straight out. A tree of a large show's status or as-run log takes ten times the memory
// of its text.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "io/http_server.h"
#include "wire/id.h"

namespace framelock {

inline std::string json_string(std::string_view text) {
  const auto is_plain = [](unsigned char byte) {
    return byte >= ' ' && byte < 0x80 && byte != '"' && byte != '\\';
  };
  return std::ranges::all_of(text, is_plain) ? '"' + std::string(text) + '"' : http::json_text(text);
}

/// Unlike a name, an id stays with its owner through a reload.
inline std::string id_text(Id id) { return fmt::format("#{:08x}", static_cast<std::uint32_t>(id)); }

/// Adds an item to the inside of an array or an object.
inline void add_item(std::string& items, std::string_view item) {
  if (!items.empty() && !item.empty() && !items.ends_with('[')) items += ',';
  items += item;
}

}  // namespace framelock
