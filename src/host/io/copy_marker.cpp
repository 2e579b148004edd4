#include "io/copy_marker.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "show/keys/private_file.h"
#include "time/time.h"
#include "wire/codec.h"

namespace framelock {
namespace {

constexpr std::string_view kPrefix = "marker-";

/// What the file system does not keep is zero.
struct Marker {
  std::string name;
  std::uint64_t inode = 0;
  Duration born{};  ///< Since the epoch.

  bool operator==(const Marker&) const = default;
};

/// Others, such as FAT and FUSE, may number their files afresh each time that they are mounted.
bool do_inodes_last(const std::filesystem::path& file) {
  constexpr std::uint32_t kZfs = 0x2fc12fc1;
  constexpr std::array<std::uint32_t, 6> kLasting{EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC,
                                                  F2FS_SUPER_MAGIC, TMPFS_MAGIC,     kZfs};
  struct statfs system {};
  return ::statfs(file.c_str(), &system) == 0 &&
         std::ranges::count(kLasting, static_cast<std::uint32_t>(system.f_type)) > 0;
}

std::optional<Marker> look_at(const std::filesystem::path& file) {
  struct statx found {};
  if (::statx(AT_FDCWD, file.c_str(), 0, STATX_INO | STATX_BTIME, &found) != 0) return std::nullopt;
  Marker marker{.name = file.filename()};
  if (do_inodes_last(file)) marker.inode = found.stx_ino;
  if ((found.stx_mask & STATX_BTIME) != 0)
    marker.born = std::chrono::seconds(found.stx_btime.tv_sec) + Duration(found.stx_btime.tv_nsec);
  return marker;
}

}  // namespace

std::optional<Buffer> make_marker(const std::filesystem::path& store) {
  std::string file = store / (std::string(kPrefix) + "XXXXXX");
  const int descriptor = ::mkostemp(file.data(), O_CLOEXEC);
  if (descriptor < 0) return std::nullopt;
  const bool is_synced = ::fsync(descriptor) == 0;
  ::close(descriptor);
  sync_folder(store);
  const std::optional<Marker> marker = look_at(file);
  return is_synced && marker ? std::optional(encode(*marker)) : std::nullopt;
}

bool has_marker(const std::filesystem::path& store, Bytes record) {
  const std::optional<Marker> marker = decode<Marker>(record);
  return marker && look_at(store / marker->name) == marker;
}

void remove_other_markers(const std::filesystem::path& store, Bytes record) {
  const std::string kept = decode<Marker>(record).value().name;
  std::error_code ignored;  // One that stays does no harm, and the next start tries again.
  for (const std::filesystem::path& file : std::filesystem::directory_iterator(store, ignored)) {
    const std::string name = file.filename();
    if (name.starts_with(kPrefix) && name != kept) std::filesystem::remove(file, ignored);
  }
}

}  // namespace framelock
