#include "io/home_guard.h"

#include <fcntl.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <array>
#include <string_view>

#include "io/cores.h"
#include "io/priority.h"

namespace framelock {

HomeGuard::HomeGuard()
    : guarded_(pthread_self()),
      status_(open("/proc/thread-self/stat", O_RDONLY | O_CLOEXEC)),
      timer_(checked(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "timerfd")) {
  pthread_getcpuclockid(pthread_self(), &cpu_clock_);
  thread_ = std::jthread([this](const std::stop_token& stop) { guard(stop); });
  pthread_setname_np(thread_.native_handle(), "home guard");
  set_urgency(Urgency::kPlayout, thread_.native_handle());
}

HomeGuard::~HomeGuard() {
  thread_.request_stop();
  set_timer(1ns);
}

void HomeGuard::expect_turn(int home, Duration within) {
  home_ = home;
  set_timer(within);
}

void HomeGuard::stand_down() {
  home_ = -1;
  set_timer(0ns);
}

std::vector<int> HomeGuard::cores() { return cores_of(thread_.native_handle()); }

/// Zero stops it.
void HomeGuard::set_timer(Duration first) {
  const itimerspec times{.it_interval = {.tv_nsec = kRound.count()},
                         .it_value = {.tv_sec = first / 1s, .tv_nsec = (first % 1s).count()}};
  timerfd_settime(timer_.get(), 0, &times, nullptr);
}

void HomeGuard::guard(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    std::uint64_t rings = 0;
    if (read(timer_.get(), &rings, sizeof rings) < 0 || !is_waiting()) continue;
    std::vector<int> others = own_cores();
    // Linux would leave a waiting thread where it is, if it might stay there.
    if (std::erase(others, home_.exchange(-1)) == 0 || others.empty()) continue;
    keep_to_cores(others, guarded_);
    has_evicted_ = true;
  }
}

/// It is ready to run, and yet uses no processor time.
bool HomeGuard::is_waiting() const {
  timespec before{};
  timespec after{};
  std::array<char, 64> text{};
  if (clock_gettime(cpu_clock_, &before) != 0 || pread(status_.get(), text.data(), text.size() - 1, 0) <= 0)
    return false;
  clock_gettime(cpu_clock_, &after);
  return std::string_view(text.data()).find(") R ") != std::string_view::npos &&
         after.tv_nsec == before.tv_nsec;
}

}  // namespace framelock
