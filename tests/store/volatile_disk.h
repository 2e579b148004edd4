// What a power cut can leave of a folder, by POSIX's rules alone. It takes the place of fsync and fdatasync
// in the whole test program, SQLite included.
#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <mutex>
#include <random>
#include <vector>

#include "io/descriptor.h"
#include "support/scratch.h"

namespace framelock {

class VolatileDisk {
 public:
  /// The files of a folder after a power cut.
  struct Remains {
    struct File {
      std::size_t size = 0;
      std::string start;  ///< The rest is zeros.
    };
    void copy_to(const std::filesystem::path& folder) const;

    int confirmed = 0;  ///< How many saves had been confirmed by then.
    std::map<std::filesystem::path, File> files;
  };

  /// Only one may exist at a time. It starts empty.
  VolatileDisk();
  VolatileDisk(const VolatileDisk&) = delete;
  VolatileDisk& operator=(const VolatileDisk&) = delete;
  ~VolatileDisk();

  const std::filesystem::path& path() const { return folder_.path(); }
  /// The program has said that one more save is safe.
  void confirm();
  /// The power is cut just before each sync, and just after each confirmation. One cut there drops all that
  /// was not synced. Others keep a random part of it, sector by sector and name by name.
  std::vector<Remains> power_cuts();

  /// Does nothing for a file that is elsewhere.
  void sync(int descriptor);

  std::atomic<int> error_of_folders = 0;  ///< Unless it is 0, the sync of any folder fails with it.
  std::atomic<int> syncs_left = -1;       ///< Unless it is negative, every sync after that many fails.

 private:
  using Inode = ino_t;
  using Names = std::map<std::string, Inode>;
  struct Node {
    Descriptor pin;  ///< It keeps the inode from being used again, and readable once it has no name.
    bool is_folder = false;
    Remains::File synced;
    Names synced_names;
  };

  Inode meet(const std::filesystem::path& path);
  Names names_in(const Node& folder);
  void cut_power();
  void add_remains(const Node& node, const std::filesystem::path& name, unsigned kept_percent,
                   Remains& remains);

  Scratch folder_;
  std::mutex mutex_;
  std::map<Inode, Node> nodes_;
  Inode root_;
  std::minstd_rand dice_{1};
  int confirmed_ = 0;
  std::vector<Remains> cuts_;
};

}  // namespace framelock
