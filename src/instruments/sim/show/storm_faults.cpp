#include "sim/show/storm_faults.h"

#include <fmt/core.h>

namespace framelock::sim {
namespace {

constexpr Duration kLongestFault = 14s;
/// By then each router has saved its ticket.
constexpr int kLooksUntilWell = 2;

bool votes_everywhere(const Status& status) {
  return !status.metrics.empty() && std::ranges::none_of(status.metrics, [](const Metric& metric) {
    return (metric.name.ends_with("_votes") || metric.name == "show_version") && metric.value == 0;
  });
}

}  // namespace

void StormFaults::watch() {
  const auto is_well = [&](Id router) {
    return votes_everywhere(stage_.status_of(router)) &&
           stage_.node_at(router)->show().version + 1 >= stage_.checker.newest().version;
  };
  looks_well_ =
      stage_.world.now() > over_at_ && std::ranges::all_of(stage_.routers, is_well) ? looks_well_ + 1 : 0;
  if (looks_well_ >= kLooksUntilWell) {
    bad_disks_ = 0;
    has_disk_lost_saves_ = is_disk_rolled_back_ = false;
  }
  const Id router = stage_.pick(stage_.routers);
  if (stage_.node_at(router) != nullptr && (!old_disks_.contains(router) || stage_.chance.happens(0.3)))
    old_disks_[router] = stage_.cluster.disk(router).contents;
}

void StormFaults::say(const std::string& fault, Id subject, Duration lasts) {
  ++stage_.outcome.counts[fault];
  stage_.note(fmt::format("{}: {} for {:.2f} s", fault, stage_.layout->name_of(subject), to_seconds(lasts)));
  over_at_ = std::max(over_at_, stage_.world.now() + lasts);
  looks_well_ = 0;
}

void StormFaults::stop_for(Id node, Duration lasts) {
  ++stops_[node];
  stage_.cluster.stop(node);
  stage_.world.after(lasts, [this, node] {
    if (--stops_[node] == 0) stage_.cluster.start(node);
  });
}

/// It may be cut off just as it uses what the others are about to remove.
void StormFaults::cut_off(Id hub, Duration lasts) {
  constexpr Duration kNotice = 500ms;
  say("hubs cut off", hub, kNotice + lasts);
  stage_.world.impair({.kind = NetworkEvent::Kind::kCut, .at = kNotice, .lasts = lasts, .site = hub});
  engineer_.remove_in_use(kNotice, false);
}

void StormFaults::cut_power(Id late_router, Duration lasts) {
  say("power cuts with a late router", late_router, lasts);
  for (const Id node : stage_.nodes)
    stop_for(node, node == late_router ? lasts : stage_.between(0s, std::min<Duration>(lasts, 1s)));
}

void StormFaults::fill_disk(Id router, Duration lasts) {
  say("full disks", router, lasts);
  ++stage_.cluster.disk(router).full;
  stage_.world.after(lasts, [this, router] { --stage_.cluster.disk(router).full; });
}

void StormFaults::open_with(Plot plot) {
  if (plot == Plot::kSilentHub) cut_off(id_of("a"), stage_.between(6s, kLongestFault));
  if (plot != Plot::kUnsavedVersion) return;
  const Duration lasts = stage_.between(1s, 3s);
  // The file may be on their disks by then, and its version not.
  stage_.world.after(stage_.between(100ms, 300ms), [this, lasts] {
    stage_.world.after(lasts, [this] { cut_power(stage_.pick(stage_.routers), 1s); });
    for (const Id router : stage_.routers) fill_disk(router, lasts);
  });
  engineer_.change(true);
}

void StormFaults::spoil_disk(Id router, BadDisk how, Duration lasts) {
  constexpr std::array kNames{"empty disks", "disks rolled back", "old copies of disks", "other shows' disks",
                              "copied disks"};
  say(kNames.at(static_cast<int>(how)), router, lasts);
  ++bad_disks_;
  has_disk_lost_saves_ |= how != BadDisk::kCopy;
  is_disk_rolled_back_ |= how == BadDisk::kRolledBack;
  Disk& disk = stage_.cluster.disk(router);
  if (how == BadDisk::kEmpty) disk.contents = {};
  if (how == BadDisk::kRolledBack || how == BadDisk::kOldCopy) disk.contents = old_disks_[router];
  if (how == BadDisk::kCopy || how == BadDisk::kOldCopy) disk.mark_as_copy();
  if (how != BadDisk::kForeign) return;
  Version foreign = Engineer(stage_.chance.below(~0ULL), Edition().text(stage_)).first_version();
  foreign.number = 1000;
  disk.contents = old_disks_[stage_.pick(stage_.routers)];
  disk.contents.records.put(std::string(kVersionRecord), encode(foreign));
  // As `framelock reset` would.
  stage_.world.after(lasts, [this, router, &disk] {
    stop_for(router, 0s);
    disk.contents = {};
  });
}

void StormFaults::spoil_disks(Id router, Duration lasts) {
  if (stage_.chance.happens(0.3)) {
    cut_power(router, std::min<Duration>(lasts, 3s));
    const BadDisk how = stage_.chance.happens(0.5) ? BadDisk::kCopy : BadDisk::kEmpty;
    const Id spared = stage_.pick(stage_.routers);
    for (const Id each : stage_.routers) {
      if (each != spared) spoil_disk(each, how, 0s);
    }
    return;
  }
  const Id spoilt = stage_.pick(stage_.routers);
  stage_.chance.happens(0.5) ? cut_power(router, lasts) : stop_for(spoilt, stage_.between(0s, lasts));
  spoil_disk(spoilt, static_cast<BadDisk>(stage_.chance.below(5)), lasts);
}

void StormFaults::begin_long_death() {
  const std::optional<Id> router = engineer_.moves().draw_long_death();
  if (!router) return;
  say("routers killed for long", *router, StormMoves::kLongDeath);
  stop_for(*router, StormMoves::kLongDeath);
}

void StormFaults::break_something() {
  // With two more faults, no rule can tell that from a power cut (docs/internals/schedule.md).
  if (is_disk_rolled_back_) return;
  const Duration lasts =
      stage_.chance.happens(0.4) ? stage_.between(4s, kLongestFault) : stage_.between(100ms, 2s);
  const Id router = stage_.pick(stage_.routers);
  if (looks_well_ >= kLooksUntilWell && stage_.chance.happens(0.4)) return spoil_disks(router, lasts);
  const double kind = stage_.chance.share();
  if (kind < 0.35 && stage_.layout->hub_order.size() > 1) {
    cut_off(stage_.chance.happens(0.5) ? id_of("a") : stage_.pick(stage_.layout->hub_order), lasts);
  } else if (kind < 0.1 || kind > 0.9) {
    say("routers cut off", router, lasts);
    stage_.world.impair({.kind = NetworkEvent::Kind::kIsolate, .lasts = lasts, .nodes = {router}});
  } else if (kind < 0.5) {
    const double share = stage_.chance.happens(0.5) ? 0.8 : 0;
    for (const Id each : stage_.routers) {
      if (each == router || stage_.chance.happens(share)) fill_disk(each, lasts);
    }
  } else if (kind < 0.7) {
    cut_power(router, lasts);
  } else {
    const Id node = stage_.pick(stage_.nodes);
    say("nodes killed", node, lasts);
    stop_for(node, lasts);
  }
}

}  // namespace framelock::sim
