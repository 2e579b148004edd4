#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "time/time.h"

namespace boost::asio {
class io_context;
}

namespace framelock {

/// A thread for work that must stay off the control and media threads: TCP, TLS, JSON and files.
/// Its owner declares it before whatever uses it, and stops it before any of that is destroyed.
/// A job that throws fails alone.
class ServiceThread {
 public:
  ServiceThread();
  ~ServiceThread();

  void start();
  void stop();

  /// Any thread may call this.
  void post(std::function<void()> job);
  void every(Duration period, std::function<void()> job);
  boost::asio::io_context& context() { return *context_; }

 private:
  std::unique_ptr<boost::asio::io_context> context_;
  std::thread thread_;
};

}  // namespace framelock
