#pragma once

#include <filesystem>

namespace framelock {

/// The `folder` of a recorder's table, below which it has one with its source's name of two parts.
inline std::filesystem::path tables_folder(const std::filesystem::path& recorders) {
  return recorders.parent_path().parent_path();
}

}  // namespace framelock
