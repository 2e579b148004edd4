// What other programs do to a folder that a node is writing in.
#pragma once

#include <functional>
#include <map>

#include "support/scratch.h"

namespace framelock {

/// A copy of a folder as it is now.
class Backup {
 public:
  explicit Backup(std::filesystem::path folder) : folder_(std::move(folder)) {
    std::filesystem::create_directory(copy());
    std::error_code is_gone;
    std::filesystem::copy(folder_, copy(), std::filesystem::copy_options::recursive, is_gone);
  }

  const std::filesystem::path& folder() const { return folder_; }
  std::filesystem::path copy() const { return scratch_ / "copy"; }
  std::filesystem::path elsewhere() const { return scratch_ / "elsewhere"; }
  /// In the folder as it is now.
  std::vector<std::filesystem::path> files() const {
    return {std::filesystem::directory_iterator(folder_), {}};
  }

 private:
  std::filesystem::path folder_;
  Scratch scratch_;
};

inline std::map<std::string, std::function<void(const Backup&)>> ways_to_lose_files() {
  namespace fs = std::filesystem;
  const auto to_each = [](const std::string& ending, const std::function<void(const fs::path&)>& harm) {
    return [=](const Backup& backup) {
      for (const fs::path& file : backup.files()) {
        if (file.string().ends_with(ending)) harm(file);
      }
    };
  };
  const auto remove = [](const fs::path& file) { fs::remove(file); };
  const auto empty = [](const fs::path& file) { fs::resize_file(file, 0); };
  return {
      {"its files are deleted", to_each("", remove)},
      {"its files are emptied", to_each("", empty)},
      {"SQLite's logs are deleted", to_each("-wal", remove)},
      {"SQLite's logs are emptied", to_each("-wal", empty)},
      {"it is moved", [](const Backup& backup) { fs::rename(backup.folder(), backup.elsewhere()); }},
      {"an older copy takes its place",
       [](const Backup& backup) {
         fs::rename(backup.folder(), backup.elsewhere());
         fs::rename(backup.copy(), backup.folder());
       }},
      {"an older copy is written over its files",
       [](const Backup& backup) {
         for (const fs::path& file : fs::directory_iterator(backup.copy())) {
           const fs::path over = backup.folder() / file.filename();
           fs::copy_file(file, over, fs::copy_options::overwrite_existing);
           // As `cp -a` leaves it, if the copy is an hour old.
           fs::last_write_time(over, fs::last_write_time(file) - std::chrono::hours(1));
         }
       }},
  };
}

}  // namespace framelock
