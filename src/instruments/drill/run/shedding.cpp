#include "drill/run/shedding.h"

#include <fmt/core.h>

#include <fstream>
#include <iomanip>
#include <set>
#include <sstream>

#include "io/http_client.h"
#include "show/groups.h"

namespace framelock::drill {
namespace {

bool is_above_zero(const std::string& metrics, std::string_view name) {
  std::istringstream lines(metrics);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(name) && !line.ends_with(" 0")) return true;
  }
  return false;
}

/// Of a line that begins "[2027-01-10 08:22:47.209]", in local time.
std::optional<std::chrono::system_clock::time_point> time_of(const std::string& line) {
  std::istringstream in(line);
  std::tm time{.tm_isdst = -1};
  int milliseconds = 0;
  if (!(in >> std::get_time(&time, "[%Y-%m-%d %H:%M:%S.") >> milliseconds)) return std::nullopt;
  return std::chrono::system_clock::from_time_t(std::mktime(&time)) + milliseconds * 1ms;
}

}  // namespace

std::optional<Shortfall> find_shortfall(const Show& show) {
  std::set<Id> gateways;
  for (const auto& [id, production] : show.productions) {
    for (const Id camera : production.carried) {
      const std::vector<Id>& own = group_of(show, camera).gateways;
      gateways.insert(own.begin(), own.end());
    }
  }
  std::optional<Shortfall> found;
  for (const Id gateway : gateways) {
    const NodeConfig& node = show.nodes.at(gateway);
    try {
      const std::string metrics =
          http::fetch({node.metrics.ip_string(), node.metrics.port}, {.target = "/metrics"}, 1s).body;
      if (is_above_zero(metrics, "framelock_streams_shed")) return Shortfall{node.name, true};
      if (is_above_zero(metrics, "framelock_streams_starting") ||
          !is_above_zero(metrics, "framelock_streams_sent"))
        found = {node.name};
    } catch (const std::exception&) {
      return Shortfall{node.name};
    }
  }
  return found;
}

std::vector<std::string> shedding_alarms(const Show& show, const Folder& folder,
                                         std::chrono::system_clock::time_point zero) {
  std::multimap<Duration, std::string> by_time;
  for (const auto& [id, node] : show.nodes) {
    std::ifstream log(folder.log(node));
    for (std::string line; std::getline(log, line);) {
      for (const std::string_view alarm : {"overloaded", "congested", "output_shed"}) {
        const std::size_t at = line.find(fmt::format("alarm {} starts", alarm));
        if (const auto time = at != std::string::npos ? time_of(line) : std::nullopt)
          by_time.emplace(*time - zero, fmt::format("{}: {}", node.name, line.substr(at)));
      }
    }
  }
  std::vector<std::string> alarms;
  for (const auto& [time, text] : by_time)
    alarms.push_back(fmt::format("by {:.1f} s, {}", to_seconds(time), text));
  return alarms;
}

}  // namespace framelock::drill
