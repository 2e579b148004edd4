#pragma once

#include <filesystem>
#include <optional>

#include "io/descriptor.h"
#include "show/changes/version.h"

namespace framelock {

/// Where `framelock up` and its nodes keep the newest version that any of them has. It is in memory, so that
/// no disk can keep `up` from starting and stopping nodes.
class VersionBoard {
 public:
  /// For `up`.
  VersionBoard();
  /// For a node, from the other's `path`.
  explicit VersionBoard(const std::filesystem::path& path);

  std::filesystem::path path() const;
  /// Does nothing unless it is the newer.
  void post(const Version& version) const;
  /// Empty unless its number is higher.
  std::optional<Version> read_after(std::uint64_t number) const;

 private:
  Descriptor file_;
};

}  // namespace framelock
