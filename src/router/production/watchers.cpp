#include "router/production/watchers.h"

namespace framelock {
namespace {

/// 2 Mbit/s to each desk. A burst makes views both long and frequent, and they must not crowd out its
/// answers.
constexpr Duration kPausePerByte = 4us;
/// A router that rejoins may have another state with the same last change.
constexpr Duration kPartsLast = 500ms;

}  // namespace

void Watchers::on_watch(MonoTime now, Id desk, const Watch& watch) {
  Watcher& watcher = watchers_[desk];
  watcher.watch = watch;
  watcher.until = now + kWatchLife;
  watcher.asked = true;
}

Watchers::Parts Watchers::parts_of(MonoTime now, const ScheduleState& state) {
  Parts parts{.view = view_of(state, state.changed), .made = now};  // The same at every router.
  parts.rundown = extract_rundown(parts.view, state.rate);
  const Buffer view = encode(parts.view);
  const Buffer rundown = encode(parts.rundown);
  parts.digests = {XXH64(view.data(), view.size(), 0),
                   parts.rundown.empty() ? 0 : XXH64(rundown.data(), rundown.size(), 0)};
  parts.view_pause = kPausePerByte * std::ssize(view);
  parts.rundown_pause = kPausePerByte * std::ssize(rundown);
  return parts;
}

void Watchers::tell(MonoTime now, const ScheduleState& state, FrameNumber /*committed*/) {
  std::erase_if(watchers_, [&](const auto& watcher) { return now >= watcher.second.until; });
  for (auto& [desk, watcher] : watchers_) {
    const bool may_send = now >= watcher.next_view;
    if (!watcher.asked && !may_send) continue;
    if (!parts_ || parts_->view.changed != state.changed || now >= parts_->made + kPartsLast)
      parts_ = parts_of(now, state);
    ViewDigests& has = watcher.watch.has;
    const bool send_rundown =
        may_send && has.rundown != parts_->digests.rundown && now >= watcher.next_rundown;
    const bool send_view = send_rundown || (may_send && has.view != parts_->digests.view);
    if (!std::exchange(watcher.asked, false) && !send_view) continue;
    Heartbeat heartbeat{state.changed, watcher.watch.sent, parts_->digests};
    if (send_view) {
      heartbeat.view = parts_->view;
      has.view = parts_->digests.view;
      watcher.next_view = now + parts_->view_pause;
    }
    if (send_rundown) {
      heartbeat.rundown = parts_->rundown;
      has.rundown = parts_->digests.rundown;
      watcher.next_rundown = now + parts_->rundown_pause;
    }
    node_.send(now, desk, Topic::kView, ViewMessage{production_, std::move(heartbeat)},
               send_view ? Haste::kUrgent : Haste::kRoutine);
  }
}

}  // namespace framelock
