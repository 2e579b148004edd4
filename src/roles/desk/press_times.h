// When a command was pressed, when it expires, and which frames it accepts.
#pragma once

#include "desk/desk.h"

namespace framelock {

struct PressTimes {
  ShowTime pressed;  ///< The earliest that it can have been.
  ShowTime expires;  ///< Routers refuse it in any tick whose slots close later.

  // As in Command and Take.
  FrameNumber leaving = 0;  ///< Command::pressed.
  Duration patience{};
  bool distant = false;
  FrameNumber not_after = kForever;
};

/// A press with no date of its own is dated `arrived`.
PressTimes times_of(Rate rate, const Production& production, const Press& press, ShowTime arrived,
                    ShowTime now);

}  // namespace framelock
