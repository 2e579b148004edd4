#pragma once

#include <map>
#include <optional>
#include <string>

#include "wire/bytes.h"
#include "wire/id.h"

namespace framelock::migration {

/// An operator's file of pages in its second format. Never edit it.
struct OldPageBook {
  struct Page {
    std::uint64_t version = 0;  ///< 0 if it came from the first format.
    std::vector<Id> cameras;    ///< None, once it is deleted.
  };

  std::map<std::string, Page> entries;
  std::uint64_t format1_version = 0;  ///< The first format had one version for all pages.
};

/// Reads the first format too. Empty if it is damaged, or of neither.
std::optional<OldPageBook> read_old_pages(const Buffer& file);

}  // namespace framelock::migration
