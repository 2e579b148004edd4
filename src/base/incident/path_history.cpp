#include "incident/path_history.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <span>
#include <utility>

#include "show/show.h"

namespace framelock {
namespace {

void raise(std::uint16_t& worst, double value) {
  constexpr double kMost = std::numeric_limits<std::uint16_t>::max();
  worst = std::max(worst, static_cast<std::uint16_t>(std::lround(std::clamp(value, 0.0, kMost))));
}

}  // namespace

bool is_path_figure(std::string_view metric) {
  return metric == "path_up" || metric == "path_delay_seconds" || metric == "path_jitter_seconds" ||
         metric == "path_loss_ratio";
}

std::map<Labels, PathFigures> path_figures(const Status& status) {
  std::map<Labels, PathFigures> paths;
  for (const auto& [name, labels, value] : status.metrics) {
    if (!std::isfinite(value * 1000)) continue;
    if (name == "path_up") {
      paths[labels].up = value != 0;
    } else if (name == "path_delay_seconds") {
      paths[labels].delay_ms = value * 1000;
    } else if (name == "path_jitter_seconds") {
      paths[labels].jitter_ms = value * 1000;
    } else if (name == "path_loss_ratio") {
      paths[labels].loss = value;
    }
  }
  // Media's counts outlast the link, and must not make a path that is no longer probed seem down.
  for (const auto& [name, labels, value] : status.metrics) {
    PathFigures* path = lookup(paths, labels);
    if (path == nullptr) continue;
    if (name == "path_probes_received_total" || name == "path_probes_lost_total")
      path->probes_in.all += value;
    if (name == "path_probes_lost_total") path->probes_in.lost = value;
    if (name == "media_path_packets_total") path->media_out.all = value;
    if (name == "media_path_lost_total") path->media_out.lost = value;
  }
  return paths;
}

void PathHistory::add(MonoTime now, const Status& status) {
  advance(now);
  for (const auto& [labels, path] : path_figures(status)) {
    std::optional<PathSample>& sample = links_[labels.at("peer")][std::stoi(labels.at("path"))].back();
    if (!sample) sample = PathSample{.up = true};
    sample->up = sample->up && path.up;
    raise(sample->delay_100us, path.delay_ms * 10);
    raise(sample->jitter_100us, path.jitter_ms * 10);
    raise(sample->loss_per_mille, path.loss * 1000);
  }
}

LinkHistory PathHistory::of(MonoTime now, const std::string& peer) {
  // The step that has just begun would look like a gap.
  advance(now - kHistoryStep);
  const auto link = links_.find(peer);
  return link == links_.end() ? LinkHistory{peer} : LinkHistory{peer, link->second};
}

std::vector<Metric> PathHistory::worst_losses() const {
  constexpr auto kSteps = static_cast<std::size_t>(2min / kHistoryStep);
  std::vector<Metric> metrics;
  for (const auto& [peer, paths] : links_) {
    for (const auto& [path, trace] : paths) {
      std::uint16_t worst = 0;
      for (const auto& sample : std::span(trace).last(kSteps)) {
        if (sample) worst = std::max(worst, sample->loss_per_mille);
      }
      if (worst > 0)
        metrics.push_back(
            {"path_worst_loss_ratio", {{"peer", peer}, {"path", std::to_string(path)}}, worst / 1000.0});
    }
  }
  return metrics;
}

void PathHistory::advance(MonoTime now) {
  const std::int64_t step = now.time_since_epoch() / kHistoryStep;
  if (step <= step_) return;
  const std::int64_t steps = std::min<std::int64_t>(step - std::exchange(step_, step), kHistorySteps);
  for (auto& [peer, paths] : links_) {
    for (auto& [path, trace] : paths)
      std::fill(std::shift_left(trace.begin(), trace.end(), steps), trace.end(), std::nullopt);
    std::erase_if(paths, [](const auto& path) {
      return std::ranges::none_of(path.second, [](const auto& sample) { return sample.has_value(); });
    });
  }
  std::erase_if(links_, [](const auto& link) { return link.second.empty(); });
}

}  // namespace framelock
