// What a router's threads tell each other.
#pragma once

#include <atomic>
#include <map>

#include "media/grain.h"
#include "media/nack.h"
#include "media/route.h"
#include "media/subscription.h"
#include "node/channel.h"
#include "router/cut_list.h"
#include "router/frame_cache.h"
#include "router/nat_bindings.h"
#include "router/receipt_book.h"

namespace framelock {

/// Frames of a camera that this router must have whole.
struct Need {
  Subscription frames;
  Id output{};               ///< None for a carried camera that is not on air.
  Duration usual_arrival{};  ///< How long after its capture all of a frame should have reached the hub.
  Duration round_trip{};     ///< To its venue.
  int usual_packets = 0;     ///< Of a frame's data.
  Id placed_as = frames.flow;
  Path quickest_path = kLan;  ///< From its venue.
};

/// Frames of which a replica wants the data that the hub's other routers get.
struct PushOrder {
  Id flow{};
  FrameNumber first = 0;
  FrameNumber last = 0;
  Path quickest_path =
      kLan;  ///< Where several routers get a symbol, the one that has it by this path pushes it.

  bool operator==(const PushOrder&) const = default;
};

/// A neighbour's order, as a worker needs it.
struct Push {
  PushOrder order;
  Lane lane;
  Id placed_as{};
  std::uint8_t holder_bit = 0;  ///< The neighbour's.
};

/// A frame of no more packets costs less than a turn to look for it.
inline constexpr int kFewPackets = 8;

/// A frame that misses its time is followed for this much longer, to learn what delay it would have needed.
inline constexpr Duration kLateWatch = 400ms;

/// From a replica's death until another has taken over its carried cameras, and fetched what it lacks of
/// them.
inline constexpr Duration kTakeOver = 200ms;

/// A worker looks at the plan at least this often, so it is woken only for a frame that it needs sooner.
inline Duration longest_rest(Rate rate) { return 2 * rate.period(); }

/// What became of a needed frame.
struct Arrival {
  /// One that left no sign may also have been skipped by its camera.
  enum class Fate : std::uint8_t { kCame, kResent, kLost, kLostOrSkipped };

  Id camera{};
  FrameNumber frame = 0;
  Duration delay{};  ///< That of the need.
  Duration after{};  ///< From its capture until it was at hand, or was found to be lost.
  /// The same for the last packet that each path brought to this router. Zero if it brought none.
  std::array<Duration, kMaxPaths + 1> by_path{};
  Fate fate = Fate::kCame;
  std::array<Duration, kMaxPaths + 1> transit_by{};  ///< How long each of those packets was on its way.
};

/// A frame of a backlog.
struct WholeFrame {
  Id flow{};
  FrameNumber frame = 0;
  ShowTime reached_hub;
  Duration transit{};  ///< The longest from the venue. Zero if all of it was relayed.
};

/// From the control thread to the workers.
struct RouterPlan {
  ShowPtr show;
  Duration hold{};                          ///< The longest delay for which this router may hold a frame.
  std::map<Id, CutList> cut_lists;          ///< By production. How far each reaches now is in Ticks.
  std::map<Id, std::vector<Route>> routes;  ///< For each output made here, one for each receiver.
  std::vector<Need> needs;
  WorkerPlacement workers;             ///< Of the outputs made here.
  std::vector<Subscription> backlogs;  ///< That takes are waiting for.
};

/// As in CutList.
struct AirableFrames {
  FrameNumber first = 0;
  FrameNumber committed = -1;
  FrameNumber leased = -1;

  bool operator==(const AirableFrames&) const = default;
};

/// How far a plan's cuts have been decided. Most ticks change nothing else, and so copy no plan.
struct Ticks {
  std::shared_ptr<const RouterPlan> plan;
  boost::unordered_flat_map<Id, AirableFrames> airable;  ///< By production.
};

/// A set of sources that may seem to hold more than it does, since several share each bit.
using SourceBits = std::uint64_t;
constexpr SourceBits bit_of(Id source) { return SourceBits{1} << static_cast<std::uint32_t>(source) % 64; }

enum class SendResult : std::uint8_t {
  kPicture,
  kRepeat,
  kUncommitted,  ///< Nothing was sent, because the schedule was not known.
  kLate,         ///< Nothing was sent, or not all, because the time had passed.
  kSpared,       ///< Nothing was sent, because every receiver had it from the other replica.
};

struct SendOutcome {
  Id output{};
  SendResult how{};
  Id missing_camera{};
  FrameNumber frames = 1;
  // Of a picture or a repeat.
  FrameNumber frame = 0;
  FrameNumber cut = 0;               ///< The frame of the cut that it was made under.
  std::uint32_t missing_levels = 0;  ///< One bit for each.
};

struct RouterShared {
  void publish(RouterPlan fresh) {
    plan.publish(std::move(fresh));
    publish_ticks(plan.get()->cut_lists);
  }
  /// These differ from the plan's only in how far they reach.
  void publish_ticks(const std::map<Id, CutList>& cut_lists) {
    Ticks fresh{plan.get()};
    fresh.airable.reserve(cut_lists.size());
    for (const auto& [id, list] : cut_lists) fresh.airable[id] = {list.first, list.committed, list.leased};
    ticks.publish(std::move(fresh));
  }

  Latest<RouterPlan> plan;
  Latest<Ticks> ticks;
  Latest<std::vector<Push>> pushes;  ///< In order of flow, and then of neighbour.
  FrameCache frames;
  ReceiptBook receipts;
  Latest<Stills> stills;
  /// For each worker, the sources of which a frame has come that it was waiting for.
  std::array<std::atomic<SourceBits>, kMaxWorkers> have_come{};
  std::atomic<bool> is_lan_crowded = false;  ///< As in LanWatch.
  std::atomic<bool> is_lan_jammed = false;   ///< Likewise.
  std::atomic<Duration> lan_wait{};          ///< Zero unless it is crowded.
  Mailbox<Nack> resends;                     ///< For the control thread to send to venues.
  Mailbox<SendOutcome> aired;
  Mailbox<NatBinding> bindings;
  Mailbox<Arrival> arrivals;
  Mailbox<WholeFrame> gathered;
};

}  // namespace framelock
