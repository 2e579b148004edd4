// Tells whether a file is still where this process left it, and as it left it. A write to an open file that
// has been deleted, moved or replaced succeeds, and so does its sync, so nothing else would tell.
#pragma once

#include <filesystem>
#include <optional>
#include <stdexcept>

#include "time/time.h"

namespace framelock {

/// How often a file that nobody is writing is looked at.
inline constexpr Duration kLookAtFilesEvery = 1s;

/// What was written to that file counts no longer.
struct LostFile : std::runtime_error {
  explicit LostFile(const std::filesystem::path& file)
      : std::runtime_error(file.string() + " has been deleted, moved or changed by another program") {}
};

class KeptFile {
 public:
  /// Takes the file as it is now.
  explicit KeptFile(std::filesystem::path path);

  const std::filesystem::path& path() const { return path_; }
  /// Once it is lost, it stays lost. A disk that gives an error loses no file by that.
  bool is_lost();
  void give_up() { is_lost_ = true; }
  /// Does one of this process's own writes, and returns its result. It leaves the file at least as long as it
  /// was, or as `shortened_to`.
  template <class Write>
  auto write(const Write& write, std::optional<std::uint64_t> shortened_to = {}) {
    is_lost();
    const auto result = write();
    note_write(shortened_to);
    return result;
  }

 private:
  struct Facts {
    std::uint64_t device = 0;
    std::uint64_t inode = 0;
    std::uint64_t bytes = 0;
    Duration written{};

    bool operator==(const Facts&) const = default;
  };

  /// Empty if the disk does not say. A file that is missing is lost.
  std::optional<Facts> look();
  void note_write(std::optional<std::uint64_t> shortened_to);

  std::filesystem::path path_;
  bool is_local_;  ///< Elsewhere, a file's time changes whenever a write reaches the server.
  bool is_lost_ = false;
  std::optional<Facts> left_;
};

/// Other file systems, such as FAT, FUSE and NFS, may number their files afresh each time that they are
/// mounted.
bool is_on_local_disk(const std::filesystem::path& file);

}  // namespace framelock
