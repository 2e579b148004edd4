// `[random_faults]`: one fault at a time, each of a kind and size that must cost nothing.
#include <fmt/core.h>

#include "drill/file/dice.h"
#include "drill/file/event_names.h"
#include "drill/file/readers.h"

namespace framelock::drill {
namespace {

constexpr int kMaxFaults = 9000;
/// What a router needs to be a full member again, before the next fault.
constexpr Duration kRecovery = 3s;

const std::vector<EventKind> kSingleFaults{EventKind::kJitter,   EventKind::kDelay,     EventKind::kLoss,
                                           EventKind::kCut,      EventKind::kDuplicate, EventKind::kCorrupt,
                                           EventKind::kKill,     EventKind::kPause,     EventKind::kIsolate,
                                           EventKind::kSlowDisk, EventKind::kClockStep, EventKind::kFullDisk};

std::vector<EventKind> read_kinds(const Setting& setting) {
  std::vector<EventKind> kinds;
  for (const Setting& item : setting.list()) {
    kinds.push_back(item.choice<EventKind>(kEventNames));
    if (std::ranges::count(kSingleFaults, kinds.back()) == 0 || item.text() != name_of(kinds.back())) {
      item.fail(fmt::format("\"{}\" cannot be drawn at random", item.text()));
    }
  }
  return kinds.empty() ? kSingleFaults : kinds;
}

/// One path of one site, or one router or twin.
void aim(Event& event, const Drill& drill, const std::vector<std::string>& routers, Dice& dice) {
  if (event.kind <= EventKind::kLimit) {
    event.links = {.first = dice.pick(dice.happens(0.5) ? drill.venues : drill.hubs).name,
                   .paths = {1 + static_cast<int>(dice.below(drill.network.paths))}};
    event.one_way = dice.happens(0.25);
    event.amount = dice.within({20ms, 200ms});
    event.share = 0.3 * dice.share();
    event.loss_burst = drill.network.loss_burst;
    return;
  }
  std::vector<std::string> nodes = routers;
  const auto add_twins = [&](const std::vector<std::string>& twins) {
    if (twins.size() > 1 && event.kind != EventKind::kSlowDisk && event.kind != EventKind::kFullDisk)
      std::ranges::copy(twins, std::back_inserter(nodes));
  };
  for (const SiteSpec& venue : drill.venues) {
    for (int group = 1; group <= venue.groups; ++group) add_twins(venue.gateways_of(group));
  }
  for (const auto* sites : {&drill.venues, &drill.hubs}) {
    for (const SiteSpec& site : *sites) {
      if (site.receivers == 2) add_twins(drill.receivers_at(site));
    }
  }
  event.nodes = {dice.pick(nodes)};
  if (event.kind == EventKind::kKill) event.disk = dice.pick<Disk>({Disk::kKept, Disk::kEmpty, Disk::kOld});
  if (event.kind == EventKind::kSlowDisk) event.amount = dice.within({50ms, 1s});
  if (event.kind == EventKind::kClockStep) event.amount = dice.within({-60s, 60s});
}

}  // namespace

std::vector<Event> draw_faults(const Setting& table, const Drill& drill) {
  if (!table) return {};
  const Duration every = table["every_s"].seconds(kRecovery + 1s, 24h, 30s);
  if (drill.duration / every > kMaxFaults)
    table["every_s"].fail(fmt::format("makes more than {} faults", kMaxFaults));
  const Duration longest =
      table["for_s"].seconds(0s, every - kRecovery, std::min<Duration>(5s, every - kRecovery));
  const auto kinds = read_kinds(table["do"]);
  std::vector<std::string> routers;
  for (const SiteSpec& hub : drill.hubs)
    std::ranges::copy(drill.nodes_named(hub.name), std::back_inserter(routers));

  Dice dice(drill.seed, "faults");
  std::vector<Event> events;
  for (Duration slot = every / 2; slot < drill.duration; slot += every) {
    // Within the frame too, so that the faults meet every step of a router's work.
    Event event{.kind = dice.pick(kinds),
                .at = slot + dice.within({0s, drill.rate.period()}),
                .lasts = dice.within({longest / 10, longest})};
    aim(event, drill, routers, dice);
    events.push_back(std::move(event));
  }
  return events;
}

}  // namespace framelock::drill
