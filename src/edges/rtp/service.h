// The threads that stand between a node and the equipment at its site.
#pragma once

#include "io/loop.h"
#include "node/channel.h"
#include "node/status.h"
#include "rtp/out/address_hold.h"
#include "show/placing/worker_placement.h"
#include "show/show.h"

namespace framelock::rtp {

struct Setup {
  ShowPtr show;
  Id self{};
  const Platform& clock = real_platform();
  AddressHold* hold = nullptr;  ///< Null without NMOS.
};

enum class Priority : std::uint8_t {
  kMedia,  ///< That of the node's own media threads: ahead of other programs, if the process has the right.
  kBackground,  ///< Behind other programs.
};

/// A stream of sound or data costs its packets, and so about as much as a picture of this rate.
inline constexpr double kSmallStreamMbps = 10;

class Service;

/// One thread, which follows the show and says how it is doing without ever holding up the control thread.
class ServiceLoop {
 public:
  ServiceLoop(const Setup& setup, Service& service);
  virtual ~ServiceLoop() = default;

 protected:
  /// Called before anything else, and after each reload.
  virtual void on_show() = 0;
  virtual MonoTime on_poll(MonoTime now) = 0;
  virtual void on_status(MonoTime now, Status& status) = 0;
  /// Adds what the thread could not say of itself if it had stopped. Any thread may call it.
  virtual void report_stalls(Status& /*status*/) const {}

  /// Whether a camera or output is this thread's.
  bool serves(Id subject) const;
  std::size_t index() const { return index_; }
  const Show& show() const { return *show_; }
  const ShowPtr& shared_show() const { return show_; }
  Id self() const { return self_; }
  const Platform& clock() const { return clock_; }
  Loop& loop() { return loop_; }

 private:
  friend class Service;

  MonoTime poll(Priority priority, MonoTime now);

  Service& gateway_;
  std::size_t index_;
  std::string name_;
  Id self_;
  const Platform& clock_;
  ShowPtr show_;
  Mailbox<ShowPtr> reloads_;
  Latest<Status> status_;
  MonoTime status_due_;
  Loop loop_;
};

/// Any thread may call the public functions, but only one `reload`.
class Service {
 public:
  Service(const Service&) = delete;
  Service& operator=(const Service&) = delete;

  void reload(const ShowPtr& show);
  void report(Status& status) const;

 protected:
  /// The cameras, sounds or outputs that a node's threads share out.
  using LoadsOf = std::vector<Load> (*)(const Show& show, Id node);

  Service(const Setup& setup, LoadsOf loads_of) : self_(setup.self), loads_of_(loads_of) {}
  ~Service();

  template <class Thread, class... Arguments>
  void start(const std::string& name, Priority priority, int count, const Setup& setup,
             Arguments&... arguments) {
    while (std::ssize(threads_) < count)
      threads_.push_back(std::make_unique<Thread>(setup, *this, arguments...));
    place(*setup.show);
    for (const auto& thread : threads_) {
      thread->name_ = name + " " + std::to_string(thread->index_ + 1);
      thread->loop_.start(name, std::bind_front(&ServiceLoop::poll, thread.get(), priority));
    }
  }

  /// Null for one that has no load here.
  ServiceLoop* thread_for(Id subject) const;

 private:
  friend class ServiceLoop;

  void place(const Show& show);

  Id self_;
  LoadsOf loads_of_;
  std::vector<std::unique_ptr<ServiceLoop>> threads_;
  Latest<WorkerPlacement> placement_;
};

}  // namespace framelock::rtp
