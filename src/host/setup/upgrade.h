// The schedules of an earlier release are taken as they are, with no production asked what an edit would
// cost. So until a router has a version, it goes on with no file that takes anything from the one that it
// last ran.
#pragma once

#include "show/changes/version.h"

namespace framelock {

class UpgradeGuard {
 public:
  /// For a router that is about to start on `own`, with no version. Throws an InputError, and has touched no
  /// store, if `own` takes anything away. But if only this router's own last file says so, it may have been
  /// off for the last edit, so that is left to the founding.
  UpgradeGuard(std::filesystem::path file, const ShowFile& own, Id router);

  /// Why the show may not be founded on that file. It touches no disk.
  std::optional<std::string> objection_to(const ShowFile& first) const;
  bool knows_last_file() const { return !last_ran_.empty(); }

 private:
  std::filesystem::path file_;
  /// By where each copy is. Routers that share a folder may have stopped on different files.
  std::map<std::filesystem::path, ShowPtr> last_ran_;
  std::optional<std::string> missing_store_;  ///< The objection to any file.
};

}  // namespace framelock
