#pragma once

#include "desk/air_watch.h"
#include "node/heard.h"

namespace framelock {

/// Asks receivers for the meters and the sound that this desk's clients want, and for nothing while none
/// does.
class SoundWatch {
 public:
  SoundWatch(Node& node, AirWatch& air) : node_(node), air_(air) {}

  /// Call it before the node runs.
  void on_report(std::function<void(SoundReport)> take) { take_ = std::move(take); }
  /// Replaces what is wanted.
  void want(SoundRequest wanted);
  /// False if it makes no sense.
  bool on_message(const Message& message);
  MonoTime poll(MonoTime now);

 private:
  Node& node_;
  AirWatch& air_;
  std::function<void(SoundReport)> take_ = [](const SoundReport& /*report*/) {};
  SoundRequest wanted_;
  std::map<Id, SoundRequest> asked_;  ///< By receiver.
  MonoTime next_ask_ = kNever;
};

}  // namespace framelock
