#pragma once

#include "incident/fact.h"
#include "io/sqlite.h"

namespace framelock {

/// A node's facts on disk, in `incidents.db`. It is a file of its own, so that no answer to a take waits
/// for it, and no damage to it can touch the schedules.
class FactFile {
 public:
  struct Outcome {
    std::string failure;
    std::vector<Fact> found;  ///< What the file held, if this save has opened it.
    bool is_new = false;      ///< The file was damaged or lost, and all must be saved again.
  };

  explicit FactFile(const std::filesystem::path& store) : path_(store / "incidents.db") {}

  /// After a failure, give it the changed facts again. It remembers the forgotten ones by itself.
  Outcome save(const Facts& changed, const std::vector<FactId>& forgotten);

 private:
  std::vector<Fact> open();
  void write(const Facts& changed);

  std::filesystem::path path_;
  std::optional<Database> database_;
  std::vector<FactId> forgotten_;
};

}  // namespace framelock
