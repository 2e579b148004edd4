#include "cli/version_board.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "wire/codec.h"

namespace framelock {
namespace {

/// The board is a list of these, each before its version. Nothing is overwritten, so nobody takes a lock, and
/// a node that is paused holds up no other.
struct Head {
  std::uint64_t number = 0;
  std::uint64_t bytes = 0;
};

/// The highest, and where its version is.
std::pair<Head, off_t> find_newest(int file) {
  std::pair<Head, off_t> newest;
  Head head;
  for (off_t at = 0; pread(file, &head, sizeof head, at) == sizeof head;
       at += static_cast<off_t>(head.bytes)) {
    at += sizeof head;
    if (head.number > newest.first.number) newest = {head, at};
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
  const auto [newest, at] = find_newest(file_.get());
  if (version.number <= newest.number) return;
  Buffer bytes = encode(version);
  const auto head = std::bit_cast<std::array<std::uint8_t, sizeof(Head)>>(Head{version.number, bytes.size()});
  bytes.insert(bytes.begin(), head.begin(), head.end());
  checked(write(file_.get(), bytes.data(), bytes.size()), "posting a version");
}

std::optional<Version> VersionBoard::read_after(std::uint64_t number) const {
  const auto [head, at] = find_newest(file_.get());
  if (head.number <= number) return std::nullopt;
  Buffer bytes(head.bytes);
  return pread(file_.get(), bytes.data(), bytes.size(), at) == std::ssize(bytes) ? decode<Version>(bytes)
                                                                                 : std::nullopt;
}

}  // namespace framelock
