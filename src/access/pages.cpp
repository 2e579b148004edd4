#include "access/pages.h"

#include <xxhash.h>

#include <algorithm>
#include <set>

#include "wire/codec.h"

namespace framelock {

Pages PageBook::pages() const {
  Pages pages;
  for (const auto& [name, page] : entries) {
    if (!page.cameras.empty()) pages[name] = page.cameras;
  }
  return pages;
}

std::uint64_t PageBook::digest() const {
  const Buffer bytes = encode(*this);
  return XXH3_64bits(bytes.data(), bytes.size());
}

void PageBook::merge(const PageBook& other) {
  if (other.format1_version > format1_version) {
    std::erase_if(entries, [](const auto& entry) { return entry.second.version == 0; });
    format1_version = other.format1_version;
  }
  for (const auto& [name, page] : other.entries) {
    if (page.version > 0 || other.format1_version == format1_version)
      entries[name] = std::max(entries[name], page);
  }
  std::set<std::pair<std::uint64_t, std::string>> deleted;
  for (const auto& [name, page] : entries) {
    if (page.cameras.empty()) deleted.emplace(page.version, name);
  }
  for (; deleted.size() > kMaxDeletedPages; deleted.erase(deleted.begin()))
    entries.erase(deleted.begin()->second);
}

void PageBook::edit(const Pages& edits, std::uint64_t time) {
  std::uint64_t version = std::max<std::uint64_t>(time, 1);
  for (const auto& [name, page] : entries) version = std::max(version, page.version + 1);
  PageBook edited;
  for (const auto& [name, cameras] : edits) {
    if (!cameras.empty() || entries.contains(name)) edited.entries[name] = {version, cameras};
  }
  merge(edited);
}

}  // namespace framelock
