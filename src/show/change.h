// A file, made ready to follow a version. `framelock apply` and a reload both prepare one so.
#pragma once

#include "show/show_key.h"
#include "show/version.h"

namespace framelock {

struct ChangeOptions {
  /// The nodes may restart for it, so it need not be possible on air, and workers are counted afresh.
  bool is_off_air = false;
  bool force = false;  ///< No production is asked.
  std::string by;
  std::optional<ShowTime> now;    ///< As for `check_reload`.
  bool orders_catalogue = false;  ///< As in Approval. It needs `force`.
  /// In place of its pinned routers, unless the file names some.
  std::optional<std::array<Id, 3>> catalogue;
  std::string host;        ///< The machine that has the file.
  bool is_reload = false;  ///< A node applies its own file, which it does not mark.
  /// The author's word that the file was edited from this version, whatever its mark says.
  std::optional<std::uint64_t> edited_from;
  std::optional<std::uint64_t> number;  ///< Of the version that it is to be, if an order skips to that.
  std::set<Id> unasked;  ///< Productions that are treated as by `force`, while the others are asked.
};

struct Change {
  ShowFile file;  ///< Signed.
  ShowPtr from;
  ShowPtr to;
  /// The edits that it would undo, which were made since the version that it was edited from.
  std::vector<std::string> undone;
  /// `from`, with the addresses that host names have in `to`. Each node follows a name that has moved in its
  /// own time, so that is no part of the change.
  ShowPtr running;
};

/// A change that restarts nodes counts their workers afresh. These keep theirs: the change does not alter
/// their count, and they have no fewer. Empty if either file cannot be read.
std::map<Id, int> workers_kept_by_restart(const ShowFile& in_force, const std::filesystem::path& file,
                                          const NameService& names = ask_briefly);

/// Throws an InputError if the file has a mistake, or may not follow `in_force`.
Change prepare_change(const Version& in_force, const std::filesystem::path& file, const ShowKey& key,
                      const ChangeOptions& options, const NameService& names = ask_briefly);

/// The file in force, signed as an order for the catalogue to start again.
ShowFile prepare_order(const Version& in_force, const ShowKey& key, const std::string& by);

/// Why the node must start again to go from one show to the other. Empty if a reload will do.
std::optional<std::string> why_restart(const Show& from, const NodeConfig& node, const Show& to);

}  // namespace framelock
