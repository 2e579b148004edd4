#include "io/copy_marker.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "io/kept_file.h"
#include "show/private_file.h"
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

std::optional<Marker> look_at(const std::filesystem::path& file) {
  struct statx found {};
  if (::statx(AT_FDCWD, file.c_str(), 0, STATX_INO | STATX_BTIME, &found) != 0) return std::nullopt;
  Marker marker{.name = file.filename()};
  if (is_on_local_disk(file)) marker.inode = found.stx_ino;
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
