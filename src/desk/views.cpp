#include "desk/views.h"

#include <algorithm>

namespace framelock {
namespace {

constexpr Duration kFollowFor = 1min;
constexpr Duration kWatchEvery = 200ms;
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

void DeskViews::watch_all(MonoTime now, std::function<void(const Views&)> done) {
  for (const auto& production : node_.show().productions) watch(now, production.first);
  waiting_.push_back(std::move(done));
}

void DeskViews::on_pulse(MonoTime now, Id production, Heartbeat heartbeat) {
  Following* following = lookup(following_, production);
  if (following == nullptr || heartbeat.watch_sent > now ||
      (heartbeat.view && !is_frame(heartbeat.view->changed)) || now >= heartbeat.watch_sent + kLiveFor)
    return;
  Watched& watched = views_.at(production);
  // A view that no router confirms any more gives way even to one with a lower number.
  const auto is_newer_than = [&](FrameNumber changed) {
    return heartbeat.changed > changed || !watched.live;
  };
  const bool has_new_rundown =
      heartbeat.view && heartbeat.rundown && is_newer_than(following->rundown_changed);
  if (has_new_rundown) {
    following->rundown = *std::move(heartbeat.rundown);
    following->digests.rundown = heartbeat.digests.rundown;
    following->rundown_changed = heartbeat.changed;
  }
  const bool has_new_view = heartbeat.view && is_newer_than(watched.view->changed);
  if (has_new_view) following->digests.view = heartbeat.digests.view;
  if (has_new_view || has_new_rundown) {
    View view = has_new_view ? *std::move(heartbeat.view) : *watched.view;
    std::erase_if(view.outputs, [](const auto& output) { return output.second.cuts.empty(); });
    extract_rundown(view, node_.show().rate);
    merge_rundown(view, following->rundown, node_.show().rate);
    watched.view = std::make_shared<const View>(std::move(view));
    changed_ = true;
  }
  if (heartbeat.digests == following->digests)
    following->live_until = std::max(following->live_until, heartbeat.watch_sent + kLiveFor);
}

MonoTime DeskViews::poll(MonoTime now) {
  std::erase_if(following_, [&](const auto& following) { return now >= following.second.until; });
  changed_ |= std::erase_if(views_, [&](const auto& view) { return !following_.contains(view.first); }) > 0;

  MonoTime next = kNever;
  bool settled = true;
  for (auto& [id, following] : following_) {
    Watched& watched = views_.at(id);
    if (now >= following.next_watch) {
      following.next_watch = now + kWatchEvery;
      for (const Id router : node_.show().productions.at(id).routers) {
        node_.send(now, router, Topic::kWatch, ViewRequest{id, Watch{following.digests, now}},
                   watched.live ? Haste::kRoutine : Haste::kUrgent);
      }
    }
    const bool live = now < following.live_until;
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
