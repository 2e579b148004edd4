// A node's show time, saved for its next start (Clock::recall).
#pragma once

#include "node/records.h"
#include "time/timebase.h"

namespace framelock {

class TimeNote {
 public:
  static constexpr const char* kRecord = "clock/time";

  explicit TimeNote(Records& records) : records_(records) {}

  /// Empty if there is none, or it is damaged.
  std::optional<Timebase> read() const;
  /// Call it often, with a time that is proven. Now and then it saves that.
  void follow(const Timebase& timebase);

 private:
  Records& records_;
  std::optional<Timebase> saved_;
};

}  // namespace framelock
