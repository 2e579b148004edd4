#include "router/production/watchers.h"

#include "schedule/bulk_budget.h"

namespace framelock {
namespace {

/// 2 Mbit/s to each desk. A flood of wide salvos makes changes both long and frequent, and they must not
/// crowd out its answers.
constexpr Duration kPausePerByte = 4us;
/// A router that rejoins may have another state, with another past or the same last change.
constexpr Duration kLookEvery = 500ms;

}  // namespace

void Watchers::on_watch(MonoTime now, Id desk, const Watch& watch) {
  Watcher& watcher = watchers_[desk];
  watcher.watch = watch;
  watcher.watch.sent = std::max(watch.sent, MonoTime{});
  watcher.until = now + kWatchLife;
  watcher.asked = true;
}

void Watchers::tell(MonoTime now, const ScheduleState& state, FrameNumber committed) {
  if (std::exchange(committed_, committed) != committed) next_tick_due_ = now + node_.show().rate.period();
  std::erase_if(watchers_, [&](const auto& watcher) { return now >= watcher.second.until; });
  if (watchers_.empty()) return;
  std::optional<ViewChange> change;
  if (const bool has_moved = told_.view().changed != state.changed; has_moved || now >= next_look_) {
    // No heartbeat may vouch for a view that is out of date.
    if (now < next_change_) return;
    const bool is_thorough = now >= next_look_;
    if (is_thorough) next_look_ = schedule::next_chore(now, kLookEvery, production_);
    const std::uint64_t before = told_.digest();
    const ViewChange whole = told_.change_to(state, is_thorough);
    change = told_.shortened(whole, state);
    told_.apply(whole);
    if (!has_moved && told_.digest() == before) change.reset();
  }
  // The others may have gone on without this router, so its word is only as fresh as its last tick.
  const Duration overdue = std::max<Duration>(now - next_tick_due_, 0s);
  for (auto& [desk, watcher] : watchers_) {
    Heartbeat heartbeat{state.changed, watcher.watch.sent - overdue, told_.digest(), change};
    heartbeat.is_whole =
        watcher.watch.stuck_at.value_or(told_.digest()) != told_.digest() && now >= watcher.next_whole;
    if (heartbeat.is_whole) {
      heartbeat.change = {told_.view()};
      watcher.next_whole = now + kPausePerByte * std::ssize(encode(told_.view()));
    }
    if (heartbeat.is_whole || watcher.watch.stuck_at == told_.digest()) watcher.watch.stuck_at.reset();
    if (!std::exchange(watcher.asked, false) && !heartbeat.change) continue;
    if (change && !heartbeat.is_whole)
      next_change_ = std::max(next_change_, now + kPausePerByte * std::ssize(encode(*change)));
    const Haste haste = heartbeat.change ? Haste::kUrgent : Haste::kRoutine;
    node_.send(now, desk, Topic::kView, ViewMessage{production_, std::move(heartbeat)}, haste);
  }
}

}  // namespace framelock
