// The desk's node: commands out to the routers, and answers, views and status back.
#pragma once

#include <functional>
#include <memory>

#include "access/token_sync.h"
#include "as_run/request.h"
#include "desk/air_watch.h"
#include "desk/pages.h"
#include "desk/sound_watch.h"
#include "media/proxy_client.h"
#include "node/node.h"
#include "schedule/view.h"

namespace framelock {

/// A command that no router has answered by then is `unknown`.
inline constexpr Duration kAnswerTimeout = 8s;
inline constexpr std::size_t kMaxCommandsInFlight = 8192;

/// A command as an operator gives it. The desk fills in the rest.
struct Press {
  std::string operator_name;  ///< Locks belong to it.
  std::string sender;
  /// Without one the desk numbers the command, under the sender's name plus '@' and its own.
  /// Until its clock has locked, that is '#'.
  std::optional<std::uint64_t> sequence;
  std::optional<FrameNumber>
      pressed_frame;  ///< The frame being captured at the press. By default, at `arrived`.
  /// If it is longer than usual, the command may wait this long. A take with no `not_after` also accepts only
  /// frames that leave within this time of the press or of `not_before`.
  std::optional<Duration> patience;
  Id production{};
  Action action;
  std::string token_hash;                ///< Under which it came in. A panel has none.
  std::optional<MonoTime> arrived;       ///< When it reached the desk's machine. By default, now.
  std::uint64_t connection = 0;          ///< Commands with one number keep their order. Zero for none.
  std::string salvo;                     ///< The name by which the client asked for its changes, if any.
  std::optional<ShowTime> pressed_time;  ///< Within `pressed_frame`, if the client says when.
  bool may_be_misread = false;           ///< As in Command.
  bool only_own = false;                 ///< Likewise.
  bool only_asks = false;                ///< It may get the answer to an earlier try, but must not be obeyed.
  std::optional<std::uint64_t> version;  ///< Of the show that read it. By default, the present one.
  std::uint32_t words = 0;               ///< As in Command.
  std::optional<std::uint64_t> turnover;  ///< Likewise.
};

/// Why this show cannot do what is asked, naming the place and the cause. Any thread may call it.
std::optional<std::string> find_mistake(const Show& show, Id production, const Action& action);

struct Watched {
  /// A router has lately confirmed this view, and its schedule was running. Otherwise do not trust it.
  bool live = false;
  std::shared_ptr<const View> view = std::make_shared<const View>();
  /// For other threads, which may run before the control thread has cleared `live`.
  MonoTime live_until = kNever;
};

/// By production. It has those that are being watched.
using Views = std::map<Id, Watched>;
/// Each node's encoded Status, the desk's included. Empty for a node that did not answer. Decoding a large
/// show's would hold up takes, so that is left to another thread.
using Statuses = std::map<Id, Buffer>;

class DeskMixers;
class LogWitness;
class TeamChanges;

/// Only `shared_views` is for any thread. Call the rest on the control thread (Node::post), where each
/// callback is also called: once, from a later poll or message.
class Desk final : public Node {
 public:
  explicit Desk(NodeSetup setup);
  ~Desk() override;

  Actor& worker(int index) override;
  ProxyClient& proxies();
  TokenSync& tokens();
  AirWatch& air();
  SoundWatch& sound();
  DeskPages& pages();
  DeskMixers& mixers();
  LogWitness& log_witness();
  TeamChanges& team_changes();

  /// Sends it to the production's three routers until one answers. Answer::key has its sender and sequence.
  void submit(MonoTime now, Press press, std::function<void(const Answer&)> done);

  /// Follows a production for the next minute. Those whose home is this hub are always followed.
  void watch(MonoTime now, Id production);
  /// Follows every production, and calls back once each is live or has had a second to become so.
  void watch_all(MonoTime now, std::function<void(const Views&)> done);
  const Latest<Views>& shared_views() const;

  /// Asks every node. It takes a second if one is down. Calls that overlap share one round.
  void gather_status(MonoTime now, std::function<void(const std::shared_ptr<const Statuses>&)> done);

  void fetch_as_run(MonoTime now, const AsRunRequest& request, std::function<void(AsRunResult)> done);

  /// Tells routers that raise `start_needs_order` to start from the one disk that still holds a schedule.
  void order_start(MonoTime now, Id production, Id survivor = {});

 private:
  void on_show(MonoTime now) override;
  void on_message(MonoTime now, const Message& message) override;
  MonoTime on_poll(MonoTime now) override;
  void on_status(MonoTime now, Status& status) override;

  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace framelock
