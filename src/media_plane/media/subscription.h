// What routers and desks ask of a venue, and what it says back.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "media/twin_report.h"
#include "time/rate.h"
#include "wire/id.h"

namespace framelock {

/// The first is sent first, and shed last. A backlog is the recent frames of a cold camera, which a take that
/// is still being decided could land on.
enum class Priority : std::uint8_t { kOnAir, kPreview, kProxy, kCarried, kBacklog };

/// One order of all flows, on which every node agrees. The greatest is shed first.
struct Rank {
  Priority priority = Priority::kOnAir;
  std::uint32_t place = 0;  ///< On air, that of the first output that shows it. Otherwise from its id.

  auto operator<=>(const Rank&) const = default;
};

/// For the pictures that are wanted on air.
using Places = std::map<Id, std::uint32_t>;

struct Subscription {
  Id flow{};
  FrameNumber first = 0;
  FrameNumber last = kForever;
  Priority priority = Priority::kOnAir;
  Duration delay{};  ///< A frame is of no use later than this after its capture.
  Id production{};   ///< For which a router wants it.
  /// The replica that sends first, of the output that airs or previews it. All replicas name the same.
  Id first_replica{};
  Id standby{};  ///< That output's other replica, unless the production's voters carry all its pictures.

  bool covers(FrameNumber frame) const { return frame >= first && frame <= last; }
  bool operator==(const Subscription&) const = default;
};

/// Topic::kSubscriptions: all that one node wants of one venue. It is repeated, and lapses when it is not.
struct Subscriptions {
  std::uint64_t sequence = 0;  ///< Puts one node's messages in order. It starts again when the node does.
  std::vector<Subscription> subscriptions;
  /// By group of cameras: the routers of its own hub from which it can fetch packets.
  std::map<Id, std::vector<Id>> holders;
  Places places;
  std::optional<Rank> limit;  ///< It has no room for flows of this rank or a greater one.
};

inline constexpr Duration kSubscriptionRepeat = 100ms;
inline constexpr Duration kSubscriptionLapse = 1s;

/// Topic::kSourceStatus: the cameras of which a venue cannot give what may be expected. It is sent at
/// each change, and repeated even when all is well, so that routers notice a venue that has gone.
struct SourceStatus {
  std::vector<Id> no_signal;
  /// As (hub, flow). Every router hears of every hub, since it may judge a take for replicas in another.
  std::vector<std::pair<Id, Id>> shed;
  /// From capture to the gateway, of each camera's quickest frame since the last SourceStatus, if over a
  /// period.
  std::map<Id, Duration> latencies;
  ShowTime said;
  std::map<Id, TwinReport> streams;  ///< For the gateway's twin, by flow.
  double loss = 0;                   ///< Of a twin's probes, on their way to the routers.
  FrameNumber last_skipped = 0;      ///< The newest frame that one of its sources left out.
  /// Those of `shed` that are wanted on air.
  std::vector<std::pair<Id, Id>> off_air;
  /// For the gateway's twin, by path: what it would send with no limit, if any path has one.
  std::vector<double> wished_mbps;

  /// Whether it must be passed on at once.
  bool is_news_after(const SourceStatus& last) const {
    const auto revision = [](const auto& entry) { return std::pair(entry.first, entry.second.revision); };
    return no_signal != last.no_signal || shed != last.shed || off_air != last.off_air ||
           last_skipped != last.last_skipped ||
           !std::ranges::equal(streams, last.streams, {}, revision, revision);
  }
  bool operator==(const SourceStatus&) const = default;
};

/// Topic::kTwinNews: what a router knows of a gateway's twin. It is sent at each change, and repeated.
struct TwinNews {
  std::optional<bool> is_up;  ///< Empty while it is too soon to tell.
  bool is_ailing = false;     ///< The router hears it far worse than it does the gateway that is told.
  SourceStatus status;
  ShowTime said;
};

inline constexpr Duration kSourceStatusRepeat = 750ms;
inline constexpr Duration kSourceStatusLapse = 3 * kSourceStatusRepeat;
/// A twin says it more often, since the other must soon know if it has fallen silent.
inline constexpr Duration kTwinStatusRepeat = 200ms;
inline constexpr Duration kTwinStatusLapse = 1s;

}  // namespace framelock
