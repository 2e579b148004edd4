#include "media/subscriber.h"

#include <tuple>

namespace framelock {

namespace {

/// A frame that is captured later than this can wait for the routine repeats, of which there will be several.
constexpr Duration kSoon = 7 * kSubscriptionRepeat;

auto kind(const Subscription& subscription) {
  return std::tuple(subscription.flow, subscription.priority, subscription.delay, subscription.production,
                    subscription.first_replica);
}

}  // namespace

FrameNumber first_new_frame(const std::vector<Subscription>& before, const std::vector<Subscription>& after) {
  FrameNumber first = kForever;
  for (const Subscription& subscription : after) {
    FrameNumber frame = subscription.first;
    for (const Subscription& old : before) {
      if (kind(old) == kind(subscription) && old.covers(frame)) frame = std::min(old.last, kForever) + 1;
    }
    if (frame <= subscription.last) first = std::min(first, frame);
  }
  return first;
}

FrameNumber first_dropped_frame(const std::vector<Subscription>& before,
                                const std::vector<Subscription>& after) {
  FrameNumber first = kForever;
  for (const Subscription& old : before) {
    if (old.last != kForever) continue;
    FrameNumber frame = old.first;
    for (const Subscription& subscription : after) {
      if (subscription.flow == old.flow) frame = std::max(frame, std::min(subscription.last, kForever) + 1);
    }
    first = std::min(first, frame);
  }
  return first;
}

FrameNumber first_changed_frame(const std::vector<Subscription>& before,
                                const std::vector<Subscription>& after) {
  return std::min(first_new_frame(before, after), first_dropped_frame(before, after));
}

void tidy(std::vector<Subscription>& subscriptions) {
  std::ranges::sort(subscriptions, {}, [](const Subscription& subscription) {
    return std::pair(kind(subscription), subscription.first);
  });
  std::size_t kept = 0;
  for (const Subscription& subscription : subscriptions) {
    Subscription* last = kept > 0 ? &subscriptions[kept - 1] : nullptr;
    if (last != nullptr && kind(*last) == kind(subscription) && subscription.first <= last->last + 1) {
      last->last = std::max(last->last, subscription.last);
    } else {
      subscriptions[kept++] = subscription;
    }
  }
  subscriptions.resize(kept);
}

void Subscriber::ask(MonoTime now, std::map<Id, std::vector<Subscription>> by_venue,
                     const std::vector<Id>& out_of_reach) {
  const bool same_reach = std::exchange(out_of_reach_, out_of_reach) == out_of_reach;
  const FrameNumber soon = node_.show().rate.frame_at(node_.timebase().show(now) + kSoon);
  const auto replace = [&](Id gateway, Asked& asked, const std::vector<Subscription>& subscriptions) {
    if (same_reach && subscriptions == asked.subscriptions) return;
    const bool is_urgent = !same_reach || first_changed_frame(asked.subscriptions, subscriptions) <= soon;
    asked.subscriptions = subscriptions;
    const bool is_one_of_many = now - std::exchange(asked.changed, now) < kSubscriptionRepeat;
    if (is_urgent) {
      asked.urged = now;
      tell(now, gateway, asked);
    } else if (!is_one_of_many) {
      asked.next = std::min(asked.next, beat_after(now));
      next_ = std::min(next_, asked.next);
    }
  };
  for (auto& entry : by_venue) {
    tidy(entry.second);
    for (const Id gateway : node_.show().sites.at(entry.first).gateways)
      std::ranges::copy(entry.second, std::back_inserter(asked_[gateway].gathered));
  }
  for (auto& [gateway, asked] : asked_) {
    replace(gateway, asked, asked.gathered);
    asked.gathered.clear();
  }
}

void Subscriber::set_limit(MonoTime now, std::optional<Rank> limit, const std::vector<Id>& others) {
  if (std::exchange(limit_, limit) == limit) return;
  for (const Id venue : others) {
    for (const Id gateway : node_.show().sites.at(venue).gateways) asked_[gateway].changed = now;
  }
  for (auto& [venue, asked] : asked_) {
    asked.urged = now;
    if (node_.show().nodes.contains(venue)) tell(now, venue, asked);
  }
}

void Subscriber::tell(MonoTime now, Id venue, Asked& asked) {
  // The venue decides how closely a link that works is watched, since it is the one that acts on a failure.
  const LinkHealth& link = node_.link(now, venue);
  const bool has_spare_paths = std::ranges::count(link.paths, true, &PathHealth::up) > 2;
  node_.keep(now, venue, link.up ? Attention::kSteady : Attention::kActive);
  const bool is_urgent =
      now == asked.urged || (!has_spare_paths && now - asked.urged < kSubscriptionRepeat / 2);
  Subscriptions message{++sequence_, asked.subscriptions, out_of_reach_, {}, limit_};
  for (const Subscription& subscription : asked.subscriptions) {
    if (const auto place = places_.find(subscription.flow); place != places_.end())
      message.places.insert(*place);
  }
  // The first repeats of an urgent change may be the first that the venue hears of it.
  const Haste repeat = now - asked.urged < 2 * kSubscriptionRepeat ? Haste::kRoutine : Haste::kQuiet;
  node_.send(now, venue, Topic::kSubscriptions, message, is_urgent ? Haste::kUrgent : repeat);
  // With few paths, all the copies of a change may be lost, so it is said again soon.
  asked.next = now - asked.urged < kSubscriptionRepeat / 4 && !has_spare_paths ? now + kSubscriptionRepeat / 8
                                                                               : node_.slow_beat_after(now);
  next_ = std::min(next_, asked.next);
}

MonoTime Subscriber::poll(MonoTime now) {
  const MonoTime twins_wake = twins_.poll(now);
  if (now < next_) return std::min(next_, twins_wake);
  next_ = node_.slow_beat_after(now);
  for (auto& [gateway, heard] : heard_) {
    const bool has_lapsed = heard.lapses <= now;
    if (std::exchange(heard.has_lapsed, has_lapsed) == has_lapsed) continue;
    for (const Id venue : heard.venues) sum_up(now, venue);
  }
  std::erase_if(asked_, [&](const auto& entry) {
    const auto& [venue, asked] = entry;
    return (asked.subscriptions.empty() && !limit_ && now - asked.changed > 2 * kSubscriptionRepeat) ||
           !node_.show().nodes.contains(venue);
  });
  for (auto& [venue, asked] : asked_) {
    if (asked.next <= now) tell(now, venue, asked);
    next_ = std::min(next_, asked.next);
  }
  return std::min(next_, twins_wake);
}

void Subscriber::on_source_status(MonoTime now, const Message& message) {
  auto source_status = decode<SourceStatus>(message.body);
  if (!source_status) return;
  // Messages pass each other. A long step back is a clock that has locked again.
  if (const Heard* last = lookup(heard_, message.from)) {
    const Duration older_by = last->source_status.said - source_status->said;
    if (older_by > 0ns && older_by < kSourceStatusLapse) return;
  }
  const std::vector<Id>& venues = node_.show().nodes.at(message.from).venues;
  twins_.take(now, message.from, *source_status);
  heard_[message.from] = {std::move(*source_status), now + kSourceStatusLapse, venues};
  for (const Id venue : venues) sum_up(now, venue);
}

void Subscriber::sum_up(MonoTime now, Id venue) {
  SourceStatus& sum = statuses_[venue] = {};
  const Site* site = lookup(node_.show().sites, venue);
  if (site == nullptr) return;
  bool is_first = true;
  for (const Id gateway : site->gateways) {
    const Heard* heard = lookup(heard_, gateway);
    if (heard == nullptr || heard->lapses <= now) continue;
    const SourceStatus& status = heard->source_status;
    if (std::exchange(is_first, false)) {
      sum = status;
      continue;
    }
    // A camera that one twin has shed is held back unless the other can send it.
    const auto has = [](const auto& list, const auto& item) { return std::ranges::count(list, item) > 0; };
    for (const auto list : {&SourceStatus::shed, &SourceStatus::off_air}) {
      std::erase_if(sum.*list, [&](const auto& shed) {
        return !has(status.*list, shed) && !has(status.no_signal, shed.second);
      });
      std::ranges::copy_if(status.*list, std::back_inserter(sum.*list),
                           [&](const auto& shed) { return has(sum.no_signal, shed.second); });
    }
    // A camera is as late as at the quicker of the twins that have it.
    std::erase_if(sum.latencies, [&](const auto& entry) {
      return !status.latencies.contains(entry.first) && !has(status.no_signal, entry.first);
    });
    for (const auto& [camera, latency] : status.latencies) {
      if (Duration* known = lookup(sum.latencies, camera)) *known = std::min(*known, latency);
      if (has(sum.no_signal, camera)) sum.latencies[camera] = latency;
    }
    std::erase_if(sum.no_signal, [&](Id id) { return !has(status.no_signal, id); });
  }
}

const SourceStatus& Subscriber::source_status(Id venue) const {
  static const SourceStatus kAllWell;
  const SourceStatus* status = lookup(statuses_, venue);
  return status != nullptr ? *status : kAllWell;
}

const LinkHealth& link_to_venue(Node& node, MonoTime now, Id venue) {
  const auto slowness = [&](Id gateway) {
    const LinkHealth& link = node.link(now, gateway);
    return std::pair(!link.up, link.delay);
  };
  return node.link(now, std::ranges::min(node.show().sites.at(venue).gateways, {}, slowness));
}

bool Subscriber::is_silent(MonoTime now, Id venue) const {
  return std::ranges::all_of(node_.show().sites.at(venue).gateways, [&](Id gateway) {
    const Heard* heard = lookup(heard_, gateway);
    return heard != nullptr ? heard->lapses <= now : !node_.link(now, gateway).up;
  });
}

}  // namespace framelock
