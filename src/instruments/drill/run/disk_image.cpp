#include "drill/run/disk_image.h"

#include <sstream>
#include <utility>
#include <vector>

#include "drill/report/text_file.h"
#include "impairment/chance.h"

namespace framelock::drill {
namespace {

constexpr std::size_t kSectorBytes = 512;
constexpr double kBadSectorShare = 0.2;

/// A venue has no directory, and a running router may remove a file at any moment.
std::vector<std::filesystem::path> files_in(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> files;
  std::error_code gone;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory, gone)) {
    if (entry.is_regular_file(gone)) files.push_back(entry.path());
  }
  return files;
}

}  // namespace

DiskImage DiskImage::of(const std::filesystem::path& directory) {
  // Stopping the router for the copy would be a fault that the drill does not ask for. Two readings that
  // agree saw no write.
  for (DiskImage before;;) {
    DiskImage image;
    for (const auto& file : files_in(directory)) {
      std::ostringstream bytes;
      bytes << std::ifstream(file, std::ios::binary).rdbuf();
      image.files_[file.lexically_relative(directory)] = std::move(bytes).str();
    }
    if (image == before) return image;
    before = std::move(image);
  }
}

DiskImage DiskImage::corrupted(std::uint64_t seed) const {
  DiskImage image = *this;
  Chance chance(seed);
  for (auto& [name, bytes] : image.files_) {
    bool bad = false;
    for (std::size_t at = 0; at < bytes.size(); ++at) {
      if (at % kSectorBytes == 0) bad = chance.happens(kBadSectorShare);
      if (bad) bytes[at] = static_cast<char>(chance.below(256));
    }
  }
  return image;
}

void DiskImage::restore(const std::filesystem::path& directory) const {
  std::filesystem::remove_all(directory);
  std::filesystem::create_directories(directory);
  for (const auto& file : files_) {
    std::filesystem::create_directories((directory / file.first).parent_path());
    write_file(directory / file.first, [&](std::ostream& out) { out << file.second; });
  }
}

std::uintmax_t bytes_in(const std::filesystem::path& directory) {
  std::uintmax_t bytes = 0;
  for (const auto& file : files_in(directory)) {
    std::error_code gone;
    const auto size = std::filesystem::file_size(file, gone);
    bytes += gone ? 0 : size;
  }
  return bytes;
}

}  // namespace framelock::drill
