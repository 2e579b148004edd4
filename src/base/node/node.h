#pragma once

#include <functional>
#include <memory>
#include <system_error>

#include "catalogue/apply_answer.h"
#include "link/beat.h"
#include "link/health.h"
#include "link/message.h"
#include "node/channel.h"
#include "node/host.h"
#include "node/records.h"
#include "node/status.h"
#include "show/show.h"
#include "time/timebase.h"
#include "wire/codec.h"
#include "wire/keyring.h"
#include "wire/signature.h"

namespace framelock {

struct ShowFile;
struct Version;
class Seatings;
class Versions;
using VersionPtr = std::shared_ptr<const Version>;

struct NodeSetup {
  ShowPtr show;
  Id self{};
  Keyring keyring;
  Host& host;
  Records& records;      ///< A router's must be its store.
  PublicKey show_key{};  ///< It must have signed the first version, if the node is to found the show.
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
  /// Takes a newer version of the show into use.
  void reload(ShowPtr show);
  /// This machine has refused to send a packet, so that path to that peer is down.
  void note_failed_send(Path path, const Address& to, std::errc error);
  /// Asks the catalogue to put the file in force. It must be signed, to follow the newest version. One that
  /// follows none founds the show. Calls back once, on the control thread.
  void apply(ShowFile file, std::function<void(const ApplyAnswer&)> done);
  /// The newest that the node has saved, or has waited too long to save. Null if it has none.
  VersionPtr version() const;
  const Latest<Timebase>& shared_timebase() const;
  Host& host() const;
  Records& records() const;
  const Keyring& keyring() const;
  const PublicKey& show_key() const;

  // Only the control thread may call these.

  /// The version in use, with the seats laid over it.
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
  /// Gives it the messages of these topics, in place of the role. Call it before the node's threads start.
  void listen(std::initializer_list<Topic> topics,
              const std::function<void(MonoTime now, const Message&)>& listener);
  /// It is given each newer version, on the control thread, and must have it read and passed to `reload`.
  /// Call it before the node's threads start.
  void set_on_version(std::function<void(VersionPtr)> on_version);
  Versions& versions();
  Seatings& seatings();

  /// Keeps the link idle for as long as the show stays the same, or more closely for the next second.
  void keep(MonoTime now, Id peer, Attention attention);
  const LinkHealth& link(MonoTime now, Id peer);
  /// It leaves at the end of this turn. It is lost if the peer has not been heard from lately.
  void send_bytes(MonoTime now, Id to, Topic topic, Buffer body, Haste haste = Haste::kUrgent);
  template <class T>
  void send(MonoTime now, Id to, Topic topic, const T& body, Haste haste = Haste::kUrgent) {
    send_bytes(now, to, topic, encode(body), haste);
  }
  /// For a question that is repeated until it is answered, or for its answer. The peer may be one that this
  /// node has no link to yet, or this node itself.
  template <class T>
  void call(MonoTime now, Id to, Topic topic, const T& body) {
    call_bytes(now, to, topic, encode(body));
  }

 protected:
  /// Called before anything else, after each reload, and when a seat has gone to another router.
  virtual void on_show(MonoTime now) = 0;
  /// The sender is in the show, and its role may send this topic.
  virtual void on_message(MonoTime now, const Message& message) = 0;
  virtual MonoTime on_poll(MonoTime now) = 0;
  virtual void on_status(MonoTime now, Status& status) = 0;

 private:
  void call_bytes(MonoTime now, Id to, Topic topic, Buffer body);

  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace framelock
