#pragma once

#include <array>
#include <optional>

#include "incident/loss_watch.h"
#include "node/status.h"
#include "time/time.h"

namespace framelock {

struct PathFigures {
  bool up = false;
  double delay_ms = 0;
  double jitter_ms = 0;
  double loss = 0;
  PacketCount probes_in;
  PacketCount media_out;
};

bool is_path_figure(std::string_view metric);
/// By the labels "peer" and "path".
std::map<Labels, PathFigures> path_figures(const Status& status);

inline constexpr Duration kHistoryStep = 2s;
inline constexpr std::size_t kHistorySteps = 300;

/// The worst of one step.
struct PathSample {
  bool up = false;
  std::uint16_t delay_100us = 0;
  std::uint16_t jitter_100us = 0;
  std::uint16_t loss_per_mille = 0;
};

/// The oldest step first, and the present one last. A step in which nothing was measured is empty.
using PathTrace = std::array<std::optional<PathSample>, kHistorySteps>;

/// Topic::kHistory. It answers Topic::kHistoryRequest, whose body is `peer`.
struct LinkHistory {
  std::string peer;
  std::map<int, PathTrace> paths;
};

/// The last ten minutes of each path that one node measures.
class PathHistory {
 public:
  void add(MonoTime now, const Status& status);
  LinkHistory of(MonoTime now, const std::string& peer);
  /// `path_worst_loss_ratio`, for each path that has lost any probes in the last two minutes.
  std::vector<Metric> worst_losses() const;

 private:
  void advance(MonoTime now);

  std::map<std::string, std::map<int, PathTrace>> links_;
  std::int64_t step_ = 0;
};

}  // namespace framelock
