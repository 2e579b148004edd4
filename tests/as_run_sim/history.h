// What operators, viewers and searchers saw in one play. The checker has nothing else, and no code of the
// log's.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace as_run_sim {

using Frame = std::int64_t;

struct Take {
  std::string camera;
  bool is_booking = false;
  bool is_acknowledged = false;
  bool is_refused = false;
  Frame frame = 0;  ///< If it was acknowledged.
};

struct Row {
  Frame frame = 0;
  std::string camera;
  std::string sender;  ///< Empty in a notice.
  Frame unsure_from = 0;
  bool is_off_air = false;

  bool operator==(const Row&) const = default;
};

/// One that the desk gave as whole.
struct Search {
  Frame first = 0;
  Frame last = 0;
  Frame owed_until = 0;  ///< The manual promises the cuts before this one.
  std::vector<Row> rows;
};

struct History {
  std::map<std::string, Take> takes;  ///< By sender, of which each has its own.
  std::vector<Search> searches;
  int doubts = 0;
  std::map<Frame, std::string> aired;            ///< The camera of each picture that reached the receiver.
  std::vector<std::pair<Frame, Frame>> outages;  ///< All three routers were off from the first to the second.

  /// Some disk has always had every row, so in the end all must.
  bool has_kept_every_row = true;
  // After the faults have ended.
  bool is_whole_at_the_end = false;
  bool has_stopped_copying = false;
  std::vector<std::vector<Row>> routers_logs;
};

History play(std::uint64_t seed);
/// The first broken promise, as "kind: details". Empty if there is none.
std::string check(const History& history);

}  // namespace as_run_sim
