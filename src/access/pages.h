// Operators' personal pages of cameras. Every router keeps a copy of each operator's, and the newest counts.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "wire/id.h"

namespace framelock {

inline constexpr std::size_t kMaxPages = 32;  ///< Of one operator.
inline constexpr std::size_t kMaxPageCameras = 24;
inline constexpr std::size_t kMaxPageNameBytes = 160;

/// By name. A camera keeps its id through a rename.
using Pages = std::map<std::string, std::vector<Id>>;

/// All of one operator's pages. It is also the format of a router's file.
struct PageBook {
  std::uint64_t version = 0;  ///< Higher for each edit. It is 0 until the first.
  Pages pages;

  auto operator<=>(const PageBook&) const = default;
};

/// Topic::kPages. A desk offers a book. The router saves it if it is newer, and answers with what is on its
/// disk.
struct PageExchange {
  std::uint64_t number = 0;  ///< Echoed.
  std::string operator_name;
  PageBook book;
};

}  // namespace framelock
