// incidents_month: fills a log with faults of a show ten times Kestrel's size, up to its bound, and times
// what a desk and a keeper do with them.
#include <fmt/core.h>
#include <sys/resource.h>

#include <random>

#include "incident/context.h"
#include "incident/fact_log.h"
#include "incident/incident_log.h"
#include "show/show_file.h"
#include "wire/codec.h"

namespace framelock {
namespace {

constexpr std::size_t kLogBytes = 32 << 20;

ShowPtr large_show() {
  std::string text = "name = \"large\"\n";
  for (int venue = 0; venue < 80; ++venue)
    text += fmt::format(
        "[[venue]]\nname = \"Estadio Municipal {0}\"\ncameras = 25\naddress = \"10.1.{0}.1:7000\"\n", venue);
  for (int hub = 0; hub < 12; ++hub) {
    text += fmt::format(
        "[[hub]]\nname = \"hub{0}\"\nreceiver = {{ address = \"10.2.{0}.8:7000\" }}\ndesk = {{ address = "
        "\"10.2.{0}.9:7000\" }}\n",
        hub);
    for (int router = 1; router <= 3; ++router)
      text += fmt::format("[[hub.router]]\naddress = \"10.2.{}.{}:7000\"\n", hub, router);
  }
  for (int at = 0; at < 30; ++at)
    text += fmt::format(
        "[[production]]\nname = \"World feed {}\"\nhub = \"hub{}\"\nsurvive = \"router\"\noutputs = 10\n", at,
        at % 12);
  return parse_show(text);
}

void measure(std::string_view what, const std::function<std::size_t()>& work) {
  const auto began = std::chrono::steady_clock::now();
  const std::size_t count = work();
  fmt::print("{:<44}{:>8}{:>10.1f} ms\n", what, count, to_ms(std::chrono::steady_clock::now() - began));
}

/// Every other fault is a node that each router, desk or gateway misses, and the rest are late frames on one
/// output.
ShowTime fill(const Show& show, FactLog& log) {
  std::minstd_rand dice(1);
  ShowTime time{std::chrono::years(60)};
  std::uint64_t number = 0;
  for (std::size_t bytes = 0; bytes < kLogBytes; time += 10min) {
    const auto add = [&](Id node, const char* kind, const std::string& subject, const std::string& about,
                         ShowTime start) {
      Fact fact{{node, 1, ++number},
                1,
                show.name_of(node),
                kind,
                subject,
                about,
                subject + " has this alarm, for a cause.",
                start,
                start + 20s};
      fact.context = context_of(show, show.nodes.at(node), fact);
      bytes += encode(fact).size();
      log.add(std::move(fact));
    };
    const NodeConfig& dead = show.nodes.at(show.node_order.at(dice() % show.node_order.size()));
    for (const auto& [id, node] : show.nodes) {
      if (id != dead.id && (node.role == Role::kRouter || dead.role == Role::kRouter))
        add(id, "peer_down", dead.name, "", time);
    }
    const Output& output =
        std::next(show.outputs.begin(), std::ssize(show.outputs) * (dice() % 100) / 100)->second;
    const std::string camera = show.name_of(show.camera_order.at(dice() % show.camera_order.size()));
    for (const Id replica : output.replicas) add(replica, "camera_late", output.name, camera, time + 5min);
    add(output.deliveries.at(0).receiver, "repeats", output.name, "marked", time + 5min);
  }
  return time;
}

void run() {
  const ShowPtr show = large_show();
  FactLog log(kLogBytes);
  const ShowTime now = fill(*show, log);
  Facts facts;
  std::optional<Incidents> incidents;
  measure("list the facts", [&] { return (facts = log.all()).size(); });
  measure("group them, as a desk does each second",
          [&] { return incidents.emplace(facts, now), facts.size(); });
  measure("tell the latest incidents", [&] { return incidents->find({.most = 50}).incidents.size(); });
  measure("tell all", [&] { return incidents->find({.most = facts.size()}).incidents.size(); });
  measure("log, as a keeper does each second",
          [&] { return IncidentLog(now - 6min).follow(now, facts).size(); });
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print("peak memory: {} MB\n", usage.ru_maxrss / 1000);
}

}  // namespace
}  // namespace framelock

int main() { framelock::run(); }
