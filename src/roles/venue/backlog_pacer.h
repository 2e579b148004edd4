// The pace at which a gateway sends frames that were asked for well after their capture.
#pragma once

#include <map>
#include <tuple>

#include "venue/send_order.h"

namespace framelock {

/// A backlog leaves oldest first, and always faster than real time, since a cut may land on it at any moment.
/// Its first frames sprint, because the cut waits for them, and they are all the slack that it starts with.
class BacklogPacer {
 public:
  /// Until when a frame that has not been sent to the order's hub waits for its turn. It then goes like one
  /// that has just been captured. A camera on air is not held once it has little time to spare. Empty if
  /// it goes now.
  static std::optional<ShowTime> held_until(Rate rate, const SendOrder& order, FrameNumber frame,
                                            ShowTime now);

  /// When a frame's packets start and finish leaving.
  struct Turn {
    MonoTime start;
    MonoTime end;
  };
  /// Ask for a flow's waiting frames oldest first, and send each whose turn has come. Each of a gateway's
  /// `workers` has some of the frames, and all come to the same turns.
  Turn turn_of(Rate rate, int workers, const SendOrder& order, FrameNumber frame, MonoTime now);

 private:
  /// Two productions can be at different places in one flow, and neither may wait for the other.
  using Key = std::tuple<Id, Id, Id>;
  static Key key_of(const SendOrder& order) {
    return {order.subscription.flow, order.hub, order.subscription.production};
  }
  struct Pace {
    FrameNumber first = 0;
    FrameNumber reached = 0;  ///< The newest that has had its turn, or the first to wait for one.
    MonoTime began;
    MonoTime lapses;                     ///< Unless another frame is sent.
    MonoTime kept_one_waiting = kNever;  ///< When it last did.
  };
  std::map<Key, Pace> paces_;
};

}  // namespace framelock
