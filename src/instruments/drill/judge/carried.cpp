// Check 7, and the count of merged frames.
#include <algorithm>
#include <set>

#include "drill/judge/hearing.h"
#include "drill/judge/stints.h"

namespace framelock::drill {
namespace {

constexpr double kLeastShareOfHub = 0.999;
/// So that a big show cannot hide a bad stretch of one camera in its average.
constexpr double kLeastShareOfCamera = 0.99;
constexpr Duration kHubRecovery = 3s;

/// The frames that were captured in the judged time, early enough to be due in it.
Range<FrameNumber> carried_frames(const Hearing& hearing, const Production& production, Id camera,
                                  Span at_hub) {
  Span on_air{kEndOfTime, {}};
  for (const Id output : production.outputs) {
    const Span life = hearing.terms.judged_for(output);
    on_air = {std::min(on_air.begin, life.begin), std::max(on_air.end, life.end)};
  }
  const Span judged = hearing.terms.judged_for(camera);
  const Span span{std::max({judged.begin, at_hub.begin, on_air.begin}),
                  std::min({judged.end, at_hub.end, on_air.end})};
  return {hearing.show.rate.frame_from(span.begin),
          production.first_due_from(hearing.show.rate, span.end) - 1};
}

std::vector<bool> arrivals(const Hearing& hearing, Id camera, Id hub, Range<FrameNumber> frames) {
  const auto count = static_cast<std::size_t>(std::max<FrameNumber>(0, frames.high - frames.low + 1));
  std::vector<bool> arrived(count);
  const auto* held = lookup(hearing.record.held, std::pair(camera, hub));
  if (held == nullptr) return arrived;
  for (const auto& [frame, had] : *held) {
    if (const auto index = static_cast<std::size_t>(frame - frames.low); index < count)
      arrived[index] = hearing.show.protection == Protection::kCoded ? had.has_enough : had.whole;
  }
  return arrived;
}

/// A cascade has no frame to send where its output had none.
bool was_repeated_upstream(const Hearing& hearing, Id camera, FrameNumber frame) {
  if (!hearing.show.outputs.contains(camera)) return false;
  const Site& venue = hearing.show.sites.at(hearing.show.cameras.at(camera).venue);
  return std::ranges::none_of(venue.gateways, [&](Id receiver) {
    const std::vector<Row>& rows = hearing.stream({camera, receiver}).rows;
    const auto row = std::ranges::find(rows, frame, &Row::frame);
    return row != rows.end() && row->picture;
  });
}

/// Whether the frame could not have come: its camera was off or excused, or the production had no healthy
/// router left in the hub to take it, or to say so afterwards.
bool is_excused(const Hearing& hearing, const Production& production, const std::vector<Stint>& stints,
                Id camera, Id hub, Span on_its_way) {
  std::set<Id> standing;
  std::size_t replicas = kMaxNodes;  // Only so many of those are sure to ask for the hub.
  for (auto stint = stints.begin(); stint != stints.end(); ++stint) {
    // During a move, the routers on both sides of it count.
    if ((stint != stints.begin() && on_its_way.end < stint[-1].span.end) ||
        (stint + 1 != stints.end() && on_its_way.begin > stint[1].span.begin))
      continue;
    for (const Id router : stint->carriers.empty() ? std::span<const Id>(stint->routers) : stint->makers) {
      if (hearing.show.nodes.at(router).site == hub) standing.insert(router);
    }
    // Any of the carriers may have been dealt all the outputs.
    if (!stint->carriers.empty()) replicas = std::min<std::size_t>(replicas, stint->hubs.size() == 1 ? 2 : 1);
  }
  const std::size_t idle = standing.size() - std::min(replicas, standing.size());
  for (const Incident& incident : hearing.terms.incidents) {
    if (incident.with_recovery().overlaps(on_its_way) &&
        hearing.names(incident, production.outputs.front(), std::span(&camera, 1),
                      hearing.show.rate.frame_at(on_its_way.begin))) {
      return true;
    }
    if (incident.befalls(EventKind::kCameraOff, camera) && incident.span.overlaps(on_its_way)) {
      return true;
    }
    // A router that stops may not have recorded its last frames. A sick link costs no record.
    const bool stops = incident.kind == EventKind::kKill || incident.kind == EventKind::kPause ||
                       incident.kind == EventKind::kIsolate;
    if (incident.withholds_packets() &&
        on_its_way.overlaps({incident.span.begin - (stops ? 1s : 0s), incident.span.end + kHubRecovery})) {
      for (const Id node : incident.subjects) standing.erase(node);
    }
  }
  return standing.size() <= idle;
}

void check_hub(Hearing& hearing, const Production& production, const std::vector<Stint>& stints, Id hub,
               Span at_hub) {
  Finding& finding = hearing.verdict.checks[kCarried];
  const Show& show = hearing.show;
  std::int64_t owed = 0;
  std::int64_t lost = 0;
  std::string first_loss;
  for (const Id camera : production.carried) {
    const auto frames = carried_frames(hearing, production, camera, at_hub);
    const auto arrived = arrivals(hearing, camera, hub, frames);
    Allowance allowance(hearing, Id{});
    std::vector<FrameNumber> missing;
    for (FrameNumber frame = frames.low; frame <= frames.high; ++frame) {
      if (arrived[frame - frames.low] || was_repeated_upstream(hearing, camera, frame)) continue;
      const Span on_its_way{show.rate.capture(frame), production.due(show.rate, frame)};
      if (!is_excused(hearing, production, stints, camera, hub, on_its_way) &&
          !allowance.stalled(on_its_way)) {
        missing.push_back(frame);
      }
    }
    owed += std::ssize(arrived);
    lost += std::ssize(missing);
    if (missing.empty()) continue;
    const auto loss =
        fmt::format("{} lost {} of {} frames, from frame {} ({:.2f} s)", show.name_of(camera), missing.size(),
                    arrived.size(), missing.front(), hearing.seconds_in(show.rate.capture(missing.front())));
    if (first_loss.empty()) first_loss = loss;
    if (static_cast<double>(missing.size()) >
        (1 - kLeastShareOfCamera) * static_cast<double>(arrived.size())) {
      finding.fail("on the way to {}, {}", show.name_of(hub), loss);
    }
  }
  finding.checked += owed;
  if (static_cast<double>(lost) > (1 - kLeastShareOfHub) * static_cast<double>(owed)) {
    finding.fail("{} of {} frames that {} carries never reached {}; {}", lost, owed, production.name,
                 show.name_of(hub), first_loss);
  }
}

std::int64_t count_merged(const Hearing& hearing) {
  std::int64_t merged = 0;
  const auto& held = hearing.record.held;
  for (auto it = held.begin(); it != held.end();) {
    const Id camera = it->first.first;
    std::vector<FrameNumber> whole;
    for (; it != held.end() && it->first.first == camera; ++it) {
      for (const auto& [frame, had] : it->second) {
        if (had.whole && hearing.terms.judged.holds(hearing.show.rate.capture(frame))) whole.push_back(frame);
      }
    }
    std::ranges::sort(whole);
    merged += std::unique(whole.begin(), whole.end()) - whole.begin();
  }
  return merged;
}

}  // namespace

void check_carried(Hearing& hearing) {
  const Show& show = hearing.show;
  for (const auto& [id, production] : show.productions) {
    if (production.carried.empty()) continue;
    std::vector<Stint> stints = stints_of(show, hearing.terms, show.outputs.at(production.outputs.front()));
    for (const Id output : production.outputs) {
      for (Stint& stint : stints) {
        if (stint.routers != production.routers) break;
        for (const Id replica : show.outputs.at(output).replicas)
          stint.hubs.insert(show.nodes.at(replica).site);
      }
    }
    for (const auto& [hub, times] : times_by_hub(stints)) {
      for (const Span at_hub : times) check_hub(hearing, production, stints, hub, at_hub);
    }
  }
  hearing.verdict.merged_frames = count_merged(hearing);
}

}  // namespace framelock::drill
