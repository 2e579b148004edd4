#include "plan/needs.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "plan/bandwidth.h"
#include "plan/budget.h"
#include "plan/bursts.h"
#include "plan/machines.h"
#include "plan/ports.h"
#include "show/cascade.h"
#include "show/placing/seats.h"

namespace framelock {
namespace {

std::string counted(std::size_t count, std::string_view thing) {
  return fmt::format("{} {}{}", count, thing, count == 1 ? "" : "s");
}

std::string rate_text(double mbps) {
  return mbps < 1000 ? fmt::format("{:.0f} Mbit/s", mbps) : fmt::format("{:.1f} Gbit/s", mbps / 1000);
}

std::string describe_production(const Show& show, const Production& production) {
  const Budget budget = budget_of(show, production);
  const Duration delay = production.final_delay();
  std::string text =
      fmt::format("\nProduction {}: {}, held by {}, {} and {}\n", production.name,
                  counted(production.outputs.size(), "output"), show.name_of(production.routers[0]),
                  show.name_of(production.routers[1]), show.name_of(production.routers[2]));
  if (!production.carriers.empty())
    text += fmt::format("  carried by {}\n", list_names(show, production.carriers));
  const auto row = [&](std::string_view what, Duration time, std::string_view remark) {
    text += fmt::format("  {:<20}{:>5.0f} ms  {}\n", what, to_ms(time), remark);
  };
  row("delay", delay,
      fmt::format(
          "{}{:.0f} from {}, {:.0f} to send, {:.0f} in hand for trouble ({} for a resend)",
          budget.intake > 0ns
              ? fmt::format("{:.0f} for {} to deliver its frame, ", to_ms(budget.intake),
                            show.sites.at(budget.farthest_venue).is_cascade ? "the cascade" : "a camera")
              : "",
          to_ms(budget.way), show.name_of(budget.farthest_venue), to_ms(budget.sending),
          to_ms(budget.in_hand), budget.has_time_to_resend() ? "enough" : "too little"));
  for (const Id output : cascades_of(show, production)) {
    std::vector<std::string> gateways;
    for (const Id gateway : show.sites.at(show.cameras.at(output).venue).gateways)
      gateways.push_back(show.name_of(gateway));
    row("cascade", std::chrono::ceil<std::chrono::milliseconds>(delay_to_cascade(show, production, output)),
        fmt::format("is the least delay that takes {}, which comes through {}", show.name_of(output),
                    fmt::join(gateways, " and ")));
  }
  for (const auto& [receiver, time] : playout_times(show, production))
    row("capture to playout", time, "at " + receiver + ", for picture and sound alike");
  row("lead", budget.lead, "from a take reaching the routers to its cut");
  for (const Id hub : show.hub_order) {
    if (show.sites.at(hub).desks.empty()) continue;
    const Duration needed = delay_to_cut_on_sight(show, production, hub);
    const FrameNumber later = show.rate.frames_in(std::max<Duration>(needed - delay, 0ms));
    row("cut on sight", needed,
        fmt::format("is the delay at which operators in {} cut on the frame that they saw; {}",
                    show.name_of(hub),
                    later == 0 ? "they do" : "they land up to " + counted(later, "frame") + " later"));
  }
  return text;
}

std::string describe_paths(const Show& show, const TrafficRange& traffic, std::size_t width) {
  std::string text =
      fmt::format("\nWhat each path carries at each site, {}, in Mbit/s: usual / worst\n  {:<{}}    ",
                  show.protection == Protection::kCoded ? "coded" : "duplicated", "", width);
  for (Path path = 1; path <= show.paths; ++path)
    text += fmt::format(" {:>17}", fmt::format("path {}", path));
  const auto row = [&](Id site, std::string_view direction, Line line) {
    text += fmt::format("\n  {:<{}} {:<3}", show.name_of(site), width, direction);
    for (Path path = 1; path <= show.paths; ++path) {
      text += fmt::format(" {:>17}", fmt::format("{:.0f} / {:.0f}", std::ceil(traffic.usual.mbps(line, path)),
                                                 std::ceil(traffic.worst.mbps(line, path))));
    }
  };
  for (const Id venue : show.venue_order) {
    if (!show.sites.at(venue).receivers.empty()) row(venue, "in", {Id{}, venue});
    if (show.nodes.at(show.sites.at(venue).gateways.front()).site == venue) row(venue, "out", {venue, Id{}});
  }
  for (const Id hub : show.hub_order) {
    row(hub, "in", {Id{}, hub});
    row(hub, "out", {hub, Id{}});
  }
  return text + "\n";
}

std::string describe_bursts(const Show& show, const TrafficRange& traffic, std::size_t width) {
  std::string text = "\nThe burst that a carrier's policer must allow out of each site, in kB\n";
  for (const std::vector<Id>* sites : {&show.venue_order, &show.hub_order}) {
    for (const Id site : *sites) {
      if (!traffic.worst.lines.contains({site, Id{}})) continue;
      text += fmt::format("  {:<{}}    ", show.name_of(site), width);
      for (Path path = 1; path <= show.paths; ++path)
        text += fmt::format(" {:>17.0f}", std::ceil(burst_bytes(show, traffic, site, path) / 1000));
      text += "\n";
    }
  }
  return text;
}

std::string describe_machines(const Show& show, const TrafficRange& traffic, std::size_t width) {
  const std::map<Id, MachineSize> machines = estimate_machines(show, traffic);
  std::string text = "\nEach node's machine, estimated: cores usual / worst, memory, and LAN at worst\n";
  for (const Id id : show.node_order) {
    const MachineSize& machine = machines.at(id);
    text += fmt::format("  {:<{}} {:>3} / {:>2} cores {:>4} GB {:>13} in {:>13} out\n", show.name_of(id),
                        width, machine.usual_cores, machine.worst_cores, machine.memory_gb,
                        rate_text(machine.lan.in_mbps), rate_text(machine.lan.out_mbps));
  }
  return text;
}

std::string port_text(const PortUse& use) {
  const std::string last = use.count > 1 ? fmt::format("-{}", use.first.port + use.count - 1) : "";
  return use.first.to_string() + last;
}

/// Whether they differ only in that one's IP address is the next after the other's.
bool is_next_address(const PortUse& before, const PortUse& use) {
  Address next = before.first;
  const bool wraps = ++next.ip[next.v6 ? 15 : 3] == 0;
  return !wraps && next == use.first && before.count == use.count;
}

/// A venue's counted cameras take one entry: "239.1.0.1:5004 to 239.1.0.24:5004".
std::vector<std::string> runs_of(std::vector<PortUse> uses) {
  std::ranges::sort(uses, {}, [](const PortUse& use) { return std::pair(use.first.port, use.first); });
  const auto is_same = [](const PortUse& one, const PortUse& other) {
    return port_text(one) == port_text(other);
  };
  uses.erase(std::unique(uses.begin(), uses.end(), is_same), uses.end());
  std::vector<std::string> runs;
  for (std::size_t first = 0, last = 0; first < uses.size(); first = ++last) {
    while (last + 1 < uses.size() && is_next_address(uses[last], uses[last + 1])) ++last;
    runs.push_back(port_text(uses[first]) + (last > first ? " to " + port_text(uses[last]) : ""));
  }
  return runs;
}

std::string describe_nodes(const Show& show, std::size_t width) {
  std::string text = "\nNodes, and the ports to open\n";
  for (const Id id : show.node_order) {
    const NodeConfig& node = show.nodes.at(id);
    std::vector<std::string> own;
    if (!node.paths.back().address.is_set()) own.emplace_back("dials out");
    std::map<std::string, std::vector<PortUse>> streams;
    for (const PortUse& use : ports_of(show, node)) {
      if (use.is_outgoing || use.purpose == "rtp") {
        streams[fmt::format("{} {} udp", use.purpose, use.is_outgoing ? "out, to" : "in, at")].push_back(use);
      } else {
        own.push_back(fmt::format("{} {}", use.protocol, port_text(use)));
      }
    }
    text += fmt::format("  {:<{}} {:<9} {:<11} {}{}\n", node.name, width, role_name(node.role),
                        counted(node.workers, "worker"), fmt::join(own, ", "),
                        node.timekeeper ? "  (timekeeper)" : "");
    for (const auto& [heading, uses] : streams)
      text += fmt::format("  {:<{}} {} {}\n", "", width, heading, fmt::join(runs_of(uses), ", "));
  }
  return text;
}

}  // namespace

std::string describe_needs(const Show& show) {
  const auto cameras =
      std::ranges::count_if(show.camera_order, [&](Id id) { return !show.outputs.contains(id); });
  std::string text = fmt::format(
      "Show {}: {}, {}, {} and {}, at {} frames a second\n", show.name,
      counted(show.venue_order.size(), "venue"), counted(static_cast<std::size_t>(cameras), "camera"),
      counted(show.hub_order.size(), "hub"), counted(show.outputs.size(), "output"), show.rate.to_string());
  for (const Id production : show.production_order)
    text += describe_production(show, show.productions.at(production));
  text += fmt::format("\nCatalogue: held by {}, {} and {}\n", show.name_of(show.catalogue[0]),
                      show.name_of(show.catalogue[1]), show.name_of(show.catalogue[2]));
  std::size_t width = 0;
  for (const auto& [id, node] : show.nodes) width = std::max(width, node.name.size());
  const TrafficRange traffic = traffic_range(show);
  return text + describe_paths(show, traffic, width) + describe_bursts(show, traffic, width) +
         describe_machines(show, traffic, width) + describe_nodes(show, width);
}

}  // namespace framelock
