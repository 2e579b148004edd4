#include "desk/api/room_report.h"

#include <fmt/format.h>

#include <cmath>

#include "desk/api/json_text.h"

namespace framelock {
namespace {

std::string number_or_null(const double* value, double unit = 1) {
  return value != nullptr ? fmt::format("{:.2f}", *value / unit) : "null";
}

}  // namespace

void RoomReport::hear(const NodeConfig& node, const Status& status) {
  drains_.hear(node.id, status);
  for (const Metric& metric : status.metrics) {
    if (!metric.name.starts_with("machine_") || !std::isfinite(metric.value)) continue;
    const std::string* const path = lookup(metric.labels, "path");
    if (path == nullptr) {
      figures_[node.id][metric.name] = metric.value;
    } else if (const auto number = std::strtol(path->c_str(), nullptr, 10);
               number > kLan && number <= show_.paths) {
      Rates& rates = rates_[node.site][static_cast<Path>(number)];
      (metric.name == "machine_sent_bytes_per_second" ? rates.out_mbps : rates.in_mbps) +=
          8 * metric.value / 1e6;
    }
  }
}

std::string RoomReport::machine(const NodeConfig& node) const {
  const auto figure = [&](const std::string& name) -> const double* {
    const auto* const figures = lookup(figures_, node.id);
    return figures != nullptr ? lookup(*figures, name) : nullptr;
  };
  const double* cores = figure("machine_cores");
  const auto stated = static_cast<double>(node.cores);
  if (node.cores > 0 && (cores == nullptr || stated < *cores)) cores = &stated;
  std::string obstacles;
  if (node.is_drained) {
    for (const std::string& obstacle : drains_.obstacles(node)) add_item(obstacles, json_string(obstacle));
  }
  return fmt::format(
      R"({{"node":{},"zone":{},"state":"{}","waits_for":[{}],"cores":{},"busy_cores":{},"memory_gb":{},"used_memory_gb":{}}})",
      json_string(node.name), node.zone.empty() ? "null" : json_string(node.zone),
      !node.is_drained    ? "in_service"
      : obstacles.empty() ? "drained"
                          : "draining",
      obstacles, number_or_null(cores), number_or_null(figure("machine_busy_cores")),
      number_or_null(figure("machine_memory_bytes"), 1e9),
      number_or_null(figure("machine_used_memory_bytes"), 1e9));
}

std::string RoomReport::lines() const {
  std::string text;
  for (const auto* const order : {&show_.venue_order, &show_.hub_order}) {
    for (const Id site : *order) {
      const auto* const paths = lookup(rates_, site);
      if (paths == nullptr) continue;
      for (const auto& [path, rates] : *paths) {
        const auto capacity = [&, number = path](Id from, Id to) {
          const auto* const line = lookup(show_.capacities, std::pair(from, to));
          return number_or_null(line != nullptr ? lookup(*line, number) : nullptr);
        };
        add_item(
            text,
            fmt::format(
                R"({{"site":{},"path":{},"out_mbps":{:.2f},"out_capacity_mbps":{},"in_mbps":{:.2f},"in_capacity_mbps":{}}})",
                json_string(show_.name_of(site)), path, rates.out_mbps, capacity(site, Id{}), rates.in_mbps,
                capacity(Id{}, site)));
      }
    }
  }
  return text;
}

}  // namespace framelock
