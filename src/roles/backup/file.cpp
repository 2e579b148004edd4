#include "backup/file.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <boost/endian/conversion.hpp>
#include <fstream>

#include "io/descriptor.h"
#include "show/file_parts.h"
#include "show/input_error.h"
#include "show/keys/private_file.h"
#include "wire/codec.h"

namespace framelock::backup {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kFirstLine = "framelock backup 1\n";

using Item = std::variant<std::vector<AsRun>, Contents>;
using Length = std::array<std::uint8_t, 8>;

void write_bytes(std::ostream& out, Bytes bytes) {
  out.write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
}

bool read_bytes(std::istream& in, MutableBytes bytes) {
  return in.read(reinterpret_cast<char*>(bytes.data()), std::ssize(bytes)).good();
}

void write_item(std::ostream& out, const Item& item) {
  const Buffer bytes = encode(item);
  Length length{};
  boost::endian::store_little_u64(length.data(), bytes.size());
  write_bytes(out, length);
  write_bytes(out, name_of_part(bytes).hash);
  write_bytes(out, bytes);
}

std::optional<Item> read_item(std::istream& in, std::uintmax_t most_bytes) {
  Length length{};
  Digest hash{};
  if (!read_bytes(in, length) || !read_bytes(in, hash)) return std::nullopt;
  const std::uint64_t size = boost::endian::load_little_u64(length.data());
  if (size > most_bytes) return std::nullopt;
  Buffer bytes(size);
  return read_bytes(in, bytes) && name_of_part(bytes).hash == hash ? decode<Item>(bytes) : std::nullopt;
}

}  // namespace

Contents write_file(const fs::path& file, const std::function<Contents(const TakeRows&)>& make) {
  if (fs::exists(file))
    throw InputError(file.string() + ": is there already; give each backup a name of its own");
  std::string draft = file.string() + ".part-XXXXXX";
  const Descriptor descriptor(checked(::mkostemp(draft.data(), O_CLOEXEC), file.string()));
  const auto remove = [](const char* name) { ::unlink(name); };
  const std::unique_ptr<const char, decltype(remove)> unless_renamed(draft.c_str());

  std::ofstream out(draft, std::ios::binary);
  out << kFirstLine;
  const auto write = [&](const Item& item) {
    write_item(out, item);
    checked(out.flush() ? 0 : -1, file.string());
  };
  Contents contents = make(write);
  write(contents);
  checked(::fsync(descriptor.get()), file.string());
  fs::rename(draft, file);
  sync_folder(fs::absolute(file).parent_path());
  return contents;
}

Contents read_file(const fs::path& file, const TakeRows& take_rows) {
  std::ifstream in(file, std::ios::binary);
  checked(in ? 0 : -1, file.string());
  std::string first(kFirstLine.size(), '\0');
  if (!in.read(first.data(), std::ssize(first)) || first != kFirstLine)
    throw InputError(file.string() + ": is not a backup that this release can read");
  const std::uintmax_t bytes = fs::file_size(file);
  while (std::optional<Item> item = read_item(in, bytes)) {
    if (auto* contents = std::get_if<Contents>(&*item)) return std::move(*contents);
    if (take_rows) take_rows(std::get<std::vector<AsRun>>(*item));
  }
  throw InputError(file.string() + ": is damaged, or has been cut short");
}

}  // namespace framelock::backup
