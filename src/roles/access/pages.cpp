#include "access/pages.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <set>

#include "wire/codec.h"

namespace framelock {
namespace {

/// "Goals (2)". A long name loses whole letters from its end, to make room.
std::string numbered(const std::string& name, int number) {
  const std::string suffix = fmt::format(" ({})", number);
  std::size_t length = std::min(name.size(), kMaxPageNameBytes - suffix.size());
  while (length > 0 && (name[length] & 0xc0) == 0x80) --length;
  return name.substr(0, length) + suffix;
}

void merge_entries(PageBook& book, const PageBook& other) {
  if (other.format1_version > book.format1_version) {
    std::erase_if(book.entries, [](const auto& entry) { return entry.second.version == 0; });
    book.format1_version = other.format1_version;
  }
  for (const auto& [name, page] : other.entries) {
    if (page.version > 0 || other.format1_version == book.format1_version)
      book.entries[name] = std::max(book.entries[name], page);
  }
}

/// Every page that stands, under its own name. The newest is first.
std::vector<PageSave> standing(const PageBook& book) {
  std::vector<PageSave> all = book.saves;
  for (const auto& [name, page] : book.entries) {
    if (!page.cameras.empty()) all.push_back({page.version, name, page.cameras});
  }
  return all;
}

bool has_replaced(const PageBook& book, const PageSave& save) {
  if (save.author == 0) return book.replaced.contains(save.id());
  const auto last = book.seen.find(save.author);
  return last != book.seen.end() && last->second >= save.version && std::ranges::count(book.saves, save) == 0;
}

}  // namespace

std::uint64_t PageSave::id() const {
  std::string text = fmt::format("{} {}\n", version, name);
  for (const Id camera : cameras) text += fmt::format(" {}", static_cast<std::uint32_t>(camera));
  return XXH3_64bits(text.data(), text.size());
}

Pages PageBook::pages() const {
  const std::vector<PageSave> all = standing(*this);
  Pages pages;
  for (const PageSave& save : all) pages.emplace(save.name, save.cameras);
  for (const PageSave& save : all) {
    // Saves that say the same are one page.
    std::string name = save.name;
    for (int number = 2; pages.emplace(name, save.cameras).first->second != save.cameras; ++number)
      name = numbered(save.name, number);
  }
  return pages;
}

std::vector<PageSave> PageBook::restorable() const {
  std::set<std::vector<Id>> present;
  for (const PageSave& save : standing(*this)) present.insert(save.cameras);
  std::set<std::pair<std::string, std::vector<Id>>> listed;
  std::vector<PageSave> pages;
  for (const PageSave& page : deleted) {
    if (!present.contains(page.cameras) && listed.emplace(page.name, page.cameras).second)
      pages.push_back(page);
  }
  return pages;
}

std::uint64_t PageBook::digest() const {
  const Buffer bytes = encode(*this);
  return XXH3_64bits(bytes.data(), bytes.size());
}

void PageBook::merge(const PageBook& other) {
  merge_entries(*this, other);
  for (const auto& [id, version] : other.replaced) replaced[id] = std::max(replaced[id], version);
  std::set<PageSave> both(saves.begin(), saves.end());
  both.insert(other.saves.begin(), other.saves.end());
  std::erase_if(both,
                [&](const PageSave& save) { return has_replaced(*this, save) || has_replaced(other, save); });
  saves.assign(both.rbegin(), both.rend());
  for (const auto& [author, version] : other.seen) seen[author] = std::max(seen[author], version);
  std::set<PageSave> gone(deleted.begin(), deleted.end());
  gone.insert(other.deleted.begin(), other.deleted.end());
  deleted.assign(gone.rbegin(), gone.rend());
  deleted.resize(std::min(deleted.size(), kMaxDeletedPages));
}

void PageBook::edit(const Pages& edits, std::uint64_t time, std::uint64_t author) {
  if (edits.empty()) return;
  std::uint64_t version = std::max<std::uint64_t>(time, 1);
  for (const PageSave& save : saves) version = std::max(version, save.version + 1);
  for (const auto& [id, replaced_at] : replaced) version = std::max(version, replaced_at + 1);
  for (const auto& [id, last] : seen) version = std::max(version, last + 1);

  // "Goals (2)" is saved under that name, so that it does not turn into "Goals" when that one is deleted.
  const Pages before = pages();
  Pages wanted = edits;
  wanted.insert(before.begin(), before.end());
  PageBook change;
  std::set<std::string> untouched;
  for (const PageSave& save : standing(*this)) {
    if (!edits.contains(save.name) && before.at(save.name) == save.cameras) untouched.insert(save.name);
  }
  const auto stays = [&](const std::string& name, const std::vector<Id>& cameras) {
    return untouched.contains(name) && before.at(name) == cameras;
  };
  for (const PageSave& save : saves) {
    if (save.author == 0 && !stays(save.name, save.cameras)) change.replaced[save.id()] = version;
  }
  std::erase_if(saves, [&](const PageSave& save) { return !stays(save.name, save.cameras); });
  for (const auto& [name, page] : entries) {
    if (!page.cameras.empty() && !stays(name, page.cameras)) change.entries[name] = {page.version + 1, {}};
  }
  for (const auto& [name, cameras] : wanted) {
    if (!cameras.empty() && !untouched.contains(name))
      change.saves.push_back({version, name, cameras, author});
  }
  const auto is_saved_anew = [&](const std::vector<Id>& cameras) {
    return std::ranges::any_of(edits, [&](const auto& edit) { return edit.second == cameras; });
  };
  for (const auto& [name, cameras] : before) {
    if (wanted.at(name).empty() && !is_saved_anew(cameras))
      change.deleted.push_back({version, name, cameras});
  }
  merge(change);
  seen[author] = version;
}

}  // namespace framelock
