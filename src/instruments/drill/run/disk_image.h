#pragma once

#include <filesystem>
#include <map>
#include <string>

namespace framelock::drill {

/// The files of a router's directory at one moment.
class DiskImage {
 public:
  /// What a power cut at that moment could have left, though the router goes on writing.
  static DiskImage of(const std::filesystem::path& directory);

  /// Overwrites stretches of each file with noise.
  DiskImage corrupted(std::uint64_t seed) const;
  /// Leaves the directory with these files and no others.
  void restore(const std::filesystem::path& directory) const;

  bool operator==(const DiskImage&) const = default;

 private:
  std::map<std::filesystem::path, std::string> files_;
};

std::uintmax_t bytes_in(const std::filesystem::path& directory);

}  // namespace framelock::drill
