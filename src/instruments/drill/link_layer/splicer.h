#pragma once

#include <sys/socket.h>

#include <span>

#include "io/descriptor.h"

namespace framelock::drill {

/// Sends over loopback from the caller's own pages, which MSG_ZEROCOPY would copy there. Nothing says when
/// they are free again.
class Splicer {
 public:
  /// One datagram, of a copy of `head` and then `pieces` themselves. False if nothing was sent.
  bool send(int fd, const msghdr& head, std::span<const iovec> pieces);
  /// Not on a kernel that has shown that it cannot.
  bool is_usable() const { return failures_in_a_row_ < kMostFailures; }

 private:
  static constexpr int kMostFailures = 100;

  bool open_pipe();

  Descriptor out_;
  Descriptor in_;
  int failures_in_a_row_ = 0;
};

}  // namespace framelock::drill
