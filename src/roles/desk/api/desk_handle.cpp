#include "desk/api/desk_handle.h"

#include "desk/team_changes.h"

#include "node/versions.h"

namespace framelock {
namespace {

constexpr Duration kReloadCheckPeriod = 50ms;
constexpr Duration kFollowAgainAfter = 10s;
/// The command line waits longer.
constexpr Duration kCatchUpPatience = 10s;

}  // namespace

std::optional<FrameNumber> Snapshot::frame() const {
  if (!time) return std::nullopt;
  return show->rate.frame_at(*time);
}

FrameNumber Snapshot::aired(const Production& production) const {
  return time ? production.first_due_from(show->rate, *time) - 1 : 0;
}

bool Snapshot::is_live(Id production) const {
  const Watched* watched = lookup(*views, production);
  return time && watched != nullptr && watched->live && taken < watched->live_until;
}

const OutputView* Snapshot::view(const Output& output) const {
  const Watched* watched = lookup(*views, output.production);
  const OutputView* found = watched == nullptr ? nullptr : lookup(watched->view->outputs, output.id);
  return found == nullptr || found->cuts.empty() ? nullptr : found;
}

const std::pair<const FrameNumber, Switch>* Snapshot::program(const Output& output) const {
  const OutputView* known = view(output);
  return known == nullptr ? nullptr : &known->cut_at(aired(show->productions.at(output.production)));
}

DeskHandle::DeskHandle(Desk& desk, const Platform& clock, ServiceThread& thread)
    : desk_(desk), clock_(clock), thread_(thread), show_(desk.shared_show()) {
  thread_.every(kReloadCheckPeriod, [this] {
    desk_.post([this, held = show_](MonoTime /*now*/) {
      if (desk_.shared_show() != held)
        thread_.post([this, show = desk_.shared_show()] { follow_show(show); });
    });
    std::erase_if(former_shows_,
                  [&](const FormerShow& former) { return now() >= former.ended + kRecordLife; });
  });
}

void DeskHandle::follow_show(ShowPtr show) {
  if (show == show_) return;
  former_shows_.push_front({show_, now()});
  show_ = std::move(show);
  on_show();
}

bool DeskHandle::may_lack_a_file() const {
  return desk_.versions().newest_heard_of() > show_->version ||
         now() >= desk_.tokens().admissions().get()->confirmed_until;
}

Snapshot DeskHandle::snapshot() const {
  const auto timebase = desk_.shared_timebase().get();
  Snapshot snapshot{show_, desk_.shared_views().get(), std::nullopt, desk_.air().shared().get(),
                    clock_.now()};
  if (timebase->locked) snapshot.time = timebase->show(snapshot.taken);
  return snapshot;
}

void DeskHandle::submit(Press press, ArrivedAt arrived, std::function<void(const Answer&)> done) {
  const MonoTime read = clock_.now();  // First, so that a stall between the two clocks adds to the wait.
  press.arrived = read - (ArrivedAt::clock::now() - arrived);
  desk_.post([this, press = std::move(press), done = std::move(done)](MonoTime now) mutable {
    desk_.submit(now, std::move(press), [this, done = std::move(done)](const Answer& answer) {
      thread_.post([done, answer] { done(answer); });
    });
  });
}

void DeskHandle::order_start(Id production, Id survivor) {
  desk_.post([this, production, survivor](MonoTime now) { desk_.order_start(now, production, survivor); });
}

void DeskHandle::edit_pages(std::string operator_name, PageEdits edits, DeskPages::Done done) {
  desk_.post([this, name = std::move(operator_name), edits = std::move(edits),
              done = std::move(done)](MonoTime now) {
    desk_.pages().edit(now, name, edits,
                       [this, done](DeskPages::Failure failure, const DeskPages::Reading& reading) {
                         thread_.post([done, failure, reading] { done(failure, reading); });
                       });
  });
}

void DeskHandle::change_production(TeamRequest request, std::function<void(const TeamAnswer&)> done) {
  desk_.post([this, request = std::move(request), done = std::move(done)](MonoTime now) {
    desk_.team_changes().submit(now, request, [this, done](const TeamAnswer& answer) {
      thread_.post([this, done, answer, show = desk_.shared_show()] {
        follow_show(show);
        done(answer);
      });
    });
  });
}

void DeskHandle::catch_up(std::function<void(bool)> done) {
  desk_.post([this, done = std::move(done)](MonoTime now) {
    desk_.team_changes().catch_up().wait(now, kCatchUpPatience, [this, done](bool has_caught_up) {
      thread_.post([this, done, has_caught_up, show = desk_.shared_show()] {
        follow_show(show);
        done(has_caught_up);
      });
    });
  });
}

void DeskHandle::follow(Id production) {
  MonoTime& until = followed_until_[production];
  if (clock_.now() < until) return;
  until = clock_.now() + kFollowAgainAfter;
  desk_.post([this, production](MonoTime now) {
    desk_.watch(now, production);
    desk_.air().watch(now, production);
  });
}

void DeskHandle::follow_all(std::function<void()> done) {
  desk_.post([this, done = std::move(done)](MonoTime now) {
    for (const Id production : desk_.show().production_order) desk_.air().watch(now, production);
    desk_.watch_all(now, [this, done](const Views& /*views*/) {
      desk_.air().when_settled([this, done] { thread_.post(done); });
    });
  });
}

void DeskHandle::gather_status(std::function<void(const std::shared_ptr<const Statuses>&)> done) {
  desk_.post([this, done = std::move(done)](MonoTime now) {
    desk_.gather_status(now, [this, done](const std::shared_ptr<const Statuses>& statuses) {
      thread_.post([done, statuses] { done(statuses); });
    });
  });
}

void DeskHandle::fetch_as_run(AsRunRequest request, std::function<void(AsRunResult)> done) {
  desk_.post([this, request = std::move(request), done = std::move(done)](MonoTime now) {
    desk_.fetch_as_run(now, request, [this, done](AsRunResult result) {
      thread_.post(
          [done, shared = std::make_shared<AsRunResult>(std::move(result))] { done(std::move(*shared)); });
    });
  });
}

}  // namespace framelock
