#include "node/alarm_log.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace framelock {

AlarmLog::Line AlarmLog::line(bool starts, std::string text) {
  std::ranges::replace_if(
      text, [](unsigned char letter) { return letter < ' '; }, ' ');
  return {starts, std::move(text)};
}

std::vector<AlarmLog::Line> AlarmLog::follow(MonoTime now, const std::vector<Alarm>& alarms) {
  auto ended = std::exchange(started_, {});
  std::vector<Line> lines;
  for (const Alarm& alarm : alarms) {
    const std::pair key{alarm.kind, alarm.subject};
    if (auto standing = ended.extract(key)) {
      started_.insert(std::move(standing));
    } else if (started_.try_emplace(key, now).second) {
      lines.push_back(
          line(true, fmt::format("alarm {} starts for {}: {}", alarm.kind, alarm.subject, alarm.text)));
    }
  }
  for (const auto& [key, since] : ended) {
    lines.push_back(line(false, fmt::format("alarm {} ends for {}, after {:.0f} s", key.first, key.second,
                                            to_seconds(now - since))));
  }
  return lines;
}

}  // namespace framelock
