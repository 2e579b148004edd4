// Gives other nodes the parts of show files that this one holds, and fetches those that it lacks.
#pragma once

#include "catalogue/messages.h"
#include "link/message.h"

namespace framelock {

class Node;

/// It goes on for as long as anything holds it, and keeps its parts on the shelf.
struct PartFetch {
  Id source{};
  std::vector<PartName> missing;  ///< The last is on its way.
  Parts held;
  Buffer so_far;
  PartNamer namer;  ///< Of that.
  MonoTime progressed;
  MonoTime ask_at;

  bool is_done() const { return missing.empty(); }
  bool has_stalled(MonoTime now) const { return !is_done() && now > progressed + 2s; }
};

/// One piece is on its way at a time, so a large still never crowds out the pictures.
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
  bool on_request(MonoTime now, const Message& message);
  bool on_piece(MonoTime now, const Message& message);
  void add(MonoTime now, PartFetch& fetch, const PartPiece& piece);

  Node& node_;
  Shelf shelf_;
  std::vector<std::weak_ptr<PartFetch>> fetches_;
  std::map<PartName, MonoTime> asked_;  ///< Of parts that are on the shelf.
};

}  // namespace framelock
