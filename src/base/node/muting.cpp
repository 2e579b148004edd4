#include "node/muting.h"

#include "show/roster.h"

namespace framelock {

void mute_what_is_not_live(const Show& show, const NodeConfig& self, Status& status) {
  std::set<Labels> muted;
  std::erase_if(status.alarms, [&](const Alarm& alarm) {
    if (!concerns_nothing_live(show, self, alarm.subject)) return false;
    muted.insert({{"kind", alarm.kind}, {"subject", alarm.subject}});
    return true;
  });
  // For alert rules that go by metrics.
  std::map<Labels, bool> parts;
  for (const Metric& metric : status.metrics) {
    const bool is_output = metric.name == "output_frames_total";
    if (!is_output && metric.name != "path_up") continue;
    const auto part = metric.labels.find(is_output ? "output" : "peer");
    if (part == metric.labels.end()) continue;
    const bool is_muted = concerns_nothing_live(show, self, part->second);
    if (is_muted || is_output) parts[{*part}] = is_muted;
  }
  for (const auto& [labels, is_muted] : parts) status.add("muted", labels, is_muted ? 1 : 0);
  for (const Labels& labels : muted) status.add("muted_alarm", labels, 1);
}

}  // namespace framelock
