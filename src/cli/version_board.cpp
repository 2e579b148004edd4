#include "cli/version_board.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "wire/codec.h"

namespace framelock {
namespace {

constexpr off_t kPageBytes = 4096;
constexpr std::uint64_t kMark = 0x9d1c'52e7'b0a6'43f8;

/// The board is a list of these, each at the start of a page and before its version. Nothing is overwritten,
/// so nobody takes a lock, and a node that is paused holds up no other. The pages before the newest are
/// freed.
struct Head {
  std::uint64_t mark = kMark;
  std::uint64_t number = 0;
  std::uint64_t bytes = 0;

  off_t span() const { return (static_cast<off_t>(sizeof(Head) + bytes) / kPageBytes + 1) * kPageBytes; }
};

/// The highest, and where it is.
std::pair<Head, off_t> find_newest(int file) {
  std::pair<Head, off_t> newest;
  Head head;
  for (off_t at = lseek(file, 0, SEEK_DATA); pread(file, &head, sizeof head, at) == sizeof head;
       at += head.mark == kMark ? head.span() : kPageBytes) {
    if (head.mark == kMark && head.number > newest.first.number) newest = {head, at};
  }
  return newest;
}

}  // namespace

VersionBoard::VersionBoard() : file_(checked(memfd_create("versions", MFD_CLOEXEC), "memfd_create")) {
  checked(fcntl(file_.get(), F_SETFL, O_APPEND), "fcntl");
}

VersionBoard::VersionBoard(const std::filesystem::path& path)
    : file_(checked(open(path.c_str(), O_RDWR | O_APPEND | O_CLOEXEC), path)) {}

std::filesystem::path VersionBoard::path() const {
  return std::filesystem::canonical("/proc/self") / "fd" / std::to_string(file_.get());
}

void VersionBoard::post(const Version& version) const {
  if (version.number <= find_newest(file_.get()).first.number) return;
  Buffer bytes = encode(version);
  const Head head{.number = version.number, .bytes = bytes.size()};
  const auto head_bytes = std::bit_cast<std::array<std::uint8_t, sizeof head>>(head);
  bytes.insert(bytes.begin(), head_bytes.begin(), head_bytes.end());
  bytes.resize(static_cast<std::size_t>(head.span()));
  checked(write(file_.get(), bytes.data(), bytes.size()), "posting a version");
  fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, find_newest(file_.get()).second);
}

std::optional<Version> VersionBoard::read_after(std::uint64_t number) const {
  while (true) {
    const auto [head, at] = find_newest(file_.get());
    if (head.number <= number) return std::nullopt;
    Buffer bytes(head.bytes);
    if (pread(file_.get(), bytes.data(), bytes.size(), at + off_t{sizeof head}) != std::ssize(bytes))
      return std::nullopt;
    // Or else it may have been freed as it was read.
    if (find_newest(file_.get()).second == at) return decode<Version>(bytes);
  }
}

}  // namespace framelock
