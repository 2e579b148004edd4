#pragma once

#include <deque>

#include "desk/desk.h"
#include "desk/team_request.h"
#include "io/backlog.h"
#include "io/platform.h"
#include "io/service_thread.h"

namespace framelock {

/// What the desk knew at one moment. It can be read on any thread.
struct Snapshot {
  ShowPtr show;
  std::shared_ptr<const Views> views;
  std::optional<ShowTime> time;  ///< Empty until the desk's clock has locked.
  std::shared_ptr<const Airs> airs;
  MonoTime taken;

  /// The frame that the cameras are capturing.
  std::optional<FrameNumber> frame() const;
  /// The last frame that has left the production's routers, or 0 without a clock.
  FrameNumber aired(const Production& production) const;
  bool is_live(Id production) const;
  /// The last that was heard of it, or null.
  const OutputView* view(const Output& output) const;
  /// The cut that is on air, or null.
  const std::pair<const FrameNumber, Switch>* program(const Output& output) const;
};

/// The desk's node, as seen from the API server's thread. Calls are made, and callbacks called, on that
/// thread. A callback may outlive the thread, so it holds sockets only weakly.
class DeskHandle {
 public:
  /// One that a reload replaced so lately that routers may still remember its commands.
  struct FormerShow {
    ShowPtr show;
    MonoTime ended;  ///< Not in show time, which the desk may have lacked.
  };

  DeskHandle(Desk& desk, const Platform& clock, ServiceThread& thread);

  MonoTime now() const { return clock_.now(); }
  const ShowPtr& show() const { return show_; }
  /// Whether the desk has heard of a later version than `show`, or hears no router.
  bool may_lack_a_file() const;
  /// Newest first.
  const std::deque<FormerShow>& former_shows() const { return former_shows_; }
  /// Those from before its start. Call it before the thread runs.
  void recall(std::deque<FormerShow> shows) { former_shows_ = std::move(shows); }
  /// It may have missed show files before then.
  MonoTime started() const { return started_; }
  Snapshot snapshot() const;
  /// Show time, or the host's until the clock has locked.
  ShowTime best_time() const { return snapshot().time.value_or(clock_.wall()); }

  void submit(Press press, ArrivedAt arrived, std::function<void(const Answer&)> done);
  void order_start(Id production, Id survivor);
  void edit_pages(std::string operator_name, PageEdits edits, DeskPages::Done done);
  /// If it has been done, `show` has it by then.
  void change_production(TeamRequest request, std::function<void(const TeamAnswer&)> done);
  /// Gives true once `show` has every change that was acknowledged before this call, at any desk.
  void catch_up(std::function<void(bool)> done);
  /// Keeps a production's view and its receivers' reports coming for as long as this is called now and then.
  void follow(Id production);
  /// A reload may have given a production other receivers.
  void follow_afresh() { followed_until_.clear(); }
  /// Calls back when every production's view and receivers have been heard, or have had their chance.
  void follow_all(std::function<void()> done);
  void gather_status(std::function<void(const std::shared_ptr<const Statuses>&)> done);
  void fetch_as_run(AsRunRequest request, std::function<void(AsRunResult)> done);

  /// Called as soon as `show` has changed, before anything else reads it.
  std::function<void()> on_show = [] {};

 private:
  void follow_show(ShowPtr show);

  Desk& desk_;
  const Platform& clock_;
  ServiceThread& thread_;
  MonoTime started_ = clock_.now();
  ShowPtr show_;
  std::deque<FormerShow> former_shows_;
  std::map<Id, MonoTime> followed_until_;
};

}  // namespace framelock
