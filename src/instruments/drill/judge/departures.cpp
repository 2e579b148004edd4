// Check 4, and the join that tells when each copy left its router.
#include <algorithm>

#include "drill/judge/hearing.h"

namespace framelock::drill {
namespace {

constexpr Duration kClockAllowance = 2ms;
/// No copy arrives this long after its router's death, and no router's line waits this long to be written.
constexpr Duration kNearKill = 1s;

auto identity(const Row& row) { return std::pair(row.frame, row.picture); }

bool is_killed_after(const Terms& terms, Id router, ShowTime time) {
  return std::ranges::any_of(terms.incidents, [&](const Incident& incident) {
    return incident.befalls(EventKind::kKill, router) && time < incident.killed() + kNearKill;
  });
}

/// Either of two twins may end at any moment.
bool has_twin_near(const Terms& terms, Id router, Span span) {
  return std::ranges::any_of(terms.incidents, [&](const Incident& incident) {
    return incident.befalls(EventKind::kTwin, router) &&
           incident.span.overlaps({span.begin - kNearKill, span.end + kNearKill});
  });
}

/// The latest that a copy can have left a router which was killed before it could say. It may have been
/// paused first, and then killed or replaced by a twin.
std::optional<ShowTime> latest_departure(const Show& show, const Terms& terms, const StreamKey& key,
                                         const Row& copy) {
  // A kill before this was of an earlier life.
  const ShowTime earliest = show.rate.capture(copy.frame) - terms.clock_tolerance;
  ShowTime stopped = kEndOfTime;
  for (const Incident& incident : terms.incidents) {
    const bool killed = incident.befalls(EventKind::kKill, key.from);
    const bool paused_for_good =
        incident.befalls(EventKind::kPause, key.from) &&
        (is_killed_after(terms, key.from, copy.at) || has_twin_near(terms, key.from, incident.span));
    if (!killed && !paused_for_good) continue;
    const ShowTime at = killed ? incident.killed() : incident.span.begin;
    if (at >= earliest) stopped = std::min(stopped, at);
  }
  if (std::chrono::abs(stopped - copy.at) > kNearKill) return std::nullopt;
  const auto* delays =
      lookup(show.usual_delays, std::pair(show.nodes.at(key.from).site, show.nodes.at(key.receiver).site));
  const Duration quickest = delays != nullptr ? *std::min_element(delays->begin() + 1, delays->end()) : 0ms;
  return std::min(stopped, copy.at - quickest);
}

void check_times(Hearing& hearing, const StreamKey& key, const Stream& sent) {
  Finding& finding = hearing.verdict.checks[kOnTime];
  Allowance allowance(hearing, key.from);
  const Duration tolerance = hearing.terms.clock_tolerance;
  for (const Row& row : sent.rows) {
    if (!row.picture) continue;
    ++finding.checked;
    const Duration late = row.at - hearing.due(key.output, row.frame);
    if (late <= kClockAllowance + tolerance) continue;
    if (allowance.caught({hearing.show.rate.capture(row.frame), row.at})) {
      ++hearing.verdict.stalled_frames;
    } else {
      finding.fail("{} left {:.2f} ms late", hearing.place(key, row.frame), to_ms(late));
    }
  }
}

}  // namespace

void join_departures(const Show& show, const Terms& terms, Record& record, Verdict& verdict) {
  // An output's `sent` streams sort before its copies, and a map keeps its place as they are added.
  for (auto& [key, stream] : record.streams) {
    if (key.sent())
      std::ranges::sort(stream.rows, {}, [](const Row& row) { return std::pair(identity(row), row.at); });
    if (key.sent() || key.handed_on()) continue;
    auto& sent = record.streams[{.output = key.output, .from = key.from}].rows;
    for (Row& copy : stream.rows) {
      const auto after = std::ranges::upper_bound(sent, identity(copy), {}, identity);
      if (after != sent.begin() && identity(*std::prev(after)) == identity(copy)) {
        copy.at = std::prev(after)->at;
      } else if ((terms.kills_lose_records && is_killed_after(terms, key.from, copy.at)) ||
                 has_twin_near(terms, key.from, {copy.at, copy.at})) {
        ++verdict.untimed_copies;
      } else if (const auto latest = latest_departure(show, terms, key, copy)) {
        copy.at = *latest;
        sent.insert(after, {.frame = copy.frame, .at = copy.at, .picture = copy.picture});
      } else if (terms.judged_for(key.output).holds(copy.at)) {
        verdict.checks[kOnTime].fail("{} got frame {} of {} from {}, which has no record of sending it",
                                     show.name_of(key.receiver), copy.frame, show.name_of(key.output),
                                     show.name_of(key.from));
      }
    }
  }
}

void check_departures(Hearing& hearing) {
  for (const auto& [key, stream] : hearing.record.streams) {
    if (key.sent()) check_times(hearing, key, stream);
  }
  for (const auto& [id, output] : hearing.show.outputs) {
    for (const Delivery& delivery : output.deliveries) check_shares(hearing, output, delivery);
  }
}

}  // namespace framelock::drill
