#include "migration/pages.h"

#include "wire/packed.h"

namespace framelock::migration {
namespace {

struct Format1Book {
  std::uint64_t version = 0;
  std::map<std::string, std::vector<Id>> pages;
};

/// Each format seeds the checksum in its own way, so none passes for another.
constexpr std::uint64_t kFormat1Seed = 0;
constexpr std::uint64_t kFormat2Seed = 2;

/// A file is a checksum, and then the book.
template <class Book>
std::optional<Book> unseal(const Buffer& file, std::uint64_t seed) {
  const auto sealed = unpack<std::pair<std::uint64_t, Book>>(file);
  if (!sealed) return std::nullopt;
  const Buffer bytes = pack(sealed->second);
  if (sealed->first != XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed)) return std::nullopt;
  return sealed->second;
}

}  // namespace

std::optional<OldPageBook> read_old_pages(const Buffer& file) {
  if (auto book = unseal<OldPageBook>(file, kFormat2Seed)) return book;
  const auto old = unseal<Format1Book>(file, kFormat1Seed);
  if (!old) return std::nullopt;
  OldPageBook book{.format1_version = old->version};
  for (const auto& [name, cameras] : old->pages) book.entries[name] = {0, cameras};
  return book;
}

}  // namespace framelock::migration
