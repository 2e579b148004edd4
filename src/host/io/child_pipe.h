#pragma once

#include <sys/socket.h>

#include <array>

#include "io/descriptor.h"

namespace framelock {

/// A pipe to a child. Unlike with a true pipe, each call chooses whether to wait, and `shutdown` ends another
/// thread's wait.
struct ChildPipe {
  explicit ChildPipe(int type) {
    std::array<int, 2> ends{};
    checked(socketpair(AF_UNIX, type | SOCK_CLOEXEC, 0, ends.data()), "cannot make a pipe");
    near = Descriptor(ends[0]);
    far = Descriptor(ends[1]);
  }

  Descriptor near;
  Descriptor far;
};

}  // namespace framelock
