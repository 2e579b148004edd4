#include "incident/incident_log.h"

#include <fmt/format.h>

#include "incident/wording.h"

namespace framelock {

std::vector<AlarmLog::Line> IncidentLog::follow(ShowTime now, const Facts& facts) {
  constexpr Duration kLookBack = 1min;
  const ShowTime settled = now - kAtOnce;
  logged_until_ = std::min(logged_until_, now);  // Its first time may have been a guess that was ahead.
  const std::set<FactId> begun = std::exchange(begun_, {});
  const auto has_begun = [&](const FactPtr& fact) { return begun.contains(fact->id); };
  // To work out a whole month each second would cost a router too much.
  Facts recent;
  std::ranges::copy_if(facts, std::back_inserter(recent), [&](const FactPtr& fact) {
    return fact->end >= logged_until_ - kLookBack || has_begun(fact);
  });

  std::vector<AlarmLog::Line> lines;
  for (const Incident& incident : Incidents(recent, now).find({.most = recent.size()}).incidents) {
    const bool is_known = std::ranges::any_of(incident.facts, has_begun);
    const ShowTime end = incident.end.value_or(ShowTime::max());
    if (!is_known && (incident.start > settled || end <= logged_until_)) continue;
    if (!is_known)
      lines.push_back(
          AlarmLog::line(true, fmt::format("incident starts: {}. {}", incident.title, incident.cause)));
    if (end > settled) {
      for (const FactPtr& fact : incident.facts) begun_.insert(fact->id);
    } else {
      lines.push_back(AlarmLog::line(
          false, fmt::format("incident ends: {}. It lasted {:.0f} s, and cost {}.", incident.title,
                             to_seconds(end - incident.start), cost_in_words(incident))));
    }
  }
  logged_until_ = std::max(logged_until_, settled);
  return lines;
}

}  // namespace framelock
