#include "plan/machines.h"

#include <algorithm>
#include <cmath>

#include "media/packet.h"
#include "media/route.h"
#include "plan/ports.h"
#include "show/load.h"
#include "show/seats.h"
#include "show/shuffles.h"

namespace framelock {
namespace {

// journal/planning.md says which measurement each of these comes from. Cores are those without AVX-512.
constexpr double kIdleCores = 0.05;
constexpr double kRouterCoresPerGbps = 0.06;
constexpr double kSendingCoresPerGbps = 0.1;
constexpr double kReceivingCoresPerGbps = 0.07;
constexpr double kRtpCoresPerGbps = 0.2;
/// A period's frames come together, and are to be through in half of it.
constexpr double kBurst = 2;
constexpr int kLeastCores = 2;
/// Of a frame that a replica airs, it fetches this much from three holders, or from more.
constexpr double kFetchedFromThree = 0.7;
constexpr double kFetchedFromMore = 1.7;
/// A node's pool may grow to four times what it expects to hold, or to 2 GB.
constexpr double kPoolGrowth = 4;
constexpr double kLeastPoolGb = 2;
constexpr double kSystemGb = 1;

struct Work {
  Bandwidth lan;
  double held_mbps = 0;  ///< Of the frames that it keeps for the length of the delay.
};

class WorkCount {
 public:
  WorkCount(const Show& show, const Traffic& traffic)
      : show_(show), headers_(show.mtu / static_cast<double>(show.packet_bytes() - kPacketOverhead)) {
    for (const auto& [id, bandwidth] : traffic.nodes) {
      work_[id] = {bandwidth, show.nodes.at(id).role == Role::kRouter ? bandwidth.in_mbps : 0};
    }
    for (const auto& [id, node] : show.nodes) {
      if (node.role == Role::kVenue) add_gateway(node);
    }
    for (const auto& [id, mbps] : output_rates(show)) add_output(show.outputs.at(id), mbps);
  }

  Work of(Id node) { return work_[node]; }

  /// Adds to each spare the most that it would take over from any one router. A router's work is shared among
  /// its productions by the rates of the outputs that it makes.
  void add_takeovers() {
    std::map<Id, std::map<Id, double>> made;  // By router and production.
    for (const auto& [id, mbps] : output_rates(show_)) {
      for (const Id replica : show_.outputs.at(id).replicas)
        made[replica][show_.outputs.at(id).production] += mbps;
    }
    std::map<Id, Work> most;
    for (const auto& [dead, productions] : made) {
      double all = 0;
      std::map<Id, double> taken;  // By spare.
      for (const auto& [id, mbps] : productions) {
        all += mbps;
        for (const Id spare : spares_for(show_, show_.productions.at(id), dead)) taken[spare] += mbps;
      }
      const Work& work = work_[dead];
      for (const auto& [spare, mbps] : taken) {
        Bandwidth& lan = most[spare].lan;
        lan.in_mbps = std::max(lan.in_mbps, work.lan.in_mbps * mbps / all);
        lan.out_mbps = std::max(lan.out_mbps, work.lan.out_mbps * mbps / all);
        most[spare].held_mbps = std::max(most[spare].held_mbps, work.held_mbps * mbps / all);
      }
    }
    for (const auto& [spare, more] : most) {
      work_[spare].lan.in_mbps += more.lan.in_mbps;
      work_[spare].lan.out_mbps += more.lan.out_mbps;
      work_[spare].held_mbps += more.held_mbps;
    }
  }

 private:
  void add_gateway(const NodeConfig& gateway) {
    Work& work = work_[gateway.id];
    for (const TakenStream& stream : streams_taken_by(show_, gateway))
      work.lan.in_mbps += headers_ * show_.flows.at(stream.flow).mbps;
    for (const Id camera : show_.sites.at(gateway.venue()).cameras)
      work.held_mbps += show_.cameras.at(camera).mbps;
  }

  /// Both replicas send, as they do when anything has failed.
  void add_output(const Output& output, double picture_mbps) {
    double mbps = picture_mbps;
    for (const SoundLevel& level : output.sound) mbps += level_mbps(show_, output, level);
    for (const Id replica : output.replicas) {
      work_[replica].held_mbps += mbps;
      add_fetch(replica, headers_ * mbps);
      for (const Delivery& delivery : output.deliveries) {
        if (show_.nodes.at(replica).site != show_.nodes.at(delivery.receiver).site) continue;
        work_[replica].lan.out_mbps += headers_ * mbps;
        work_[delivery.receiver].lan.in_mbps += headers_ * mbps;
      }
    }
    for (const Delivery& delivery : output.deliveries) {
      Work& work = work_[delivery.receiver];
      work.held_mbps += mbps;
      for (const RtpOutput& stream : delivery.rtp) {
        if (const auto* sound = std::get_if<SoundFormat>(&stream.format))
          work.lan.out_mbps += headers_ * sound->mbps();
        if (stream.flow == output.id) work.lan.out_mbps += headers_ * picture_mbps;
      }
    }
  }

  void add_fetch(Id replica, double mbps) {
    const std::vector<Id>& routers = show_.sites.at(show_.nodes.at(replica).site).routers;
    const double fetched = mbps * (routers.size() > kLeastHolders ? kFetchedFromMore : kFetchedFromThree);
    for (const Id other : routers) {
      if (other == replica) continue;
      const double share = fetched / static_cast<double>(routers.size() - 1);
      work_[replica].lan.in_mbps += share;
      work_[other].lan.out_mbps += share;
    }
  }

  const Show& show_;
  double headers_;  ///< Bytes on the wire for each one carried.
  std::map<Id, Work> work_;
};

int cores_for(const NodeConfig& node, const Work& work) {
  const double in_gbps = work.lan.in_mbps / 1000;
  const double out_gbps = work.lan.out_mbps / 1000;
  const double busy_cores = node.role == Role::kRouter ? kRouterCoresPerGbps * (in_gbps + out_gbps)
                            : node.role == Role::kVenue
                                ? kRtpCoresPerGbps * in_gbps + kSendingCoresPerGbps * out_gbps
                                : kReceivingCoresPerGbps * in_gbps + kRtpCoresPerGbps * out_gbps;
  return std::max(kLeastCores, static_cast<int>(kBurst * (kIdleCores + busy_cores)));
}

int memory_gb_for(const NodeConfig& node, const Work& work, Duration held) {
  const double pool_gb = std::max(kLeastPoolGb, kPoolGrowth * bytes_in(work.held_mbps, held) / 1e9);
  return static_cast<int>(std::ceil(kSystemGb + (node.role == Role::kDesk ? 0 : pool_gb)));
}

}  // namespace

std::map<Id, MachineSize> estimate_machines(const Show& show, const TrafficRange& traffic) {
  WorkCount usual(show, traffic.usual);
  WorkCount worst(show, traffic.worst);
  worst.add_takeovers();
  WorkCount as_spares = usual;
  as_spares.add_takeovers();
  Duration longest{};
  for (const auto& [id, output] : show.outputs) {
    for (const Delivery& delivery : output.deliveries)
      longest = std::max(longest, show.productions.at(output.production).longest_delay() + delivery.window);
  }
  std::map<Id, MachineSize> machines;
  for (const auto& [id, node] : show.nodes) {
    machines[id] = {.lan = worst.of(id).lan,
                    .usual_cores = cores_for(node, usual.of(id)),
                    .worst_cores = cores_for(node, worst.of(id)),
                    .memory_gb = memory_gb_for(node, as_spares.of(id), longest + 3 * show.rate.period())};
  }
  return machines;
}

}  // namespace framelock
