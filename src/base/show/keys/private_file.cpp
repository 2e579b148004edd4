#include "show/keys/private_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>
#include <fstream>

#include "show/setting.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void fail_to_write(const fs::path& path, int error) {
  throw InputError(
      fmt::format("{}: cannot be written: {}", path.string(), std::generic_category().message(error)));
}

/// chown leaves alone whichever of the user and the group is given so.
constexpr uid_t kUnchanged = static_cast<uid_t>(-1);

/// Of the nearest part of it that is there.
uid_t owner_of(const fs::path& path) {
  struct stat facts {};
  return stat(path.c_str(), &facts) == 0 ? facts.st_uid : owner_of(path.parent_path());
}

void make_private_folder(const fs::path& folder, uid_t owner) {
  if (folder.empty() || fs::exists(folder)) return;
  make_private_folder(folder.parent_path(), owner);
  if (mkdir(folder.c_str(), S_IRWXU) != 0 && errno != EEXIST) fail_to_write(folder, errno);
  if (owner != kUnchanged && lchown(folder.c_str(), owner, kUnchanged) != 0) fail_to_write(folder, errno);
}

dev_t disk_of(const fs::path& path) {
  struct stat facts {};
  return stat(path.c_str(), &facts) == 0 ? facts.st_dev : 0;
}

/// Puts the text on the disk under another name, and then renames it.
void replace(uid_t owner, const fs::path& file, std::string_view text) {
  std::string temporary = file.string() + ".XXXXXX";
  const int descriptor = mkstemp(temporary.data());
  if (descriptor < 0) fail_to_write(file, errno);
  errno = ENOSPC;  // What a short write means.
  const bool saved = (owner == kUnchanged || fchown(descriptor, owner, kUnchanged) == 0) &&
                     write(descriptor, text.data(), text.size()) == std::ssize(text) &&
                     fsync(descriptor) == 0 && rename(temporary.c_str(), file.c_str()) == 0;
  const int error = errno;
  close(descriptor);
  if (saved) return;
  unlink(temporary.c_str());
  fail_to_write(file, error);
}

void write_for(uid_t owner, const fs::path& file, std::string_view text) {
  make_private_folder(file.parent_path(), owner);
  std::error_code unknown;
  const bool is_new = !fs::exists(file, unknown);
  std::ifstream before(fs::is_regular_file(file, unknown) ? file : "");
  replace(owner, file, text);
  try {
    is_new ? sync_folders_above(file) : sync_folder(file.parent_path());
  } catch (const InputError&) {
    // Whoever found the new text there would take it for saved, and not write it again.
    if (is_new) unlink(file.c_str());
    if (before) replace(owner, file, std::string(std::istreambuf_iterator<char>(before), {}));
    throw;
  }
}

}  // namespace

void sync_folder(const fs::path& folder) {
  const int descriptor = open(folder.empty() ? "." : folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  const int error = descriptor >= 0 && fsync(descriptor) == 0 ? 0 : errno;
  if (descriptor >= 0) close(descriptor);
  if (error != 0 && error != ENOENT && error != EACCES && error != EINVAL) fail_to_write(folder, error);
}

void sync_folders_above(const fs::path& file) {
  std::error_code unknown;
  fs::path folder = fs::canonical(file, unknown);
  const auto disk = disk_of(folder);
  while (folder.has_relative_path() && disk_of(folder = folder.parent_path()) == disk) sync_folder(folder);
}

std::string read_private_file(const fs::path& file) {
  std::string text = read_text_file(file);
  if ((fs::status(file).permissions() & (fs::perms::group_all | fs::perms::others_all)) != fs::perms::none) {
    throw InputError(fmt::format("{}: is open to other users; chmod 600 it", file.string()));
  }
  return text;
}

void write_private_file(const fs::path& file, std::string_view text) { write_for(kUnchanged, file, text); }

void save_at_once(const std::function<void()>& save) try { save(); } catch (const std::exception& error) {
  spdlog::warn("{}", error.what());
}

void write_secret_file(const fs::path& file, std::string_view text) {
  write_for(geteuid() == 0 ? owner_of(fs::absolute(file)) : kUnchanged, file, text);
}

}  // namespace framelock
