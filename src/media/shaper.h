// Says how many packets the lines to a peer will take now. A line with a policer has no queue, and drops what
// comes too fast. So a sender asks here before it seals a batch, and keeps the rest (media/line_queue.h).
#pragma once

#include <array>
#include <atomic>
#include <boost/container/flat_map.hpp>
#include <boost/container/static_vector.hpp>

#include "media/route.h"
#include "node/channel.h"

namespace framelock {

/// Of IP and UDP, which a line counts with each packet.
inline std::size_t header_bytes(const Address& to) { return to.v6 ? 48 : 28; }

/// The rate of one line, which all of a node's workers share.
struct LineLimit {
  /// When what has left would have, at just that rate. It outlasts a change of the rate.
  using FreeAt = std::atomic<MonoTime>;

  std::shared_ptr<FreeAt> free_at;
  double bytes_per_second = 0;  ///< With IP and UDP headers.
  /// It only smooths the load, and rises with it at once.
  bool gives_way = false;
};

/// What holds on one path to one site: the node's own line, the line to that site, and a policer's.
struct WayLimit {
  boost::container::static_vector<LineLimit, 3> lines;
  /// The rate is a guess that is being tried. What it has no room for is dropped soon, and is no sign of a
  /// full path.
  bool is_on_trial = false;
};

/// How a node sends. Its control thread publishes this, for every site that it could come to send to.
struct Limits {
  ShowPtr show;
  boost::container::flat_map<std::pair<Id, Path>, WayLimit> ways;  ///< By site and path, if there is a limit.
  Paths limited;                                                   ///< The paths of those.
  Paths singly;                                                    ///< Batches do not get through on these.
};

struct PathLimits {
  Latest<Limits> published;
  std::array<std::atomic<std::size_t>, kMaxPaths + 1> waiting_bytes{};  ///< At all workers, by Path.
};

class Shaper {
 public:
  /// A burst is this long at the limit's rate, or two packets if that is more. A bucket of 1 ms then has room
  /// for probes, and for a first hop that bunches packets a little.
  static constexpr Duration kBurst = 600us;

  /// Packets that ask to leave.
  struct Request {
    Path path = kLan;
    std::size_t line_bytes = 0;  ///< What each takes of a line, as by `line_bytes`.
    bool is_urgent = false;      ///< It needs less credit to begin, and so goes ahead of other workers' too.
  };
  /// A twin's packet is matched by one of the other's, which the same lines carry.
  static std::size_t line_bytes(const Lane& lane, std::size_t packet_bytes) {
    return (packet_bytes + header_bytes(lane.address)) * (lane.is_shared_with_twin ? 2 : 1);
  }

  Shaper(Port& port, PathLimits& shared, Duration period) : port_(port), shared_(shared), period_(period) {}

  /// Call it at the start of each turn.
  void refresh() {
    if (!shared_.published.is_newest(limits_)) limits_ = shared_.published.get();
  }
  bool has_limits_on(Path path) const { return limits_->limited[path]; }
  Id site_of(Id peer) const;
  /// Null if there is none. It is good until the next turn.
  const WayLimit* limit_to(Id site, Path path) const { return lookup(limits_->ways, std::pair(site, path)); }

  /// When there is enough credit to be worth a send. A thread that wakes a little later loses none of it.
  MonoTime ready_at(const WayLimit& limit, const Request& request) const;
  /// Takes the credit for up to `most` packets, and returns how many may leave now: 0 if under `least`.
  std::size_t take(MonoTime now, const WayLimit& limit, const Request& request, std::size_t least,
                   std::size_t most) const;
  /// For a small packet that cannot wait. Those behind it wait the longer.
  void charge(MonoTime now, const Lane& lane, std::size_t packet_bytes) const;
  /// How long all that waits on the path, at any worker, would take to leave.
  Duration backlog(const WayLimit& limit, Path path) const;
  std::atomic<std::size_t>& waiting_bytes(Path path) const { return shared_.waiting_bytes.at(path); }

  /// Its credit must have been taken.
  void send(const Batch& batch) const {
    if (!limits_->singly[batch.path]) return port_.send(batch);
    batch.for_each_packet([&](Bytes packet) { port_.send({batch.path, batch.peer, packet, packet.size()}); });
  }

 private:
  Duration time_on_line(const LineLimit& line, const Request& request) const;

  Port& port_;
  PathLimits& shared_;
  const Duration period_;
  std::shared_ptr<const Limits> limits_ = shared_.published.get();
};

}  // namespace framelock
