#include "setup/home.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include <boost/range/adaptor/reversed.hpp>
#include <fstream>

#include "io/record_folder.h"
#include "io/store_file.h"
#include "setup/own_note.h"
#include "show/private_file.h"
#include "show/setting.h"
#include "show/show_key.h"
#include "wire/codec.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

fs::path homes_folder(const fs::path& show_file) { return resolved(state_folder(show_file) / ".nodes"); }

Descriptor open_folder(const fs::path& folder) {
  return Descriptor(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

template <class T>
std::optional<T> decoded(const std::optional<Buffer>& record) {
  return record ? decode<T>(*record) : std::nullopt;
}

bool is_writable(fs::path folder) {
  while (::access(folder.c_str(), F_OK) != 0 && folder.has_relative_path()) folder = folder.parent_path();
  return ::access(folder.c_str(), W_OK) == 0;
}

/// Its line is read by itself, since a node must find its home though the rest of the file is broken.
std::optional<fs::path> named_stores(const fs::path& show_file) {
  std::ifstream lines(show_file);
  for (std::string line; std::getline(lines, line);) {
    try {
      if (const Setting stores = Setting::parse(line + "\n", show_file)["stores"])
        return stores.path("stores");
    } catch (const InputError&) {
      continue;
    }
  }
  return std::nullopt;
}

}  // namespace

fs::path state_folder(const fs::path& show_file) {
  const char* const state = secure_getenv("STATE_DIRECTORY");
  if (state != nullptr) return state;
  const fs::path beside = show_file.parent_path() / "stores";
  const bool serves = ::access((beside / ".nodes").c_str(), F_OK) == 0 || is_writable(fs::absolute(beside));
  return serves ? beside : named_stores(show_file).value_or(beside);
}

fs::path resolved(const fs::path& path) {
  std::error_code unknown;
  const fs::path real = path.empty() ? path : fs::weakly_canonical(path, unknown);
  return unknown ? path : real;
}

bool is_locked(const fs::path& path) {
  const Descriptor folder = open_folder(path);
  return folder && ::flock(folder.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;
}

bool has_store(const NodeConfig& node) {
  std::error_code unknown;
  return node.role == Role::kRouter && fs::exists(node.store / kStoreFileName, unknown);
}

Home::Home(const fs::path& show_file, ShowId show, Id node)
    : show_(show),
      node_(node),
      folder_(homes_folder(show_file) /
              fmt::format("{}-{:08x}", to_string(show), static_cast<std::uint32_t>(node))) {}

std::vector<Home> Home::all_for(const fs::path& show_file, std::string_view name) {
  std::multimap<fs::file_time_type, Home, std::greater<>> by_time;
  std::error_code unreadable;
  for (const fs::directory_entry& folder : fs::directory_iterator(homes_folder(show_file), unreadable)) {
    const auto identity = decoded<Identity>(RecordFolder::read(folder, kIdentityRecord));
    if (identity && identity->file == show_file.filename() && (name.empty() || identity->name == name))
      by_time.emplace(folder.last_write_time(unreadable), Home(show_file, identity->show, identity->node));
  }
  std::vector<Home> homes;
  for (const auto& [time, home] : by_time) homes.push_back(home);
  return homes;
}

bool Home::exists() const { return RecordFolder::read(folder_, kIdentityRecord).has_value(); }

std::string Home::last_file() const {
  return decoded<Identity>(RecordFolder::read(folder_, kIdentityRecord)).value_or(Identity{}).file;
}

std::optional<Version> Home::version() const {
  return decoded<Version>(RecordFolder::read(folder_, kVersionRecord));
}

bool Home::is_stopped() const {
  std::error_code unreadable;
  return fs::exists(folder_ / "stopped", unreadable);
}

void Home::set_stopped(bool is_stopped) const {
  save_at_once([&] {
    if (is_stopped) return write_private_file(folder_ / "stopped", "");
    if (fs::remove(folder_ / "stopped")) sync_folder(folder_);
  });
}

Descriptor Home::use() const {
  Descriptor folder = open_folder(folder_);
  ::flock(folder.get(), LOCK_SH);
  return folder;
}

bool Home::is_in_use() const { return is_locked(folder_); }

std::optional<Version> saved_version(const Records& records) {
  return decoded<Version>(records.get(kVersionRecord));
}

ShowPtr show_run_here(const fs::path& show_file) {
  const std::optional<Version> version = newest_version_here(show_file);
  if (!version || why_unreadable(*version, show_file)) return nullptr;
  const ShowPtr plain = read_show(*version, {show_file});
  Show show = *plain;
  const std::vector<Home> homes = Home::all_for(show_file);
  for (const Home& home : boost::adaptors::reverse(homes)) {
    auto note = decoded<OwnNote>(RecordFolder::read(home.folder(), kOwnNoteRecord));
    if (!note || home.show() != show.id) continue;
    key_by_id(*note, *plain);
    const LocalValues usual = local_values(*plain, show_file, home.node());
    lay_over(show, {show_file, home.node(), migrated(*note, usual).settings()});
  }
  return std::make_shared<const Show>(std::move(show));
}

std::optional<Version> newest_version_here(const fs::path& show_file) {
  std::optional<Version> newest;
  for (const Home& home : Home::all_for(show_file)) {
    if (newest && newest->show != home.show()) continue;
    if (auto version = home.version(); version && (!newest || version->number > newest->number))
      newest = std::move(version);
  }
  return newest;
}

}  // namespace framelock
