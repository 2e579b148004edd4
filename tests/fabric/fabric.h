// A small show of real nodes in the simulated world, with the drill's judge and every node's metrics at hand.
#pragma once

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <numeric>

#include "drill/file/drill_file.h"
#include "drill/judge/judge.h"
#include "sim/show/sim_operators.h"

namespace framelock::sim {

/// Parts of a drill file. Production "one" uses venue v1, which is where the trouble goes, and "two" uses v2.
struct Scene {
  double seconds = 5;
  double mbps = 10;
  int cameras = 4;
  double delay_ms = 200;
  std::string hubs = R"({ name = "a" })";
  std::string production = R"(survive = "router")";
  std::string network = "delay_ms = 30";
  std::string links;
  std::string operators = "per_minute = 0";
  std::string events;
  std::string more_productions;
  std::string fps = "50";
  int gateways = 1;   ///< Of v1.
  std::string video;  ///< More of that table, after a comma.
  int seed = std::max(1, GTEST_FLAG_GET(random_seed));
  std::string hosts;

  std::string text() const {
    return fmt::format(R"(
      duration_s = {0}
      video = {{ fps = "{12}", mbps = {1} {13} }}
      venue = [{{ name = "v1", cameras = {2}, gateways = {11} }}, {{ name = "v2", cameras = 2 }}]
      hub = [{4}]
      host = [{14}]
      production = [{{ name = "one", venues = ["v1"], outputs = 2, delay_ms = {3}, {5} }},
                    {{ name = "two", venues = ["v2"], outputs = 1, delay_ms = {3}, {5} }}, {10}]
      network = {{ {6} }}
      link = [{7}]
      operators = {{ count = 2, {8} }}
      event = [{9}]
      expect = {{ max_cut_ms = 1000 }})",
                       seconds, mbps, cameras, delay_ms, hubs, production, network, links, operators, events,
                       more_productions, gateways, fps, video, hosts);
  }
};

class Fabric {
 public:
  /// The drill's zero comes this long after the machines are switched on.
  static constexpr Duration kOpening = 3s;

  /// --gtest_random_seed plays it on another seed.
  explicit Fabric(const Scene& scene, ShowTime zero = World::kStart + kOpening)
      : drill_(drill::parse_drill(scene.text(), "scene", {.seed = scene.seed})), zero_(zero) {
    spdlog::set_level(spdlog::level::off);
    world.run_until(zero - kOpening);
    cluster_.emplace(drill_, staging_, world, record_);
    world.at(zero, [this] {
      cluster_->start_events();
      operators_.emplace(drill_, *show, world, *cluster_);
    });
  }

  void run_to(Duration time) { world.run_until(zero_ + time); }

  /// Plays the rest of the drill, and expects every check to hold but the one that is waived.
  drill::Verdict finish(std::optional<drill::Check> waived = {}) {
    run_to(drill_.duration + 1s);
    record_.switches = operators_->takes();
    record_.previews = operators_->previews();
    const auto terms = drill::Terms::of(drill_, {zero_, zero_ + drill_.duration});
    drill::Verdict verdict = drill::judge(*show, terms, record_);
    if (waived) waived_finding = std::exchange(verdict.checks[*waived], {});
    EXPECT_TRUE(verdict.passed()) << verdict.to_string();
    EXPECT_GT(verdict.pictures, 0);
    EXPECT_THAT(cluster_->exits, testing::IsEmpty());
    return verdict;
  }

  const drill::Record& record() const { return record_; }

  /// A metric's values, from the nodes whose names start with `nodes`, wherever it has these labels.
  std::vector<double> values(std::string_view nodes, std::string_view name, const Labels& labels = {}) {
    std::vector<double> found;
    for (const Metric& metric : status(nodes).metrics) {
      if (metric.name == name && std::ranges::includes(metric.labels, labels)) found.push_back(metric.value);
    }
    EXPECT_FALSE(found.empty()) << nodes << " has no " << name;
    return found;
  }
  double sum(std::string_view nodes, std::string_view name, const Labels& labels = {}) {
    const auto found = values(nodes, name, labels);
    return std::reduce(found.begin(), found.end());
  }
  /// The texts of those nodes' alarms of one kind.
  std::string alarms(std::string_view nodes, std::string_view kind) {
    std::string texts;
    for (const Alarm& alarm : status(nodes).alarms) texts += alarm.kind == kind ? alarm.text : "";
    return texts;
  }
  /// Runs on to `time`, and returns the first such alarm that is raised on the way.
  std::string first_alarm(std::string_view nodes, std::string_view kind, Duration time) {
    std::string text;
    for (; world.now() < zero_ + time; world.run_for(20ms)) text = text.empty() ? alarms(nodes, kind) : text;
    return text;
  }

  /// Shows `see` each batch of media as it is sent. It loses the batch by returning false.
  void tap_media(std::function<bool(const NodeConfig& sender, const Address& from, const Batch&)> see) {
    world.tap = [see = std::move(see)](const Machine& sender, const Address& from, const Batch& batch) {
      return from == sender.config().paths.at(batch.path).address || see(sender.config(), from, batch);
    };
  }

 private:
  Status status(std::string_view nodes) {
    Status all;
    for (Machine& machine : world.machines()) {
      if (machine.node() == nullptr || !machine.config().name.starts_with(nodes)) continue;
      const Status one = machine.node()->status(machine.now());
      all.metrics.insert(all.metrics.end(), one.metrics.begin(), one.metrics.end());
      all.alarms.insert(all.alarms.end(), one.alarms.begin(), one.alarms.end());
    }
    return all;
  }

  drill::Drill drill_;
  drill::Staging staging_{drill_};
  ShowTime zero_;

 public:
  ShowPtr show = staging_.whole_show(staging_.opening());
  World world{staging_.network()};
  drill::Finding waived_finding;

 private:
  drill::Record record_;
  std::optional<SimOperators> operators_;
  std::optional<SimCluster> cluster_;
};

inline std::size_t packets_in(const Batch& batch) { return batch.bytes.size() / batch.packet_bytes; }

/// A scenario that must hold in both modes of protection.
class Protected : public testing::TestWithParam<std::string> {
 protected:
  static std::string network(std::string_view keys = "delay_ms = 30") {
    return fmt::format(R"(protection = "{}", {})", GetParam(), keys);
  }
};

}  // namespace framelock::sim
