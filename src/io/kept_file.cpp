#include "io/kept_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <utility>

namespace framelock {

KeptFile::KeptFile(std::filesystem::path path)
    : path_(std::move(path)), is_local_(is_on_local_disk(path_)), left_(look()) {}

std::optional<KeptFile::Facts> KeptFile::look() {
  const int callers_error = errno;
  // To ask for the time would make a network file system send all that it has cached.
  const unsigned wanted = STATX_INO | STATX_SIZE | (is_local_ ? STATX_MTIME : 0);
  struct statx found {};
  const bool is_found = ::statx(AT_FDCWD, path_.c_str(), 0, wanted, &found) == 0;
  const int error = std::exchange(errno, callers_error);
  if (!is_found) {
    is_lost_ |= error == ENOENT || error == ENOTDIR || error == ESTALE;
    return std::nullopt;
  }
  Facts facts{makedev(found.stx_dev_major, found.stx_dev_minor), found.stx_ino, found.stx_size};
  if (is_local_)
    facts.written = std::chrono::seconds(found.stx_mtime.tv_sec) + Duration(found.stx_mtime.tv_nsec);
  return facts;
}

bool KeptFile::is_lost() {
  const std::optional<Facts> now = look();
  if (!left_) left_ = now;
  return is_lost_ |= now && now != left_;
}

void KeptFile::note_write(std::optional<std::uint64_t> shortened_to) {
  const std::optional<Facts> before = std::exchange(left_, look());
  if (!before || !left_) return;
  is_lost_ |= left_->device != before->device || left_->inode != before->inode ||
              left_->bytes < std::min(before->bytes, shortened_to.value_or(before->bytes));
}

bool is_on_local_disk(const std::filesystem::path& file) {
  constexpr std::uint32_t kZfs = 0x2fc12fc1;
  constexpr std::array<std::uint32_t, 6> kLocal{EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC,
                                                F2FS_SUPER_MAGIC, TMPFS_MAGIC,     kZfs};
  struct statfs system {};
  return ::statfs(file.c_str(), &system) == 0 &&
         std::ranges::count(kLocal, static_cast<std::uint32_t>(system.f_type)) > 0;
}

}  // namespace framelock
