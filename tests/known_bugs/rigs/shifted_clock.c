// Gives one process another host clock, and leaves the machine's alone. $SHIFTED_CLOCK names a file of two int64: the seconds
// to add to the time of day, and those to add to the crystal (time that passes while the process is off or suspended).
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>
static long none[2];
static volatile long* shift = none;
__attribute__((constructor)) static void begin(void) {
  int fd = open(getenv("SHIFTED_CLOCK"), O_RDONLY);
  shift = mmap(0, 16, PROT_READ, MAP_SHARED, fd, 0);
  close(fd);
}
#define REAL(name) static __typeof__(name)* real; if (!real) real = dlsym(RTLD_NEXT, #name)
int clock_gettime(clockid_t id, struct timespec* time) {
  REAL(clock_gettime);
  int result = real(id, time);
  if (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE || id == CLOCK_TAI) time->tv_sec += shift[0];
  if (id == CLOCK_MONOTONIC_RAW) time->tv_sec += shift[1];
  return result;
}
static void restamp(struct msghdr* message) {
  for (struct cmsghdr* each = CMSG_FIRSTHDR(message); each; each = CMSG_NXTHDR(message, each))
    if (each->cmsg_level == SOL_SOCKET && each->cmsg_type == SCM_TIMESTAMPNS) ((struct timespec*)CMSG_DATA(each))->tv_sec += shift[0];
}
int recvmmsg(int fd, struct mmsghdr* messages, unsigned count, int flags, struct timespec* timeout) {
  REAL(recvmmsg);
  int got = real(fd, messages, count, flags, timeout);
  for (int at = 0; at < got; ++at) restamp(&messages[at].msg_hdr);
  return got;
}
ssize_t recvmsg(int fd, struct msghdr* message, int flags) {
  REAL(recvmsg);
  ssize_t got = real(fd, message, flags);
  if (got >= 0) restamp(message);
  return got;
}
time_t time(time_t* out) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  return out ? *out = now.tv_sec : now.tv_sec;
}
