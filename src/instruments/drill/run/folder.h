#pragma once

#include <filesystem>

#include "io/descriptor.h"
#include "show/show.h"

namespace framelock::drill {

/// A drill's `--out` folder. The record and the logs are at its top, and all that the nodes use is in
/// cluster/.
class Folder {
 public:
  /// Clears away an earlier drill's files and no others. Throws if a running drill has the folder, or if
  /// something else has made a cluster/ in it.
  Folder(const std::filesystem::path& top, std::string_view drill_text);

  const std::filesystem::path& top() const { return top_; }
  std::filesystem::path cluster() const { return top_ / "cluster"; }
  std::filesystem::path show_file() const { return cluster() / "show.toml"; }
  std::filesystem::path records() const { return cluster() / "records"; }
  /// Each node's fault file, and its metrics at the end.
  std::filesystem::path nodes() const { return cluster() / "nodes"; }
  std::filesystem::path log(const NodeConfig& node) const;

 private:
  std::filesystem::path top_;
  Descriptor lock_;
};

}  // namespace framelock::drill
