// Tells a store from a copy of it. Each process that saves in a store makes an empty file there, and records
// that file's name, inode and birth time. A copy has other inodes, and an older database that is put back
// names a file that has gone.
#pragma once

#include <filesystem>
#include <optional>

#include "wire/bytes.h"

namespace framelock {

inline constexpr std::string_view kMarkerRecord = "store/marker";

/// Makes a marker that outlasts a power cut, and returns its record. Empty if the disk will not have it.
std::optional<Buffer> make_marker(const std::filesystem::path& store);
/// Whether the very file that `record` was made for is in this store.
bool has_marker(const std::filesystem::path& store, Bytes record);
/// Call it only once `record` is on disk, or a power cut would make the store look like a copy.
void remove_other_markers(const std::filesystem::path& store, Bytes record);

}  // namespace framelock
