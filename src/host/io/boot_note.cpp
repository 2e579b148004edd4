#include "io/boot_note.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <fstream>
#include <random>

#include "wire/codec.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

std::string prefix_of_names() { return fmt::format("framelock-store-{}-", geteuid()); }

std::string boot_id() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return id;
}

/// Anyone may write in the folder, so only a plain file of this user's counts.
Descriptor open_own(const fs::path& path, int flags) {
  Descriptor file(::open(path.c_str(), flags | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, S_IRUSR | S_IWUSR));
  struct stat status {};
  struct statfs system {};
  const bool is_own = file && ::fstat(file.get(), &status) == 0 && S_ISREG(status.st_mode) &&
                      status.st_uid == geteuid() && status.st_nlink == 1;
  if (!is_own || ::fstatfs(file.get(), &system) != 0 || system.f_type != TMPFS_MAGIC) return {};
  return file;
}

}  // namespace

BootNote::BootNote(const fs::path& folder, const fs::path& store, const std::optional<Buffer>& serial)
    : content_{boot_id(), fs::absolute(store).lexically_normal().string()} {
  remove_notes_of_lost_stores(folder);
  path_ = folder /
          fmt::format("{}{:016x}", prefix_of_names(), XXH64(content_.store.data(), content_.store.size(), 0));
  file_ = open_own(path_, O_RDWR | O_CREAT);
  const std::optional<Content> noted = read(file_);
  const std::optional<std::uint64_t> stored = decode<std::uint64_t>(serial.value_or(Buffer()));
  // The last process may have died between a commit and its note.
  if (noted && stored && noted->boot == content_.boot && noted->store == content_.store &&
      *stored - noted->serial <= 1) {
    content_.serial = *stored;
    content_.schedules = noted->schedules;
  } else {
    // No other copy of the store is to match a later note.
    std::random_device random;
    content_.serial = std::uniform_int_distribution<std::uint64_t>()(random);
  }
  write();
}

Buffer BootNote::next_serial() const { return encode(content_.serial + 1); }

void BootNote::count_commit(const std::set<Id>& running) {
  ++content_.serial;
  content_.schedules.insert(running.begin(), running.end());
  write();
}

std::optional<BootNote::Content> BootNote::read(const Descriptor& file) {
  Buffer bytes(static_cast<std::size_t>(std::max<off_t>(::lseek(file.get(), 0, SEEK_END), 0)));
  if (::pread(file.get(), bytes.data(), bytes.size(), 0) != std::ssize(bytes)) return std::nullopt;
  return decode<Content>(bytes);
}

void BootNote::remove_notes_of_lost_stores(const fs::path& folder) {
  std::error_code failure;
  for (fs::directory_iterator at(folder, failure), end; !failure && at != end; at.increment(failure)) {
    if (!at->path().filename().string().starts_with(prefix_of_names())) continue;
    const std::optional<Content> note = read(open_own(at->path(), O_RDONLY));
    std::error_code unknown;
    if (note && !fs::exists(note->store, unknown) && !unknown) fs::remove(at->path(), unknown);
  }
}

/// A note that fell behind would vouch for a snapshot.
void BootNote::write() {
  if (!file_) return;
  const Buffer bytes = encode(content_);
  if (::pwrite(file_.get(), bytes.data(), bytes.size(), 0) == std::ssize(bytes) &&
      ::ftruncate(file_.get(), std::ssize(bytes)) == 0)
    return;
  ::unlink(path_.c_str());
  file_ = {};
}

}  // namespace framelock
