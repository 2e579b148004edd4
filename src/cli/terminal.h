#pragma once

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "access/token_file.h"

namespace framelock {

/// A part of a desk's answer, as it is printed.
inline std::string text(const nlohmann::json& value) {
  if (value.is_null()) return "-";
  if (value.is_array()) {
    std::vector<std::string> items;
    for (const nlohmann::json& item : value) items.push_back(text(item));
    return items.empty() ? "-" : fmt::to_string(fmt::join(items, "+"));
  }
  // Some of it comes from venues, which must not be able to drive an engineer's terminal.
  const bool is_plain = value.is_string() && !has_control_character(value.get<std::string>());
  return is_plain ? value.get<std::string>() : value.dump(-1, ' ', true);
}

}  // namespace framelock
