#include "drill/run/meter.h"

#include "drill/faults/fault_layer.h"

namespace framelock::drill {
namespace {

double rounded(double value) { return std::round(value * 1000) / 1000; }

}  // namespace

Meter::Meter(Cluster& cluster, const EmulatedLinks& emulator)
    : cluster_(cluster), emulator_(emulator), first_(read()), last_(first_) {}

Meter::Readings Meter::read() {
  // No node's name starts with a dot.
  Readings readings{true_time(), {{".emulator", {"emulator", emulator_.own_usage()}}}};
  auto in_layer = emulator_.times_in_nodes();
  for (auto& [name, machine] : cluster_.machines()) {
    readings.by_name[name] = {role_name(machine.node().role), machine.usage(),
                              bytes_in(machine.node().store)};
    readings.by_name[name].usage.cpu -= in_layer[machine.node().id];
    readings.by_name[".emulator"].usage.cpu += in_layer[machine.node().id];
  }
  return readings;
}

std::pair<Report, Report> Meter::by_role(const Readings& from, const Readings& to, double Usage::*memory) {
  Report cores = Report::object();
  Report megabytes = Report::object();
  for (const auto& [name, reading] : to.by_name) {
    const std::string role(reading.role);
    const Duration cpu = reading.usage.cpu - from.by_name.at(name).usage.cpu;
    cores[role] = cores.value(role, 0.0) + to_seconds(cpu) / to_seconds(to.at - from.at);
    megabytes[role] = std::max(megabytes.value(role, 0.0), rounded(reading.usage.*memory));
  }
  for (Report& sum : cores) sum = rounded(sum);
  return {cores, megabytes};
}

void Meter::sample() {
  Readings now = read();
  const auto [cores, rss_mb] = by_role(last_, now, &Usage::rss_mb);
  std::uintmax_t store_bytes = 0;
  for (const auto& [name, reading] : now.by_name) store_bytes = std::max(store_bytes, reading.store_bytes);
  history_.push_back({{"at_s", rounded(to_seconds(now.at - first_.at))},
                      {"cores", cores},
                      {"rss_mb", rss_mb},
                      {"store_bytes", store_bytes}});
  last_ = std::move(now);
}

Report Meter::report() {
  const Readings now = read();
  const auto [cores, peak_rss_mb] = by_role(first_, now, &Usage::peak_rss_mb);
  Report nodes = Report::object();
  for (const auto& [name, machine] : cluster_.machines()) {
    const Usage& usage = now.by_name.at(name).usage;
    nodes[name] = {{"cores", rounded(to_seconds(usage.cpu - first_.by_name.at(name).usage.cpu) /
                                     to_seconds(now.at - first_.at))},
                   {"peak_rss_mb", rounded(usage.peak_rss_mb)}};
  }
  return {{"cores", cores}, {"peak_rss_mb", peak_rss_mb}, {"nodes", nodes}, {"history", history_}};
}

}  // namespace framelock::drill
