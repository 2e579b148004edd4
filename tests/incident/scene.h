// A show whose nodes say what a test tells them to, a second at a time.
#pragma once

#include "incident/blackouts.h"
#include "incident/fact_log.h"
#include "incident/incidents.h"
#include "incident/witness.h"
#include "show/shows.h"

namespace framelock {

inline constexpr ShowTime kDawn{std::chrono::years(60)};

class Scene : public testing::Test {
 protected:
  using Names = std::vector<std::string>;

  void use(const std::string& text) { show = parse_show(text); }

  /// It stands from the second `from` until the second `to`.
  void raise(const std::string& node, int from, int to, const Alarm& alarm) {
    scripts_[node].push_back([=](int second, Status& status) {
      if (second >= from && second <= to) status.alarms.push_back(alarm);
    });
  }
  void miss(const Names& witnesses, const Names& subjects, int from, int to) {
    for (const std::string& witness : witnesses) {
      for (const std::string& subject : subjects)
        raise(witness, from, to, {"peer_down", subject, "It is down."});
    }
  }
  void part(const Names& one, const Names& other, int from, int to) {
    miss(one, other, from, to);
    miss(other, one, from, to);
  }
  Names all_but(const Names& some) const {
    Names others;
    for (const auto& [id, node] : show->nodes) {
      if (std::ranges::count(some, node.name) == 0) others.push_back(node.name);
    }
    return others;
  }
  void kill(const Names& nodes, int from, int to) { miss(all_but(nodes), nodes, from, to); }
  /// Every frame from the second `from` until the second `to`.
  void repeat(const std::string& output, const std::string& kind, int from, int to,
              const std::string& receiver = "london/receiver") {
    raise(receiver, from + 1, to + 5, {"repeats", output, "Frames were repeated."});
    scripts_[receiver].push_back([=](int second, Status& status) {
      const Labels labels{{"output", output}, {"kind", kind}};
      if (std::ranges::count(status.metrics, labels, &Metric::labels) == 0)
        status.add("output_frames_total", labels, 0);
      std::ranges::find(status.metrics, labels, &Metric::labels)->value +=
          50 * std::clamp(second - from, 0, to - from);
    });
  }
  void starve(const std::string& output, const std::string& camera, int from, int to) {
    for (const char* replica : {"london/r1", "london/r2"})
      raise(replica, from + 1, to + 5, {"camera_late", output, "They were late.", camera});
    repeat(output, "marked", from, to);
  }
  void script(const std::string& node, std::function<void(int, Status&)> each_second) {
    scripts_[node].push_back(std::move(each_second));
  }
  /// It dies at the second `from`, and says nothing until it starts again at the second `to`.
  void crash(const Names& nodes, int from, int to) {
    for (const std::string& node : nodes) {
      scripts_.try_emplace(node);
      crashes_[node] = {from, to};
    }
  }

  /// They say nothing from the second `from`, and wake at `to` to find that nobody has answered them since.
  void freeze(const Names& nodes, int from, int to) {
    miss(all_but(nodes), nodes, from, to);
    for (const std::string& node : nodes) {
      freezes_[node] = {from, to};
      for (const std::string& other : all_but(nodes))
        raise(node, to, to + 1, {"peer_down", other, "It is down.", "", (to - from) * 1s});
    }
  }

  /// From the start of a receiver that has crashed, which is a second before it first says anything.
  Duration first_picture_after{};

  Facts facts_at(int last) const {
    FactLog log(1 << 30);
    for (const auto& [node, scripts] : scripts_) {
      Witness witness(id_of(node), 1, false);
      const auto [died, back] = crashes_.contains(node) ? crashes_.at(node) : std::pair(-1, -1);
      for (int second = 0; second <= last; ++second) {
        if (second >= died && second < back) continue;
        if (const auto* frozen = lookup(freezes_, node);
            frozen != nullptr && second >= frozen->first && second < frozen->second)
          continue;
        if (second == back) {
          witness = Witness(id_of(node), 2, true);
          if (const NodeConfig& self = show->nodes.at(id_of(node)); self.role == Role::kRouter)
            log.add(own_outage(*show, self, 2, kDawn + died * 1s - 500ms, kDawn + back * 1s));
        }
        Status status;
        for (const auto& each : scripts) each(second, status);
        const Duration aired =
            back >= 0 && second >= back ? (second - back + 1) * 1s - first_picture_after : 1h;
        for (const auto& [id, output] : show->outputs) {
          status.add("output_frames_total", {{"output", output.name}, {"kind", "picture"}},
                     std::max(0.0, 50 * to_seconds(aired)));
        }
        for (Fact& fact : witness.follow(MonoTime(second * 1s), {true, 1, {}, kDawn}, *show, status))
          EXPECT_TRUE(log.add(std::move(fact)));
      }
    }
    return log.all();
  }
  std::vector<Incident> at(int second, const IncidentQuery& query = {}) const {
    return Incidents(facts_at(second), kDawn + second * 1s).find(query).incidents;
  }
  Names titles(int second, const IncidentQuery& query = {}) const {
    Names all;
    for (const Incident& incident : at(second, query)) all.push_back(incident.title);
    return all;
  }
  Incident only(int second) const {
    EXPECT_THAT(titles(second), testing::SizeIs(1));
    return at(second).at(0);
  }

  ShowPtr show = parse_show(three_hub_show());

 private:
  std::map<std::string, std::vector<std::function<void(int, Status&)>>> scripts_;
  std::map<std::string, std::pair<int, int>> crashes_;
  std::map<std::string, std::pair<int, int>> freezes_;
};

}  // namespace framelock
