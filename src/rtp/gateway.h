// The threads that stand between a node and the equipment at its site.
#pragma once

#include "io/loop.h"
#include "node/channel.h"
#include "node/status.h"
#include "show/show.h"

namespace framelock::rtp {

struct Setup {
  ShowPtr show;
  Id self{};
  FaultLayer clock;
};

/// One thread, which follows the show and says how it is doing without ever holding up the control thread.
class GatewayThread {
 public:
  explicit GatewayThread(const Setup& setup);
  virtual ~GatewayThread() = default;

 protected:
  /// Called before anything else, and after each reload.
  virtual void on_show() = 0;
  virtual MonoTime on_poll(MonoTime now) = 0;
  virtual void on_status(MonoTime now, Status& status) = 0;

  const Show& show() const { return *show_; }
  Id self() const { return self_; }
  const FaultLayer& clock() const { return clock_; }
  Loop& loop() { return loop_; }

 private:
  friend class Gateway;

  MonoTime poll(MonoTime now);

  Id self_;
  FaultLayer clock_;
  ShowPtr show_;
  Mailbox<ShowPtr> reloads_;
  Latest<Status> status_;
  MonoTime status_due_;
  Loop loop_;
};

/// Any thread may call the public functions.
class Gateway {
 public:
  Gateway(const Gateway&) = delete;
  Gateway& operator=(const Gateway&) = delete;

  void reload(const ShowPtr& show);
  void report(Status& status) const;

 protected:
  Gateway() = default;
  ~Gateway();

  /// Makes a GatewayThread and starts its thread.
  template <class Kind, class... Arguments>
  Kind& add_thread(const std::string& name, Arguments&&... arguments) {
    auto thread = std::make_unique<Kind>(std::forward<Arguments>(arguments)...);
    Kind& added = *thread;
    start(name, std::move(thread));
    return added;
  }

 private:
  void start(const std::string& name, std::unique_ptr<GatewayThread> thread);

  std::vector<std::unique_ptr<GatewayThread>> threads_;
};

}  // namespace framelock::rtp
