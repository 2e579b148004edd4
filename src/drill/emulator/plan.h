// What a drill tells the link emulator, and what it hears back.
#pragma once

#include "impairment/link_model.h"
#include "wire/address.h"

namespace framelock {

/// A node's end of one path: 1 + workers consecutive IPv4 ports from each address.
struct EmulatedEndpoint {
  Address
      front;  ///< The emulator's, where others send. If it equals `real`, the emulator stays out of the way.
  Address real;  ///< Where the node binds. It must also be the source of what the node sends.
};

struct EmulatedNode {
  Id id{};
  Id site{};
  bool at_hub = false;
  int workers = 1;
  std::vector<EmulatedEndpoint>
      paths;                ///< Indexed by Path. A site's LAN is emulated for all its nodes or none.
  double inbound_mbps = 0;  ///< A guess at what reaches it through the emulator. It sizes shares and memory.
  double sealed_mbps = 0;   ///< A guess at the most that a gateway seals. It sizes the memory that it lends.
};

/// Someone on the way who sends nodes extra packets, made from a share of those that they really get.
struct Meddling {
  enum class Kind : std::uint8_t {
    kReplay,  ///< An exact copy.
    kForge,   ///< A copy with one byte changed, or cut short, or with random bytes from some place on.
  };

  Kind kind = Kind::kReplay;
  Duration at{};
  Duration lasts = Duration::max();
  std::vector<Id> nodes;
  double share = 0;
  Duration extra{};  ///< How long after the original it arrives.
};

struct EmulatorPlan {
  NetworkPlan network;
  std::vector<Meddling> meddlings;
  std::vector<EmulatedNode> nodes;  ///< Several may have one id, as when a router moves or has a twin.
  bool gso = true;                  ///< Off, each packet is sent on its own, so that no node gains from GRO.
};

/// Packets that were sent into a link from the events' zero on.
struct TrafficCounters {
  LinkName name;
  std::uint64_t bytes = 0;                          ///< Of them all, with IP and UDP headers.
  std::array<std::uint64_t, kDropKinds> packets{};  ///< Indexed by Drop, so the first is those that passed.
  std::uint64_t duplicated = 0;
  std::uint64_t corrupted = 0;

  std::uint64_t count(Drop drop) const { return packets.at(static_cast<std::size_t>(drop)); }
  void add(const Fate& fate, std::size_t payload_bytes) {
    bytes += payload_bytes + kIpUdpHeaderBytes;
    packets[static_cast<std::size_t>(fate.drop)] += 1;
    duplicated += fate.copies > 1 ? 1 : 0;
    corrupted += fate.corrupt_mask != 0 ? 1 : 0;
  }
};

struct EmulatorReport {
  std::uint64_t wan_bytes = 0;         ///< Sent by venues to hubs from the events' zero on, lost or not.
  std::uint64_t hub_bytes = 0;         ///< The same, from hubs to other hubs.
  std::vector<TrafficCounters> links;  ///< Those that were used.

  /// Lost by being too slow: a second behind, out of memory, refused by the kernel, or dropped at a full
  /// front socket, where the kernel may count a whole batch as one.
  std::uint64_t emulator_dropped = 0;
  std::uint64_t meddled = 0;  ///< Packets replayed or forged.
  std::uint64_t strays = 0;   ///< From an address that is no node's on that path.
  /// How long after their time packets were delivered.
  Duration late_p50{};
  Duration late_p99{};
  Duration late_max{};
  int threads = 0;
  bool real_time = false;  ///< Whether they had the right to real-time priority.

  void add(const EmulatorPlan& plan, const TrafficCounters& link) {
    const auto is_hub = [&](Id site) {
      return std::ranges::any_of(plan.nodes,
                                 [&](const EmulatedNode& node) { return node.at_hub && node.site == site; });
    };
    if (link.bytes == 0) return;
    links.push_back(link);
    if (is_hub(link.name.to)) (is_hub(link.name.from) ? hub_bytes : wan_bytes) += link.bytes;
  }
};

}  // namespace framelock
