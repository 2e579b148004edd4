#pragma once

#include <functional>
#include <memory>
#include <system_error>

#include "link/beat.h"
#include "link/health.h"
#include "link/message.h"
#include "node/channel.h"
#include "node/host.h"
#include "node/status.h"
#include "show/reload.h"
#include "time/timebase.h"
#include "wire/codec.h"
#include "wire/keyring.h"

namespace framelock {

struct CameraUseQuery;

struct NodeSetup {
  ShowPtr show;
  Id self{};
  Keyring keyring;
  Host& host;
  /// The show time of this node's last run, if the machine has run on since. See Clock::recall.
  Timebase last_time = {};
};

/// The control thread that all roles have: links to peers, show time, status and reloads. A role derives
/// from it, and owns its media workers.
class Node : public Actor {
 public:
  explicit Node(NodeSetup setup);
  ~Node() override;

  void receive(MonoTime now, const Batch& batch) final;
  MonoTime poll(MonoTime now) final;

  /// The actor of thread `index + 1`.
  virtual Actor& worker(int index) = 0;

  // Any thread may call these.

  /// Runs `job` on the control thread.
  void post(std::function<void(MonoTime now)> job);
  /// Takes a new show file into use.
  void reload(ShowPtr show);
  /// This machine has refused to send a packet, so that path to that peer is down.
  void note_failed_send(Path path, const Address& to, std::errc error);
  /// Calls back, on the control thread, with what the routers say of `next`. It ends any earlier inquiry.
  void ask_routers(ShowPtr next, Patience patience, std::function<void(const RoutersWord&)> done);
  const Latest<Timebase>& shared_timebase() const;
  Host& host() const;
  const Keyring& keyring() const;

  // Only the control thread may call these.

  const Show& show() const;
  const ShowPtr& shared_show() const;
  const NodeConfig& self() const;
  const Timebase& timebase() const;
  /// As Clock::confirm.
  void confirm_time();
  bool is_time_confirmed() const;
  /// For timers of about a tenth of a second.
  MonoTime slow_beat_after(MonoTime time) const;
  Status status(MonoTime now);
  /// Adds to every status. It may also be called before the node's threads start.
  void add_reporter(std::function<void(Status&)> reporter);
  /// Gives it the messages about facts and history, in place of the role. Call it before the node's threads
  /// start.
  void set_historian(std::function<void(MonoTime now, const Message&)> historian);

  /// Keeps the link idle for as long as the show stays the same, or more closely for the next second.
  void keep(MonoTime now, Id peer, Attention attention);
  const LinkHealth& link(MonoTime now, Id peer);
  /// It leaves at the end of this turn. It is lost if the peer has not been heard from lately.
  void send_bytes(MonoTime now, Id to, Topic topic, Buffer body, Haste haste = Haste::kUrgent);
  template <class T>
  void send(MonoTime now, Id to, Topic topic, const T& body, Haste haste = Haste::kUrgent) {
    send_bytes(now, to, topic, encode(body), haste);
  }

  /// For its own inquiry, on the control thread. A router says why the query's sources must stay, or else
  /// refuses commands for them until its next query or show.
  virtual std::string let_go(MonoTime /*now*/, const CameraUseQuery& /*query*/) { return {}; }

 protected:
  /// Called before anything else, and after each reload.
  virtual void on_show(MonoTime now) = 0;
  /// The sender is in the show, and its role may send this topic.
  virtual void on_message(MonoTime now, const Message& message) = 0;
  virtual MonoTime on_poll(MonoTime now) = 0;
  virtual void on_status(MonoTime now, Status& status) = 0;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace framelock
