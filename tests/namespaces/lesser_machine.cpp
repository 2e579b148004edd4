// Preloaded into a node, this gives it the socket limits of a stock kernel, and takes away whatever the
// variable LACKS names. The real ones belong to the whole machine, so a test may not change them.
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdint>
#include <cstdlib>
#include <ctime>
#include <string_view>

namespace {

bool lacks(std::string_view feature) {
  const char* const lacking = secure_getenv("LACKS");
  return lacking != nullptr && feature == lacking;
}

int fail(int error) {
  errno = error;
  return -1;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): glibc's are reserved names.
extern "C" {

int setsockopt(int socket, int level, int name, const void* value, socklen_t size) noexcept {
  int bytes = 212'992;
  if (level == SOL_SOCKET && (name == SO_RCVBUF || name == SO_SNDBUF)) {
    bytes = std::min(bytes, *static_cast<const int*>(value));
    value = &bytes;
  }
  return static_cast<int>(syscall(SYS_setsockopt, socket, level, name, value, size));
}

ssize_t sendmsg(int socket, const msghdr* message, int flags) {
  if (lacks("gso") && message->msg_controllen > 0) return fail(EIO);
  return syscall(SYS_sendmsg, socket, message, flags);
}

int epoll_pwait2(int epoll, void* events, int most, const void* timeout, const void* /*signals*/) {
  if (lacks("epoll_pwait2")) return fail(ENOSYS);
  return static_cast<int>(syscall(SYS_epoll_pwait2, epoll, events, most, timeout, nullptr, 0));
}

// A time daemon that never rests: it slews by a twelfth, forward for a second and then back.
int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const int result = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  if (clock != CLOCK_MONOTONIC || !lacks("steady_clock")) return result;
  constexpr std::int64_t kSecond = 1'000'000'000;
  const std::int64_t ahead = (time->tv_sec % 2 == 0 ? time->tv_nsec : kSecond - time->tv_nsec) / 12;
  *time = {time->tv_sec + (time->tv_nsec + ahead) / kSecond, (time->tv_nsec + ahead) % kSecond};
  return result;
}

int imb_get_errno(void* /*manager*/) { return lacks("aes") ? ENOTSUP : 0; }
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
