#include "io/loop.h"

#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>

namespace framelock {

namespace {

/// Work that is due goes on for this long before descriptors are looked at, which is about as long as they
/// may take in their turn. So neither sending nor receiving can starve the other.
constexpr Duration kTurn = 500us;
/// Nothing takes a core from a real-time thread for its equals, so one that finds no rest gives way itself.
constexpr Duration kLongestRun = 3ms;
constexpr Duration kShortestRest = 50us;

/// A thread that wakes this late has had to wait for a core.
constexpr Duration kCrowdedLag = 1ms;
constexpr Duration kCrowdedFor = 50ms;

}  // namespace

Loop::Loop(FaultLayer clock, Duration gather, Duration crowded_gather)
    : clock_(std::move(clock)),
      gather_(gather),
      crowded_gather_(crowded_gather),
      epoll_(checked(epoll_create1(EPOLL_CLOEXEC), "epoll")),
      doze_epoll_(checked(epoll_create1(EPOLL_CLOEXEC), "epoll")),
      bell_(checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")) {
  watch(bell_.get(), [this] {
    eventfd_t rings = 0;
    eventfd_read(bell_.get(), &rings);
    rung_ = false;
  });
}

void Loop::watch(int fd, std::function<void()> on_readable, bool ends_doze) {
  epoll_event event{.events = EPOLLIN, .data = {.ptr = &handlers_.emplace_back(std::move(on_readable))}};
  checked(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event), "epoll");
  if (ends_doze) checked(epoll_ctl(doze_epoll_.get(), EPOLL_CTL_ADD, fd, &event), "epoll");
}

void Loop::start(std::string name, std::function<MonoTime(MonoTime)> poll) {
  thread_ = std::jthread([this, name = std::move(name), poll = std::move(poll)](const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), name.substr(0, 15).c_str());
    for (MonoTime due = kNever; !stop.stop_requested();) {
      MonoTime now = clock_.now();
      if (now > due && (now - due).count() > worst_lag_ns_) worst_lag_ns_ = (now - due).count();
      const MonoTime turn_ends = now + kTurn;
      do {
        due = std::max(now, poll(now));
        now = clock_.now();
      } while (due <= now && now < turn_ends);
      if (now - running_since_ > kLongestRun) {
        std::this_thread::yield();
        running_since_ = now = clock_.now();
      }
      wait(now, due);
    }
  });
}

void Loop::stop() {
  if (!thread_.request_stop()) return;
  wake();
  thread_.join();
}

void Loop::wake() {
  if (!rung_.exchange(true)) eventfd_write(bell_.get(), 1);
}

void Loop::wait(MonoTime now, MonoTime due) {
  std::array<epoll_event, 32> events;
  const auto look = [&](const Descriptor& epoll, Duration timeout) {
    const timespec span{.tv_sec = 0, .tv_nsec = std::clamp<Duration>(timeout, 0s, 500ms).count()};
    return epoll_pwait2(epoll.get(), events.data(), events.size(), &span, nullptr);
  };
  const auto handle = [&](int count) {
    for (int i = 0; i < count; ++i) (*static_cast<std::function<void()>*>(events[i].data.ptr))();
    return count > 0;
  };
  const bool dozes = is_dozing_ && is_emptied_;
  const Descriptor& watched = dozes ? doze_epoll_ : epoll_;
  const bool gathers = now < std::min(gather_until_, due);
  int count = look(watched, gathers ? 0s : due - now);
  if (gathers && count <= 0) {
    std::this_thread::sleep_for(std::min(gather_until_, due) - now);
    count = look(watched, 0s);
  }
  const MonoTime woke = clock_.now();
  if (woke - now >= kShortestRest) running_since_ = woke;
  if (woke - kCrowdedLag > (gathers ? std::min(gather_until_, due) : due))
    crowded_until_ = woke + kCrowdedFor;
  if (count > 0 && (gathers || woke - now < gather_ / 2)) gather_until_ = woke + gather_;
  if (count > 0 && woke < crowded_until_) gather_until_ = std::max(gather_until_, woke + crowded_gather_);
  handle(count);
  if (!is_dozing_) return;
  do {
    is_emptied_ = !handle(look(epoll_, 0s));
  } while (!is_emptied_ && clock_.now() < woke + kTurn);
}

}  // namespace framelock
