#include "io/zero_copy.h"

#include <netinet/in.h>

#include <array>
#include <cerrno>
#include <cstring>
#include <ctime>

// It needs timespec.
#include <linux/errqueue.h>

namespace framelock {
namespace {

constexpr std::uint32_t kCopiesAfterFailure = 20'000;

}  // namespace

ZeroCopy::ZeroCopy(int fd) : fd_(fd) {
  const int on = 1;
  is_supported_ = setsockopt(fd, SOL_SOCKET, SO_ZEROCOPY, &on, sizeof on) == 0;
}

ssize_t ZeroCopy::send(int fd, const msghdr& message, SendRing& ring) {
  if (!is_supported_ || copies_left_ > 0) {
    if (copies_left_ > 0) --copies_left_;
    return sendmsg(fd, &message, 0);
  }
  const Bytes batch(static_cast<const std::uint8_t*>(message.msg_iov->iov_base), message.msg_iov->iov_len);
  const SendRing::Loan loan = ring.lend(batch);
  iovec data{const_cast<std::uint8_t*>(loan.bytes), batch.size()};
  msghdr lent = message;
  lent.msg_iov = &data;
  const ssize_t sent = sendmsg(fd, &lent, MSG_ZEROCOPY);
  // A send that finds no room, to lock its pages or in the socket, has not begun.
  if (sent >= 0 || (errno != ENOBUFS && errno != EAGAIN)) sends_by_.at(loan.chunk) = ++sends_;
  if (sent >= 0) return sent;
  copies_left_ = kCopiesAfterFailure;
  return sendmsg(fd, &message, 0);
}

bool ZeroCopy::holds(std::size_t chunk) {
  if (sends_by_.at(chunk) > done_) collect();
  return sends_by_.at(chunk) > done_;
}

void ZeroCopy::collect() {
  while (done_ < sends_) {
    alignas(cmsghdr) std::array<char, 256> space;
    msghdr message{.msg_control = space.data(), .msg_controllen = space.size()};
    if (recvmsg(fd_, &message, MSG_ERRQUEUE | MSG_DONTWAIT) < 0) return;
    for (cmsghdr* control = CMSG_FIRSTHDR(&message); control != nullptr;
         control = CMSG_NXTHDR(&message, control)) {
      if ((control->cmsg_level != SOL_IP || control->cmsg_type != IP_RECVERR) &&
          (control->cmsg_level != SOL_IPV6 || control->cmsg_type != IPV6_RECVERR))
        continue;
      sock_extended_err news{};
      std::memcpy(&news, CMSG_DATA(control), sizeof news);
      if (news.ee_origin != SO_EE_ORIGIN_ZEROCOPY) continue;
      note_done(news.ee_info, news.ee_data);
      if ((news.ee_code & SO_EE_CODE_ZEROCOPY_COPIED) != 0) copies_left_ = kCopiesAfterFailure;
    }
  }
}

/// The kernel's numbers have 32 bits.
void ZeroCopy::note_done(std::uint32_t first, std::uint32_t last) {
  const std::uint64_t begin = done_ + (first - static_cast<std::uint32_t>(done_));
  done_early_.emplace(begin, begin + (last - first) + 1);
  while (!done_early_.empty() && done_early_.begin()->first == done_) {
    done_ = done_early_.begin()->second;
    done_early_.erase(done_early_.begin());
  }
}

}  // namespace framelock
