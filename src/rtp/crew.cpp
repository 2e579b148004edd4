#include "rtp/crew.h"

namespace framelock::rtp {
namespace {

constexpr Duration kStatusInterval = 250ms;

}  // namespace

Hand::Hand(const Setup& setup) : self_(setup.self), clock_(setup.clock), loop_(setup.clock) {
  reloads_.post(setup.show);
}

MonoTime Hand::poll(MonoTime now) {
  for (ShowPtr& show : reloads_.take()) {
    show_.swap(show);  // The old one lives until the new one is in use.
    on_show();
  }
  const MonoTime due = on_poll(now);
  if (now >= status_due_) {
    Status status;
    on_status(now, status);
    status_.publish(std::move(status));
    status_due_ = now + kStatusInterval;
  }
  return std::min(due, status_due_);
}

Crew::~Crew() {
  for (const auto& hand : hands_) hand->loop_.stop();
}

void Crew::start(const std::string& name, std::unique_ptr<Hand> hand) {
  Hand& started = *hands_.emplace_back(std::move(hand));
  started.loop_.start(name, [&started](MonoTime now) { return started.poll(now); });
}

void Crew::reload(const ShowPtr& show) {
  for (const auto& hand : hands_) {
    hand->reloads_.post(show);
    hand->loop_.wake();
  }
}

void Crew::report(Status& status) const {
  for (const auto& hand : hands_) {
    const auto own = hand->status_.get();
    status.metrics.insert(status.metrics.end(), own->metrics.begin(), own->metrics.end());
    status.alarms.insert(status.alarms.end(), own->alarms.begin(), own->alarms.end());
  }
}

}  // namespace framelock::rtp
