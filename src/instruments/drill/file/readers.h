// What the readers of a drill file's tables share.
#pragma once

#include "drill/file/drill_file.h"
#include "show/setting.h"

namespace framelock::drill {

inline constexpr Duration kMaxLinkDelay = 60s;
inline constexpr double kMaxLossBurst = 1e6;
inline constexpr int kMaxSwitches = 1'000'000;

/// `name`, `seed` and `duration_s`.
void read_heading(const Setting& file, const Overrides& overrides, Drill& drill);
OperatorsSpec read_operators(const Setting& table, Duration duration);
Expect read_expect(const Setting& table);

/// A number of milliseconds, or the two ends of a range.
Range<Duration> read_range(const Setting& setting, Duration least, Duration most,
                           Range<Duration> fallback = {});
/// A site's name, or "*".
std::string read_site(const Setting& setting, const Drill& drill);
/// As Drill::nodes_named, for each name in a list. "*" is every node.
std::vector<std::string> read_nodes(const Setting& setting, const Drill& drill);
/// The `between` and `paths` of a link or an event.
Links read_between(const Setting& table, const Drill& drill);
std::vector<int> read_paths(const Setting& table, const Drill& drill);

/// The `[[event]]` tables, and those that `[random_faults]` draws, in order of time.
std::vector<Event> read_events(const Setting& file, const Drill& drill);
std::vector<Event> draw_faults(const Setting& table, const Drill& drill);
/// `[random_stops]`, which keep clear of the `others`.
std::vector<Event> draw_stops(const Setting& table, const Drill& drill, const std::vector<Event>& others);

}  // namespace framelock::drill
