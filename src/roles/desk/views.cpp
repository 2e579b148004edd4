#include "desk/views.h"

#include <algorithm>

namespace framelock {
namespace {

constexpr Duration kFollowFor = 1min;
constexpr Duration kWatchEvery = 200ms;
/// Another router's change may yet bring a copy up to date.
constexpr Duration kWatchWhenBehind = 20ms;
/// Counted from when the desk asked, so it covers a round trip as well as a lost watch or two.
constexpr Duration kLiveFor = 1s;

}  // namespace

void DeskViews::on_show(MonoTime now) {
  for (auto& [id, following] : following_) {
    const bool remains = node_.show().productions.contains(id);
    following.until = remains ? std::min(following.until, now + kFollowFor) : now;
  }
  for (const auto& [id, production] : node_.show().productions) {
    if (production.hub != node_.self().site) continue;
    watch(now, id);
    following_.at(id).until = kNever;
  }
}

void DeskViews::watch(MonoTime now, Id production) {
  if (!node_.show().productions.contains(production)) return;
  Following& following = following_.try_emplace(production, Following{now, now, now, now}).first->second;
  following.until = std::max(following.until, now + kFollowFor);
  changed_ |= views_.try_emplace(production).second;
}

MonoTime DeskViews::known_at(Id production) const {
  const Following* following = lookup(following_, production);
  return following != nullptr ? following->since + kLiveFor : kNever;
}

schedule::Sighting DeskViews::sighting(MonoTime now, Id production) const {
  const Following* following = lookup(following_, production);
  if (following != nullptr && now < following->live_until) return schedule::Sighting::kRunning;
  return now >= known_at(production) ? schedule::Sighting::kStopped : schedule::Sighting::kUnknown;
}

void DeskViews::watch_all(MonoTime now, std::function<void(const Views&)> done) {
  for (const auto& production : node_.show().productions) watch(now, production.first);
  waiting_.push_back(std::move(done));
}

void DeskViews::on_pulse(MonoTime now, Id production, Heartbeat heartbeat) {
  Following* following = lookup(following_, production);
  if (following == nullptr || heartbeat.watch_sent > now || now >= heartbeat.watch_sent + kLiveFor) return;
  const MonoTime live_until = heartbeat.watch_sent + kLiveFor;
  ViewCopy& copy = following->copy;
  const std::uint64_t digest = heartbeat.digest;
  const bool was_behind = copy.is_behind();
  const bool has_taken_it = copy.hear(std::move(heartbeat), views_.at(production).live);
  following->has_news |= has_taken_it;
  if (has_taken_it || digest == copy.digest())
    following->live_until = std::max(following->live_until, live_until);
  if (copy.is_behind() && !was_behind)
    following->next_watch = std::min(following->next_watch, now + kWatchWhenBehind);
}

MonoTime DeskViews::poll(MonoTime now) {
  std::erase_if(following_, [&](const auto& following) { return now >= following.second.until; });
  changed_ |= std::erase_if(views_, [&](const auto& view) { return !following_.contains(view.first); }) > 0;

  MonoTime next = kNever;
  bool settled = true;
  for (auto& [id, following] : following_) {
    Watched& watched = views_.at(id);
    if (std::exchange(following.has_news, false)) {
      View view = following.copy.view();
      std::erase_if(view.outputs, [](const auto& output) { return output.second.cuts.empty(); });
      watched.view = std::make_shared<const View>(std::move(view));
      changed_ = true;
    }
    const bool live = now < following.live_until;
    if (now >= following.next_watch) {
      following.next_watch = now + kWatchEvery;
      Watch watch{.sent = now};
      if (!live || following.copy.is_behind()) watch.stuck_at = following.copy.digest();
      for (const Id router : node_.show().productions.at(id).routers) {
        node_.send(now, router, Topic::kWatch, ViewRequest{id, watch},
                   watch.stuck_at ? Haste::kUrgent : Haste::kRoutine);
      }
    }
    changed_ |= std::exchange(watched.live, live) != live;
    changed_ |= std::exchange(watched.live_until, following.live_until) != following.live_until;
    settled = settled && (live || now >= following.since + kLiveFor);
    next = std::min({next, following.next_watch, live ? following.live_until : kNever});
  }

  if (std::exchange(changed_, false)) shared_.publish(views_);
  if (settled) {
    for (const auto& done : std::exchange(waiting_, {})) done(views_);
  }
  return next;
}

}  // namespace framelock
