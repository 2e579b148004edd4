#include "drill/link_layer/splicer.h"

#include <fcntl.h>
#include <sys/uio.h>

#include <array>
#include <cstdint>

namespace framelock::drill {
namespace {

constexpr std::size_t kPageBytes = 4096;
/// Of the 17 that a datagram may have, the head takes one. A pipe has room for just as many.
constexpr std::size_t kMostPages = 16;

}  // namespace

bool Splicer::open_pipe() {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_NONBLOCK | O_CLOEXEC) != 0) return false;
  out_ = Descriptor(ends[0]);
  in_ = Descriptor(ends[1]);
  return true;
}

bool Splicer::send(int fd, const msghdr& head, std::span<const iovec> pieces) {
  std::size_t bytes = 0;
  std::size_t pages = 0;
  for (const iovec& piece : pieces) {
    bytes += piece.iov_len;
    pages +=
        (reinterpret_cast<std::uintptr_t>(piece.iov_base) % kPageBytes + piece.iov_len + kPageBytes - 1) /
        kPageBytes;
  }
  if (pages > kMostPages) return false;
  const auto all = static_cast<ssize_t>(bytes);
  // The kernel drops the head if it cannot add the rest.
  if ((in_.get() >= 0 || open_pipe()) &&
      vmsplice(in_.get(), pieces.data(), pieces.size(), SPLICE_F_NONBLOCK) == all &&
      sendmsg(fd, &head, MSG_MORE) >= 0 && splice(out_.get(), nullptr, fd, nullptr, bytes, 0) == all) {
    failures_in_a_row_ = 0;
    return true;
  }
  ++failures_in_a_row_;
  in_ = {};
  out_ = {};
  return false;
}

}  // namespace framelock::drill
