// A network as a drill describes it: its links, and what happens to them.
#pragma once

#include <compare>
#include <optional>
#include <vector>

#include "time/time.h"
#include "wire/id.h"
#include "wire/port.h"

namespace framelock {

/// IPv4 and UDP. MTUs, rate limits and byte counts all include them.
inline constexpr std::size_t kIpUdpHeaderBytes = 28;

/// One path from one site to another. The way back is a link of its own.
struct LinkName {
  Id from{};
  Id to{};
  Path path = 1;

  std::strong_ordering operator<=>(const LinkName&) const = default;
};

struct LinkSettings {
  LinkName name;
  Duration delay{};
  Duration jitter{};  ///< An extra delay from 0 to this, which keeps packets in order.
  double loss = 0;
  double loss_burst = 1;  ///< The mean length of a run of lost packets.
  std::size_t mtu = 1500;
};

/// Trouble of one kind, which begins at random times and has a size drawn evenly from a range.
struct Recurrence {
  double per_minute = 0;  ///< Between two sites, on all their paths together.
  Duration shortest{};
  Duration longest{};
};

/// What befalls the paths between any two sites, from the events' zero on.
struct TroubleSettings {
  Recurrence spikes{0, 30ms, 50ms};    ///< A queue stalls for this long, and then drains.
  Recurrence outages{0, 50ms, 300ms};  ///< Nothing passes, either way.
  double shared_share = 0;             ///< Of both: those that strike from two paths to all, and not one.
};

/// As a machine sees it.
enum class Direction : std::uint8_t { kOut, kIn };

/// An event acts on the packets that are sent while it is in force. Events that overlap add up.
struct NetworkEvent {
  enum class Kind : std::uint8_t { kJitter, kDelay, kLoss, kCut, kDuplicate, kCorrupt, kLimit, kIsolate };

  Kind kind = Kind::kCut;
  Duration at{};                     ///< After the events' zero.
  Duration lasts = Duration::max();  ///< By default it is never undone.

  Id site{};                ///< All of this site's links, or with `other` those between the two.
  std::optional<Id> other;  ///< Either end may be `kAnySite`.
  std::vector<Path> paths;  ///< Empty for all, which with `nodes` includes the LAN.
  bool one_way = false;     ///< Only what `site` sends, or what `nodes` send.

  Duration extra{};        ///< kJitter and kDelay.
  double share = 0;        ///< kLoss, kDuplicate and kCorrupt.
  double loss_burst = 1;   ///< kLoss.
  double mbps = 0;         ///< kLimit. Without `other`, each path has one queue for all that leaves `site`.
  Duration queue = 100ms;  ///< kLimit.
  std::vector<Id>
      nodes{};           ///< If any, it acts at these machines, whatever the sites. kIsolate ignores paths.
  bool inbound = false;  ///< Only what `nodes` get.
  /// kLimit. Unless 0 it is a policer, with a bucket of this size and no queue.
  double burst_bytes = 0;
  /// kLoss. The share of bits that flip, each of which also loses its packet. So large packets fare worst.
  double bit_errors = 0;

  static constexpr Id kAnySite{};

  bool touches(const LinkName& link) const;
  /// At each of `nodes`.
  bool touches(Path path, Direction direction) const;
};

/// Whether anything with an `at` and a `lasts` is in force. Nothing is while `zero` is still kNever.
bool in_force(const auto& event, MonoTime now, MonoTime zero) {
  return now >= zero && now - zero >= event.at && now - zero - event.at < event.lasts;
}

struct NetworkPlan {
  std::uint64_t seed = 1;
  std::vector<LinkSettings> links;  ///< Each direction of each path between two sites.
  std::vector<NetworkEvent> events;
  TroubleSettings trouble{};
};

}  // namespace framelock
