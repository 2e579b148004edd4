// What operators, routers and receivers saw, in memory. All times are the judge's.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "drill/record/fingerprint.h"
#include "media/shape.h"
#include "schedule/command.h"
#include "show/show.h"

namespace framelock::drill {

/// From `begin` up to, but not including, `end`.
struct Span {
  ShowTime begin;
  ShowTime end;

  bool holds(ShowTime time) const { return begin <= time && time < end; }
  bool overlaps(const Span& other) const { return begin <= other.end && other.begin <= end; }
};

/// In order, with those that overlap made one.
std::vector<Span> merged(std::vector<Span> spans);
/// How much of `window` lies in any of `spans`, which must be apart.
Duration time_covered(Span window, std::span<const Span> spans);

/// What one layer of a synthetic picture says of itself.
struct Layer {
  Id camera{};
  FrameNumber number = 0;
  ShowTime captured;
};

/// A frame that was handed on, a replica's copy that reached a receiver, or one that left a router.
struct Row {
  FrameNumber frame = 0;
  ShowTime at;
  std::uint32_t first_layer = 0;  ///< In its Stream's `layers`.
  std::uint8_t layer_count = 0;
  bool picture = false;
  bool intact = true;
  bool leased = false;     ///< A copy that was sent ahead on a lease.
  bool withdrawn = false;  ///< One of those that a cut took back.
  Fingerprint print;       ///< Of one that was handed on.
};

/// Rows in the order in which they were written.
struct Stream {
  std::vector<Row> rows;
  std::vector<Layer> layers;
  std::set<FrameNumber> withheld;  ///< Of those handed on, the frames for which the standby got no receipt.

  std::span<const Layer> layers_of(const Row& row) const {
    return std::span(layers).subspan(row.first_layer, row.layer_count);
  }
};

struct StreamKey {
  Id output{};
  Id receiver{};  ///< Id{} for what a router says that it sent.
  Id from{};      ///< Id{} for what a receiver handed on.

  bool handed_on() const { return from == Id{}; }
  bool sent() const { return receiver == Id{}; }
  auto operator<=>(const StreamKey&) const = default;
};

/// What a hub's routers had of a camera's frame.
struct Held {
  bool whole = false;       ///< At one of them.
  bool has_enough = false;  ///< Between them, to rebuild it.
  /// Until they have enough, the rows of each block that any of them had, for each version of the frame.
  std::map<std::uint32_t, std::vector<Rows>> rows;
};

/// A take or a preview. One that was never answered is `kUnknown`.
struct Switch {
  std::string sender;
  std::uint64_t sequence = 0;
  Id desk{};  ///< If it is known.
  ShowTime pressed;
  std::optional<ShowTime> answered;
  Changes changes;
  std::optional<FrameNumber> exact;
  bool warm = false;
  Result result = Result::kUnknown;
  FrameNumber frame = 0;  ///< If acknowledged.
  std::string reason;     ///< If not.

  std::string id() const { return sender + '-' + std::to_string(sequence); }
};

struct Record {
  std::map<StreamKey, Stream> streams;
  /// By camera, then hub.
  std::map<std::pair<Id, Id>, std::map<FrameNumber, Held>> held;
  std::vector<Switch> switches;  ///< In the order of pressing.
  std::vector<Switch> previews;
  std::vector<Switch> fallbacks;  ///< From the as-run log.
  std::vector<Span> stalls;       ///< In order, and apart.

  /// Adds a line of drill/record/lines.h, with or without its newline, from `node`, whose host's clock is
  /// `ahead` of the judge's. Returns false, and adds nothing, if it is not such a line.
  bool add_line(const NodeConfig& node, std::string_view line, Duration ahead = {});
};

}  // namespace framelock::drill
