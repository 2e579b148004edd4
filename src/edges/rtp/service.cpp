#include "rtp/service.h"

#include <sys/resource.h>

#include "io/cores.h"
#include "io/priority.h"

namespace framelock::rtp {
namespace {

constexpr Duration kStatusInterval = 250ms;
constexpr int kBackgroundNiceness = 5;

void take_priority(Priority priority) {
  if (priority == Priority::kMedia) {
    set_urgency(Urgency::kPlayout);
    keep_off_disk_core();
  } else {
    setpriority(PRIO_PROCESS, gettid(), kBackgroundNiceness);
  }
}

}  // namespace

ServiceLoop::ServiceLoop(const Setup& setup, Service& service)
    : gateway_(service),
      index_(service.threads_.size()),
      self_(setup.self),
      clock_(setup.clock),
      loop_(setup.clock) {
  reloads_.post(setup.show);
}

bool ServiceLoop::serves(Id subject) const { return gateway_.thread_for(subject) == this; }

MonoTime ServiceLoop::poll(Priority priority, MonoTime now) {
  if (!show_) take_priority(priority);
  for (ShowPtr& show : reloads_.take()) {
    show_.swap(show);  // The old one lives until the new one is in use.
    on_show();
  }
  const MonoTime due = on_poll(now);
  if (now >= status_due_) {
    Status status;
    on_status(now, status);
    status.add("thread_cpu_seconds_total", {{"thread", name_}}, to_seconds(loop_.cpu_time()));
    status_.publish(std::move(status));
    status_due_ = now + kStatusInterval;
  }
  return std::min(due, status_due_);
}

Service::~Service() {
  for (const auto& thread : threads_) thread->loop_.stop();
}

ServiceLoop* Service::thread_for(Id subject) const {
  const auto placement = placement_.get();
  const int* thread = lookup(*placement, subject);
  return thread != nullptr ? threads_[*thread].get() : nullptr;
}

void Service::place(const Show& show) {
  placement_.publish(
      place_on_workers(loads_of_(show, self_), static_cast<int>(threads_.size()), *placement_.get()));
}

void Service::reload(const ShowPtr& show) {
  place(*show);
  for (const auto& thread : threads_) {
    thread->reloads_.post(show);
    thread->loop_.wake();
  }
}

void Service::report(Status& status) const {
  for (const auto& thread : threads_) {
    const auto own = thread->status_.get();
    status.metrics.insert(status.metrics.end(), own->metrics.begin(), own->metrics.end());
    status.alarms.insert(status.alarms.end(), own->alarms.begin(), own->alarms.end());
    thread->report_stalls(status);
  }
}

}  // namespace framelock::rtp
