#include "io/record_folder.h"

#include <fstream>

#include "show/private_file.h"
#include "show/version.h"
#include "wire/codec.h"
#include "wire/id.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

/// Not ".record": a rehearsal's judge takes every such file under a folder for a node's recording.
constexpr std::string_view kEnding = ".saved";

struct Sealed {
  std::uint64_t checksum = 0;
  std::string name;
  Buffer value;

  std::uint64_t sum() const {
    return XXH3_64bits_withSeed(value.data(), value.size(), XXH3_64bits(name.data(), name.size()));
  }
};

fs::path file_of(const fs::path& folder, std::string name) {
  std::ranges::replace(name, '/', '.');
  return folder / name.append(kEnding);
}

std::optional<Sealed> read_sealed(const fs::path& file) {
  std::error_code unreadable;
  const std::uintmax_t size = fs::file_size(file, unreadable);
  std::string text(unreadable ? 0 : size, '\0');
  if (unreadable || !std::ifstream(file, std::ios::binary).read(text.data(), std::ssize(text)))
    return std::nullopt;
  std::optional<Sealed> sealed = decode<Sealed>(Buffer(text.begin(), text.end()));
  return sealed && sealed->checksum == sealed->sum() ? sealed : std::nullopt;
}

void write(const fs::path& folder, const RecordSave& save) {
  if (!save.value) {
    fs::remove(file_of(folder, save.name));
    sync_folder(folder);  // An earlier try may have removed it, and then failed here.
    return;
  }
  Sealed sealed{.name = save.name, .value = *save.value};
  sealed.checksum = sealed.sum();
  const Buffer bytes = encode(sealed);
  write_secret_file(file_of(folder, save.name), std::string(bytes.begin(), bytes.end()));
}

}  // namespace

RecordFolder::RecordFolder(fs::path folder) : folder_(std::move(folder)) {
  std::error_code missing;
  for (const fs::path& file : fs::directory_iterator(folder_, missing)) {
    if (const auto sealed = file.extension() == kEnding ? read_sealed(file) : std::nullopt)
      records_.put(sealed->name, sealed->value);
  }
}

void RecordFolder::keep_files() {
  if (keeps_files_.exchange(true)) return;
  saver_.save("The list of records", [this] {
    for (const std::string& name : names("")) watch(name);
  });
}

void RecordFolder::watch(const std::string& name) {
  if (keeps_files_) saver_.watch(file_of(folder_, name), [this, name] { save_again(name); });
}

void RecordFolder::save_again(const std::string& name) {
  // `framelock join` may give a later one to a node that is running.
  if (name == kVersionRecord && read(folder_, name)) return watch(name);
  {
    const std::scoped_lock lock(mutex_);
    waiting_.push_back({{name, records_.get(name)}});
  }
  saver_.save("A record", [this] { save_waiting(); });
}

std::optional<Buffer> RecordFolder::read(const fs::path& folder, std::string_view name) {
  std::optional<Sealed> sealed = read_sealed(file_of(folder, std::string(name)));
  return sealed ? std::optional(std::move(sealed->value)) : std::nullopt;
}

fs::file_time_type RecordFolder::saved_at(const fs::path& folder, std::string_view name) {
  std::error_code missing;
  return fs::last_write_time(file_of(folder, std::string(name)), missing);
}

std::optional<Buffer> RecordFolder::get(std::string_view name) const {
  const std::scoped_lock lock(mutex_);
  return records_.get(name);
}

std::vector<std::string> RecordFolder::names(std::string_view prefix) const {
  const std::scoped_lock lock(mutex_);
  return records_.names(prefix);
}

void RecordFolder::put(std::string name, std::optional<Buffer> value, std::function<void()> done) {
  {
    const std::scoped_lock lock(mutex_);
    records_.put(name, value);
    waiting_.push_back({{std::move(name), std::move(value)}, std::move(done)});
  }
  saver_.save("A record", [this] { save_waiting(); });
}

void RecordFolder::forget_callers() {
  const std::scoped_lock lock(mutex_);
  for (Waiting& waiting : waiting_) waiting.done = nullptr;
}

void RecordFolder::save_waiting() {
  std::unique_lock lock(mutex_);
  for (; !waiting_.empty(); waiting_.pop_front()) {
    const Waiting& first = waiting_.front();  // Adding to a deque moves nothing in it.
    lock.unlock();
    write(folder_, first.save);
    first.save.value ? watch(first.save.name) : saver_.watch(file_of(folder_, first.save.name), {});
    lock.lock();
    if (first.done) first.done();
  }
}

}  // namespace framelock
