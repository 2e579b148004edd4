#include "access/page_folder.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include "access/token_file.h"
#include "migration/pages.h"
#include "show/input_error.h"
#include "show/keys/private_file.h"
#include "show/read_failure.h"
#include "show/setting.h"
#include "wire/codec.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

constexpr const char* kNewMark = "new";

/// Damage that raised a version would spread to every router, but for the checksum.
struct PageFile {
  std::uint64_t checksum = 0;
  Buffer book;
};

std::uint64_t checksum_of(const Buffer& book) { return XXH3_64bits(book.data(), book.size()); }

/// Pages are no secret, and a backup may not have kept their files' modes.
PageBook read_book(const fs::path& file) {
  const std::string text = read_text_file(file);
  const Buffer bytes(text.begin(), text.end());
  if (const auto held = decode<PageFile>(bytes); held && held->checksum == checksum_of(held->book)) {
    if (auto book = decode<PageBook>(held->book)) return *std::move(book);
  }
  const auto old = migration::read_old_pages(bytes);
  if (!old) throw InputError(file.string() + ": it is damaged");
  PageBook book{.format1_version = old->format1_version};
  for (const auto& [name, page] : old->entries) book.entries[name] = {page.version, page.cameras};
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
  } catch (const ReadFailure&) {
    throw;
  } catch (const InputError& error) {
    spdlog::warn("{}", error.what());
    return {};
  }
}

void PageFolder::write(const std::string& file, const PageBook& book) const {
  const Buffer encoded = encode(book);
  const Buffer bytes = encode(PageFile{checksum_of(encoded), encoded});
  write_private_file(folder_ / file, std::string(bytes.begin(), bytes.end()));
}

bool PageFolder::is_new() const { return files().empty() || fs::exists(folder_ / kNewMark); }

void PageFolder::set_new(bool is_new) const {
  if (fs::exists(folder_ / kNewMark) == is_new) return;
  if (is_new) return write_private_file(folder_ / kNewMark, "");
  fs::remove(folder_ / kNewMark);
}

void PageFolder::sync() const {
  sync_folder(folder_);
  sync_folders_above(folder_);
}

}  // namespace framelock
