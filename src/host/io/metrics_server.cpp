#include "io/metrics_server.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace framelock {
namespace {

/// However many ask, the control thread makes at most two statuses in this time.
constexpr Duration kAskPeriod = 100ms;
constexpr int kPeriodsUntilStuck = 20;
/// Few, since a router's store needs descriptors too.
constexpr std::size_t kMaxConnections = 64;

std::string escaped(std::string_view label) {
  std::string text;
  for (const char letter : label) {
    if (letter == '\\' || letter == '"' || letter == '\n') text += '\\';
    text += letter == '\n' ? 'n' : letter;
  }
  return text;
}

http::Response health(const Status& status) {
  auto alarms = nlohmann::json::array();
  for (const Alarm& alarm : status.alarms) {
    alarms.push_back({{"kind", alarm.kind}, {"subject", alarm.subject}, {"text", alarm.text}});
  }
  return http::json_response(alarms.empty() ? 200 : 503, {{"healthy", alarms.empty()}, {"alarms", alarms}});
}

/// Whether the node does its part, so that the next of a rolling restart may stop.
bool is_ready(const Node& node, const Status& status) {
  const auto count = [&](std::string_view name) {
    return std::ranges::count_if(
        status.metrics, [&](const Metric& metric) { return metric.name == name && metric.value != 0; });
  };
  const auto has_seat = [&](const auto& routers) { return std::ranges::count(routers, node.self().id) > 0; };
  const auto seats = std::ranges::count_if(node.show().productions,
                                           [&](const auto& each) { return has_seat(each.second.routers); });
  const auto lags = [](const Metric& metric) {
    return metric.name == "carrier_at_work" && metric.value == 0;
  };
  return std::ranges::none_of(status.metrics, lags) && node.show().version > 0 && count("clock_locked") > 0 &&
         count("schedule_votes") >= seats &&
         (!has_seat(node.show().catalogue) || count("catalogue_votes") > 0);
}

}  // namespace

std::string to_prometheus(const Status& status) {
  // The format wants each family together, and no series twice.
  std::map<std::string, std::map<Labels, double>> families;
  for (const Metric& metric : status.metrics) families[metric.name][metric.labels] = metric.value;
  families["alarms"][{}] = static_cast<double>(status.alarms.size());
  for (const Alarm& alarm : status.alarms) {
    families["alarm"][{{"kind", alarm.kind}, {"subject", alarm.subject}}] = 1;
  }

  std::string text;
  for (const auto& [name, series] : families) {
    std::string words = name;
    std::ranges::replace(words, '_', ' ');
    text += fmt::format("# HELP framelock_{0} {1}\n# TYPE framelock_{0} {2}\n", name, words,
                        name.ends_with("_total") ? "counter" : "gauge");
    for (const auto& [labels, value] : series) {
      std::vector<std::string> pairs;
      for (const auto& [key, label] : labels) pairs.push_back(fmt::format("{}=\"{}\"", key, escaped(label)));
      text += fmt::format("framelock_{}{{{}}} {}\n", name, fmt::join(pairs, ","), value);
    }
  }
  return text;
}

MetricsServer::MetricsServer(Node& node, const Address& address) : node_(node) {
  http::serve(thread_, {.listen = address, .max_connections = kMaxConnections}, *this);
  thread_.every(kAskPeriod, [this] {
    is_rested_ = waiting_.empty();
    ask_node();
  });
  thread_.start();
}

void MetricsServer::handle(const http::Request& request, http::Reply reply) {
  const std::string path = request.path();
  if (path == "/metrics" || path == "/health" || path == "/live" || path == "/ready") {
    waiting_.emplace_back(path, std::move(reply));
    if (std::exchange(is_rested_, false)) ask_node();
  } else {
    reply(http::error_response(404, "a node serves /metrics, /health, /live and /ready"));
  }
}

void MetricsServer::ask_node() {
  if (waiting_.empty()) return;
  if (periods_unanswered_++ == 0) {
    node_.post([this](MonoTime now) {
      Status made = node_.status(now);
      const bool ready = is_ready(node_, made);
      thread_.post([this, ready, status = std::move(made)]() mutable {
        periods_unanswered_ = 0;
        status.add("metrics_refusals_total", {}, static_cast<double>(refusals_));
        answer_all(status, ready);
      });
    });
  } else if (periods_unanswered_ > kPeriodsUntilStuck) {
    answer_all(std::nullopt, false);
  }
}

void MetricsServer::answer_all(const std::optional<Status>& status, bool ready) {
  for (const auto& [path, reply] : std::exchange(waiting_, {})) {
    if (!status) {
      reply(http::error_response(503, "the node's control thread does not answer"));
    } else if (path == "/live") {
      reply(http::json_response(200, {{"live", true}}));
    } else if (path == "/ready") {
      reply(http::json_response(ready ? 200 : 503, {{"ready", ready}}));
    } else if (path == "/health") {
      reply(health(*status));
    } else {
      reply(http::Response{
          200, {{"content-type", "text/plain; version=0.0.4; charset=utf-8"}}, to_prometheus(*status)});
    }
  }
}

}  // namespace framelock
