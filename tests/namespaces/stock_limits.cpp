// Preloaded into a node, this gives it the socket limits of a stock kernel. The real ones belong to the whole
// machine, so a test may not lower them.
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc's are reserved names.
extern "C" int setsockopt(int socket, int level, int name, const void* value, socklen_t size) noexcept {
  int bytes = 212'992;
  if (level == SOL_SOCKET && (name == SO_RCVBUF || name == SO_SNDBUF)) {
    bytes = std::min(bytes, *static_cast<const int*>(value));
    value = &bytes;
  }
  return static_cast<int>(syscall(SYS_setsockopt, socket, level, name, value, size));
}
