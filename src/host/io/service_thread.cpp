#include "io/service_thread.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include "io/fail_alone.h"

namespace framelock {
namespace {

namespace asio = boost::asio;

void repeat(std::unique_ptr<asio::steady_timer> timer, Duration period, std::function<void()> job) {
  asio::steady_timer& waiting = *timer;
  waiting.expires_after(period);
  waiting.async_wait([timer = std::move(timer), period, job = std::move(job)](auto /*error*/) mutable {
    run_or_fail_alone(job);
    repeat(std::move(timer), period, std::move(job));
  });
}

}  // namespace

ServiceThread::ServiceThread() : context_(std::make_unique<asio::io_context>(1)) {}
ServiceThread::~ServiceThread() { stop(); }

void ServiceThread::start() {
  thread_ = std::thread([this] {
    const auto busy = asio::make_work_guard(*context_);
    while (!run_or_fail_alone([this] { context_->run(); })) continue;
  });
}

void ServiceThread::stop() {
  context_->stop();
  if (thread_.joinable()) thread_.join();
}

void ServiceThread::post(std::function<void()> job) { asio::post(*context_, std::move(job)); }

void ServiceThread::every(Duration period, std::function<void()> job) {
  repeat(std::make_unique<asio::steady_timer>(*context_), period, std::move(job));
}

}  // namespace framelock
