#include "node/drain.h"

#include <fmt/format.h>

#include <set>

#include "show/changes/redeal.h"
#include "show/placing/seats.h"

namespace framelock {
namespace {

std::vector<std::string> seats_of(const Show& show, Id router) {
  std::vector<std::string> names;
  for (const auto& [id, production] : show.productions) {
    if (is_among(production.routers, router)) names.push_back(production.name);
  }
  if (is_among(show.catalogue, router)) names.emplace_back("the catalogue");
  return names;
}

}  // namespace

bool is_excused(const Show& show, const NodeConfig& node) {
  return node.is_drained && seats_of(show, node.id).empty() && !why_indispensable(show, node);
}

void quiet_excused(const Show& show, const NodeConfig& self, Status& status) {
  std::set<std::string> excused;
  for (const auto& [id, node] : show.nodes) {
    if (is_excused(show, node)) excused.insert(node.name);
  }
  if (excused.empty()) return;
  std::erase_if(status.alarms, [&](const Alarm& alarm) {
    return excused.contains(self.name) || excused.contains(alarm.subject);
  });
  // Whatever watches the metrics takes these for faults too.
  std::erase_if(status.metrics, [&](const Metric& metric) {
    const std::string* const peer = lookup(metric.labels, "peer");
    return peer != nullptr && excused.contains(*peer) &&
           (metric.name.starts_with("path_") || metric.name.starts_with("link_"));
  });
}

void DrainCheck::hear(Id node, const Status& status) {
  Heard& heard = heard_[node];
  for (const Metric& metric : status.metrics) {
    if (metric.name == "show_version") heard.version = metric.value;
    if (metric.name == "outputs_made") heard.outputs_made += metric.value;
  }
  if (!status.alarms.empty()) heard.alarm = status.alarms.front().kind;
}

std::vector<std::string> DrainCheck::obstacles(const NodeConfig& node) const {
  std::vector<std::string> found;
  if (auto cause = why_indispensable(show_, node)) found.push_back(*std::move(cause));
  if (const auto seats = seats_of(show_, node.id); !seats.empty())
    found.push_back(fmt::format("it has a seat of {}", fmt::join(seats, " and of ")));
  if (const Heard* const own = lookup(heard_, node.id); own != nullptr && own->outputs_made > 0)
    found.push_back(fmt::format("it makes {} outputs", own->outputs_made));
  std::vector<Id> behind;
  for (const auto& [id, heard] : heard_) {
    if (id != node.id && heard.version < static_cast<double>(show_.version)) behind.push_back(id);
  }
  if (!behind.empty())
    found.push_back(fmt::format("the version has yet to reach {}", list_names(show_, behind)));
  if (const NodeConfig* const partner = partner_of(show_, node)) {
    const Heard* const heard = lookup(heard_, partner->id);
    if (heard == nullptr) {
      found.push_back(fmt::format("its twin, {}, does not answer", partner->name));
    } else if (!heard->alarm.empty()) {
      found.push_back(fmt::format("its twin, {}, raises {}", partner->name, heard->alarm));
    }
  }
  return found;
}

}  // namespace framelock
