#pragma once

#include "desk/api/api_context.h"
#include "desk/api/view_events.h"
#include "tally/sender.h"
#include "tally/tsl.h"

namespace framelock {

/// Tells each listener of a change at once, and of every lamp again each second.
class Tally {
 public:
  Tally(ApiContext& context, Node& desk);

 private:
  struct Listener {
    ShowPtr show;
    std::set<Id> productions;  ///< In that show: its own, and those that they take outputs of.
    bool has_cascade = false;
    std::optional<MonoTime> first_heard;  ///< When one of them was first live.
    bool is_starting = true;
    std::map<Id, FrameNumber> live_at;  ///< By production, the frame being captured when it was last live.
    ViewEvents lookout;
    Displays displays;
  };

  void update();
  void darken_those_that_left();
  void tell_changes(const Snapshot& snapshot, const TallyConfig& config, Listener& listener);

  ApiContext& context_;
  std::shared_ptr<TallySender> sender_ = std::make_shared<TallySender>("desk_tally_packets_total");
  std::map<Address, Listener> listeners_;
};

}  // namespace framelock
