#include "access/page_folder.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include "access/token_file.h"
#include "show/input_error.h"
#include "show/private_file.h"
#include "show/setting.h"
#include "wire/codec.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

struct Format1Book {
  std::uint64_t version = 0;
  Pages pages;
};

/// Each format seeds the checksum in its own way, so none passes for another.
constexpr std::uint64_t kFormat1Seed = 0;
constexpr std::uint64_t kFormat2Seed = 2;

/// A book after its checksum. Damage that raised a version would otherwise spread to every router.
template <class Book>
Buffer seal(const Book& book, std::uint64_t seed) {
  const Buffer bytes = encode(book);
  return encode(std::pair<std::uint64_t, Book>(XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed), book));
}

template <class Book>
std::optional<Book> unseal(const Buffer& bytes, std::uint64_t seed) {
  const auto sealed = decode<std::pair<std::uint64_t, Book>>(bytes);
  if (!sealed || seal(sealed->second, seed) != bytes) return std::nullopt;
  return sealed->second;
}

/// Pages are no secret, and a backup may not have kept their files' modes.
PageBook read_book(const fs::path& file) {
  const std::string text = read_text_file(file);
  const Buffer bytes(text.begin(), text.end());
  if (auto book = unseal<PageBook>(bytes, kFormat2Seed)) return *std::move(book);
  const auto old = unseal<Format1Book>(bytes, kFormat1Seed);
  if (!old) throw InputError(file.string() + ": it is damaged");
  PageBook book{.format1_version = old->version};
  for (const auto& [name, cameras] : old->pages) book.entries[name] = {0, cameras};
  return book;
}

}  // namespace

// A name may have any letter, which a file's may not.
std::string PageFolder::file_of(const std::string& operator_name) { return hash_token(operator_name); }

bool PageFolder::is_file(const std::string& name) {
  static const std::size_t length = file_of("").size();
  return name.size() == length && name.find_first_not_of("0123456789abcdef") == std::string::npos;
}

std::vector<std::string> PageFolder::files() const {
  std::vector<std::string> files;
  if (!fs::exists(folder_)) return files;
  for (const auto& entry : fs::directory_iterator(folder_)) {
    if (is_file(entry.path().filename())) files.push_back(entry.path().filename());
  }
  return files;
}

PageBook PageFolder::read(const std::string& file) const {
  if (!fs::exists(folder_ / file)) return {};
  try {
    return read_book(folder_ / file);
  } catch (const InputError& error) {
    spdlog::warn("{}", error.what());
    return {};
  }
}

void PageFolder::write(const std::string& file, const PageBook& book) const {
  const Buffer bytes = seal(book, kFormat2Seed);
  write_private_file(folder_ / file, std::string(bytes.begin(), bytes.end()));
}

}  // namespace framelock
