#include "access/page_folder.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include "access/token_file.h"
#include "show/input_error.h"
#include "show/private_file.h"
#include "wire/codec.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

/// A book with its checksum. Damage that raised a version would otherwise spread to every router.
using Sealed = std::pair<std::uint64_t, PageBook>;

Sealed seal(const PageBook& book) {
  const Buffer bytes = encode(book);
  return {XXH3_64bits(bytes.data(), bytes.size()), book};
}

/// A copy that is damaged is passed over, since the other routers have the same.
PageBook read_book(const fs::path& file) {
  if (!fs::exists(file)) return {};
  try {
    const std::string text = read_private_file(file);
    const auto sealed = decode<Sealed>(Buffer(text.begin(), text.end()));
    if (!sealed || *sealed != seal(sealed->second)) throw InputError(file.string() + ": it is damaged");
    return sealed->second;
  } catch (const InputError& error) {
    spdlog::warn("{}", error.what());
    return {};
  }
}

}  // namespace

PageBook PageFolder::keep_newer(const std::string& operator_name, const PageBook& offered) const {
  // A name may have any letter, which a file's may not.
  const fs::path file = folder_ / hash_token(operator_name);
  PageBook saved = read_book(file);
  if (offered <= saved) return saved;
  const Buffer bytes = encode(seal(offered));
  write_private_file(file, std::string(bytes.begin(), bytes.end()));
  if (saved.version == 0) make_room();
  return offered;
}

void PageFolder::make_room() const {
  std::multimap<fs::file_time_type, fs::path> files;
  for (const auto& entry : fs::directory_iterator(folder_))
    files.emplace(entry.last_write_time(), entry.path());
  for (; files.size() > most_books_; files.erase(files.begin())) fs::remove(files.begin()->second);
}

}  // namespace framelock
