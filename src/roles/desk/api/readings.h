// What a command means, when the show file has lately changed. Names mean what they did at the press, and a
// retry is owed its first answer.
#pragma once

#include "desk/api/desk_handle.h"
#include "desk/api/requests.h"

namespace framelock {

struct Readings {
  /// Only the first may be obeyed. The others are what an earlier try may have been, at earlier rates.
  std::deque<Press> presses;
  /// What to tell the client if even the first may not be obeyed, and no earlier try was answered.
  Json doubt;
};

/// Throws ApiError if no file can read it, and it can be no retry.
Readings readings_of(const DeskHandle& desk, const Grant& grant, std::string_view type, const Json& body);

/// Goes on to the next press for as long as the routers have another command under that number.
void submit_in_turn(DeskHandle& desk, std::deque<Press> presses, ArrivedAt arrived,
                    std::function<void(const Answer&)> done);

}  // namespace framelock
