#include "desk/api/status_report.h"

#include <fmt/format.h>

#include <cmath>

#include "desk/api/json_text.h"
#include "desk/api/reports.h"
#include "desk/api/room_report.h"
#include "incident/path_history.h"
#include "node/muting.h"
#include "show/keys/show_key.h"

namespace framelock {
namespace {

/// The metrics of a node's clock and paths get fields of their own, and the rest are passed on.
struct Figures {
  bool clock_locked = false;
  std::string clock_error_ms = "null";
  std::string version = "null";
  std::map<Labels, PathFigures> paths;
  std::string others;
};

std::string report_metric(const Metric& metric) {
  std::string labels;
  for (const auto& [key, label] : metric.labels)
    add_item(labels, json_string(key) + ':' + json_string(label));
  return fmt::format(R"({{"name":{},"labels":{{{}}},"value":{}}})", json_string(metric.name), labels,
                     metric.value);
}

Figures figures_of(const Status& status, const MetricNames& wanted) {
  Figures figures{.paths = path_figures(status)};
  for (const Metric& metric : status.metrics) {
    const auto& [name, labels, value] = metric;
    if (!std::isfinite(value * 1000)) continue;  // JSON has no such numbers.
    if (name == "show_version") figures.version = fmt::format("{:.0f}", value);
    if (name == "clock_locked") {
      figures.clock_locked = value != 0;
    } else if (name == "clock_error_seconds") {
      figures.clock_error_ms = fmt::to_string(value * 1000);
    } else if (!is_path_figure(name) && (wanted.empty() || wanted.contains(name))) {
      add_item(figures.others, report_metric(metric));
    }
  }
  return figures;
}

bool names_a_part(std::string_view label) {
  constexpr auto kLabels = std::to_array<std::string_view>(
      {"peer", "venue", "camera", "sound", "production", "output", "sidecar"});
  return std::ranges::count(kLabels, label) > 0;
}

/// A node may also serve productions that the token does not see.
void cut_down(Status& status, const TokenScope& scope) {
  // A node that runs another file may name parts of which the desk has never heard.
  const bool differs = std::ranges::count(status.alarms, "show_differs", &Alarm::kind) > 0;
  const auto hides = [&](std::string_view name) {
    return scope.hides_name(name) || (differs && !scope.sees_name(name));
  };
  std::erase_if(status.metrics, [&](const Metric& metric) {
    return std::ranges::any_of(metric.labels, [&](const auto& label) {
      return names_a_part(label.first) ? hides(label.second) : scope.hides_name(label.second);
    });
  });
  std::erase_if(status.alarms, [&](const Alarm& alarm) { return hides(alarm.subject); });
  for (Alarm& alarm : status.alarms) alarm.text = scope.cause_to_show(alarm.kind, alarm.text);
}

std::string report_version(const Show& show) {
  if (show.version == 0) return R"("version":null)";
  return fmt::format(R"("version":{{"number":{},"show":"{}","applied_by":{},"applied_at":"{}"}})",
                     show.version, to_string(show.id), json_string(show.applied_by),
                     utc_text(show.applied_at));
}

std::string report_path(std::string_view node, Labels labels, const PathFigures& path) {
  return fmt::format(R"({{"node":{},"peer":{},"path":{},"up":{},"delay_ms":{},"jitter_ms":{},"loss":{}}})",
                     node, json_string(labels["peer"]), std::strtol(labels["path"].c_str(), nullptr, 10),
                     path.up, path.delay_ms, path.jitter_ms, path.loss);
}

}  // namespace

std::string report_status(const Snapshot& snapshot, const Statuses& statuses, const StatusQuery& query) {
  const Show& show = *snapshot.show;
  const TokenScope scope(show, query.productions);
  std::string text =
      '{' + outputs_fields(snapshot, scope.productions()) + ',' + report_version(show) + R"(,"nodes":[)";
  // Room that is not written to costs nothing, and a text that outgrew its room would be held twice.
  std::size_t encoded_bytes = 0;
  for (const auto& [id, bytes] : statuses) encoded_bytes += bytes.size();
  text.reserve(text.size() + 3 * encoded_bytes);
  std::string paths;
  std::string alarms;
  RoomReport room(show);
  for (const Id id : show.node_order) {
    if (!scope.sees(id)) continue;
    const NodeConfig& node = show.nodes.at(id);
    const Buffer* bytes = lookup(statuses, id);
    std::optional<Status> status = bytes == nullptr || bytes->empty() ? std::nullopt : decode<Status>(*bytes);
    const bool up = status.has_value();
    if (up) room.hear(node, *status);
    if (!up) status.emplace();
    if (!up && !is_excused(show, node))
      status->alarm("node_silent", node.name, "it does not answer this desk");
    if (!up) mute_what_is_not_live(show, node, *status);
    cut_down(*status, scope);

    const std::string name = json_string(node.name);
    const Figures figures = figures_of(*status, query.metrics);
    add_item(
        text,
        fmt::format(
            R"({{"name":{},"role":"{}","up":{},"version":{},"clock":{{"locked":{},"error_ms":{}}},"metrics":[{}]}})",
            name, role_name(node.role), up, figures.version, figures.clock_locked, figures.clock_error_ms,
            figures.others));
    for (const auto& [labels, path] : figures.paths) add_item(paths, report_path(name, labels, path));
    for (const Alarm& alarm : status->alarms) {
      add_item(alarms,
               fmt::format(R"({{"node":{},"kind":{},"subject":{},"text":{}}})", name, json_string(alarm.kind),
                           json_string(alarm.subject), json_string(alarm.text)));
    }
  }
  // Other productions use the same machines and lines, so a token for only some is not told of those.
  std::string machines;
  if (scope.sees_all()) {
    for (const Id id : show.node_order) add_item(machines, room.machine(show.nodes.at(id)));
  }
  text.append(R"(],"machines":[)").append(machines).append(R"(],"lines":[)");
  if (scope.sees_all()) text.append(room.lines());
  text.append(R"(],"paths":[)").append(paths).append(R"(],"alarms":[)").append(alarms).append("]}");
  return text;
}

}  // namespace framelock
