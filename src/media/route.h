// The links by which one copy of a flow travels.
#pragma once

#include <bitset>
#include <boost/container/small_vector.hpp>

#include "media/media_way.h"
#include "show/crossing.h"
#include "show/worker_placement.h"

namespace framelock {

/// One path to one node: to one of its workers, or to all of them in turn.
struct Lane {
  Id peer{};
  Path path = kLan;
  Address address;       ///< Of the first of those workers.
  KeyId key = kRootKey;  ///< The peer's.
  int workers = 1;
  Duration way{};  ///< The path's delay, jitter included.
  /// Its probes have only just stopped, so it carries a copy that is not counted on.
  bool is_in_doubt = false;
  bool is_late = false;  ///< As in MediaWay.
  /// Its probes are no guide to its way, so it must be measured even while it is left out.
  bool needs_scout = false;
  bool is_shared_with_twin = false;  ///< The other twin sends as much on its path.

  /// An output has a `worker`. A source has none.
  static Lane to(const NodeConfig& peer, Path path, const Address& control, std::optional<int> worker = {}) {
    return {peer.id, path, control.plus(1 + worker.value_or(0)), peer.key(), worker ? 1 : peer.workers};
  }
  /// To the one worker that takes this frame of what is placed as `flow`.
  Lane for_frame(Id flow, FrameNumber frame) const {
    return {peer, path, address.plus(worker_for_frame(flow, frame, workers)), key};
  }
  /// Its way is a measure, which changes all the time.
  bool operator==(const Lane& other) const {
    return peer == other.peer && path == other.path && address == other.address && key == other.key;
  }
};

/// Stands for a router in a set of its hub's. Beyond eight they share bits, which may cost a fetch.
std::uint8_t holder_bit(const Show& show, Id router);
/// As in PacketHeader, for a symbol that goes down all these lanes.
std::uint8_t dealt_to(const Show& show, std::span<const Lane> lanes);

/// A node that is to get a share of a copy, and the state of the paths to it.
struct PeerLink {
  const NodeConfig* peer = nullptr;
  LinkHealth link;
  std::optional<int> worker;  ///< As for a Lane.
  MediaWays media{};

  Duration way(Path path) const { return media.at(path).way(link.paths.at(path)); }
};

/// The sudden failure that a copy has the parity to ride out, on top of its usual loss.
enum class Cover : std::uint8_t {
  kLossOnly,
  kAnyPath,        ///< Or a fifth of the packets on all paths.
  kAnyPathOrPeer,  ///< Likewise.
};

/// Twin gateways send different rows of one code.
enum class Part : std::uint8_t { kAllRows, kEvenRows, kOddRows };

/// A copy for a hub is spread over this many of its routers, or more. A dead one then takes a third of the
/// packets, which a code of twice the size rides out.
inline constexpr std::size_t kLeastHolders = 3;

using Peers = boost::container::small_vector<Id, 6>;
using Paths = std::bitset<kMaxPaths + 1>;

/// At a short delay twins **keep apart**: each takes every other path, from the quickest. A path's failure
/// then leaves one twin's whole frame, so a slice need leave each only once. Their measurements may differ,
/// so this goes by the show file's `usual_ways` alone.
Paths paths_of_twin(Part part, std::span<const Duration> usual_ways);

struct Route {
  Protection protection = Protection::kCoded;
  Cover cover = Cover::kAnyPath;
  double loss = 0;  ///< Of a typical lane.
  std::vector<Lane> lanes;
  Duration quickest = kMaxDelay;  ///< Half the round trip of its best lane, with no jitter.
  Part part = Part::kAllRows;
  Paths own_paths;        ///< None, unless twins are to keep apart.
  bool is_apart = false;  ///< It has been narrowed to those, and its twin has another path in time.
  /// Its paths have been seen to fail together, so each of the three quickest is to carry enough to do alone.
  bool covers_two_paths = false;
  /// Even Cover::kLossOnly is more than its paths carry, so it takes a far greater risk.
  bool is_bare = false;
  /// As in a Subscription. It is dealt the data.
  Id first_replica{};
  /// Probes and media agree that no packet crosses in less, so a frame with less time left is not sent.
  Duration soonest{};
  /// Lanes that have been left out, and carry one packet of each frame to show when they are in time again.
  std::vector<Lane> scouts;

  /// Takes the paths that are up, or all if none seems to be: it may be only that a few probes in a row were
  /// lost, and sending blind costs no frame if so. Nor does a frame rest on one path that can bring it in
  /// `time_left`, while another has only just fallen silent. If only paths that seem down can, it takes the
  /// one that was heard last and the quickest that is up.
  void lay_lanes(const std::vector<PeerLink>& links, Supply supply, Duration time_left);
  /// Leaves out the lanes that are too slow for a frame that is due in `time_left`, and those of its twin.
  Crossing narrow(Supply supply, Duration time_left);
  /// In order, each once.
  Peers peers() const;
  int paths() const;
};

}  // namespace framelock
