// Each node has a home on its machine: a folder of records, named for its show and itself. It is in the one
// place where a node may always write, so it can be found whatever has become of the show file.
#pragma once

#include <filesystem>

#include "io/descriptor.h"
#include "node/records.h"
#include "show/changes/version.h"

namespace framelock {

/// systemd's STATE_DIRECTORY, or else `stores` beside the show file. If that cannot be made, as on a
/// read-only mount, it is the folder that the file's `stores` names.
std::filesystem::path state_folder(const std::filesystem::path& show_file);

/// With every link in it followed, as far as it exists.
std::filesystem::path resolved(const std::filesystem::path& path);

/// Whether a process has a lock on that folder.
bool is_locked(const std::filesystem::path& path);

/// Whether the node is a router whose store is on this machine.
bool has_store(const NodeConfig& node);

/// How a node was last started.
struct Identity {
  ShowId show{};
  Id node{};
  std::string file;  ///< The show file's name, without its folder.
  std::string name;  ///< As it was given.
};
inline constexpr std::string_view kIdentityRecord = "identity";

class Home {
 public:
  Home(const std::filesystem::path& show_file, ShowId show, Id node);
  /// Those of the nodes that were last started with that file, and with that name if one is given. The last
  /// to start comes first.
  static std::vector<Home> all_for(const std::filesystem::path& show_file, std::string_view name = {});

  ShowId show() const { return show_; }
  Id node() const { return node_; }
  const std::filesystem::path& folder() const { return folder_; }
  /// Whether the node has ever run here.
  bool exists() const;
  /// As in Identity. Empty if it has never run here.
  std::string last_file() const;
  /// Empty if it has none.
  std::optional<Version> version() const;

  /// Whether a person stopped its last process. If not, that is running or has crashed. The mark is an empty
  /// file, so that a full disk can both set and clear it.
  bool is_stopped() const;
  void set_stopped(bool is_stopped) const;

  /// The home is in use for as long as the result is kept.
  Descriptor use() const;
  bool is_in_use() const;

 private:
  ShowId show_;
  Id node_;
  std::filesystem::path folder_;
};

/// Empty if there is none, or it makes no sense.
std::optional<Version> saved_version(const Records& records);

/// The version that a node on this machine last ran from that file, with the own settings of each node here.
/// Null if there is none that can be read.
ShowPtr show_run_here(const std::filesystem::path& show_file);

/// The newest that any node on this machine has, of the show that last ran from that file.
std::optional<Version> newest_version_here(const std::filesystem::path& show_file);

}  // namespace framelock
