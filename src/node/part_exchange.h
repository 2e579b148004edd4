// Gives other nodes the parts that this one holds, and fetches those that it lacks. A part is anything too
// long for a message: a show file, a still or a schedule's state.
#pragma once

#include <deque>

#include "catalogue/messages.h"
#include "link/message.h"

namespace framelock {

class Node;

/// It goes on for as long as anything holds it, and keeps its parts on the shelf.
struct PartFetch {
  struct Piece {
    PartRequest request;
    std::optional<MonoTime> asked;  ///< While it is on its way.
    std::optional<Buffer> bytes;    ///< If it has come before an earlier one.
  };

  Id source{};
  std::deque<Piece> pieces;  ///< In order, all that have yet to go into `so_far`.
  Parts held;
  Buffer so_far;
  PartNamer namer;         ///< Of that.
  MonoTime progressed;     ///< When it last gained a piece, or a fetch that is ahead of it did.
  int failures = 0;        ///< How often it has asked in vain since its last piece.
  bool is_spoilt = false;  ///< Its source has sent bytes that are not what was named.

  bool is_done() const { return pieces.empty(); }
  bool has_stalled(MonoTime now) const { return !is_done() && (is_spoilt || now > progressed + 2s); }
};

/// The fetches from one source take their turns. One piece is on its way at a time, unless the line has shown
/// that it carries more without delay, so a large still never crowds out the pictures.
class PartExchange {
 public:
  explicit PartExchange(Node& node) : node_(node) {}

  Shelf& shelf() { return shelf_; }
  std::shared_ptr<const PartFetch> fetch(MonoTime now, Id source, const std::vector<PartName>& parts);

  /// Takes Topic::kPartRequest and kPart. False for a message that does not decode.
  bool on_message(MonoTime now, const Message& message) {
    return message.topic == Topic::kPart ? on_piece(now, message) : on_request(now, message);
  }
  MonoTime poll(MonoTime now);
  /// When another node last asked for one of these.
  MonoTime last_asked(const Parts& parts) const;

 private:
  struct Source {
    std::deque<std::weak_ptr<PartFetch>> fetches;  ///< In turn.
    int window = 1;                                ///< How many pieces may be on their way.
    MonoTime next_ask = MonoTime::min();           ///< While any is.
  };

  bool on_request(MonoTime now, const Message& message);
  bool on_piece(MonoTime now, const Message& message);
  void put_together(PartFetch& fetch);
  MonoTime ask(MonoTime now, Id id, Source& source);
  /// The share of the line's time that so many bytes may take.
  Duration time_for(Id source, std::uint64_t bytes) const;

  Node& node_;
  Shelf shelf_;
  std::map<Id, Source> sources_;
  std::map<PartName, MonoTime> asked_;  ///< Of parts that are on the shelf.
};

}  // namespace framelock
