// A camera or sound may leave a production only when that does not air it, and only the routers know that.
#pragma once

#include <functional>
#include <set>

#include "link/message.h"
#include "show/reload.h"

namespace framelock {

class Node;

struct CameraUseQuery {
  DroppedSources sources;
  std::set<Id> outputs;  ///< These leave the show too, so what they show does not count.
};

/// For each production whose schedule is running: where one of the sources is in use, or nothing.
using CameraUses = std::map<Id, std::string>;

/// Topic::kCameraUse.
struct CameraUseMessage {
  std::uint64_t number = 0;  ///< A reply has its query's.
  std::variant<CameraUseQuery, CameraUses> what;
};

/// Asks the routers whether this node may drop the cameras that a new show file lacks.
class CameraRemoval {
 public:
  /// Is given why not, or nothing.
  using Done = std::function<void(std::string refusal)>;

  /// On air, silence from a production's routers is a refusal. To a node that `is_starting`, it means that
  /// the whole show is starting, and that there is no picture to keep.
  CameraRemoval(Node& node, const Show& next, bool is_starting, MonoTime now, Done done);

  void on_reply(Id router, std::uint64_t number, const CameraUses& uses);
  /// Returns when to be polled next, or nothing once it has called back.
  std::optional<MonoTime> poll(MonoTime now);

 private:
  Node& node_;
  bool is_starting_;
  Done done_;
  std::uint64_t number_;
  CameraUseQuery query_;
  std::set<Id> routers_;      ///< That have yet to answer.
  std::set<Id> productions_;  ///< That none has answered for.
  std::string use_;
  MonoTime next_try_;
  MonoTime expires_;
};

}  // namespace framelock
