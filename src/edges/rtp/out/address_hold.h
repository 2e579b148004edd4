// Keeps a receiver that has been away from sending to addresses that may have gone to another stream:
// by its twin, or before its disk went back.
#pragma once

#include <atomic>
#include <set>

#include "node/channel.h"
#include "time/time.h"
#include "wire/address.h"

namespace framelock::rtp {

/// The sending threads notice that the process has started or been paused, and NMOS lifts the hold once it
/// has asked the other receivers. Any thread may call it.
class AddressHold {
 public:
  /// Longer than a sending thread ever sleeps, and shorter than its twin waits for it before a change.
  static constexpr Duration kLongestAbsence = 400ms;

  /// It also notes that the process is running.
  bool is_on(MonoTime now) {
    if (now > seen_.load() + kLongestAbsence) back_ = now;
    seen_ = now;
    return asked_.load() < back_.load();
  }
  /// The answers to a question of that time have been acted on.
  void lift(MonoTime asked) { asked_ = asked; }

  /// Those that a control system has connected. The show file's are never given away.
  Latest<std::set<Address>> addresses;

 private:
  std::atomic<MonoTime> seen_ = MonoTime::min();
  std::atomic<MonoTime> back_ = MonoTime::min();
  std::atomic<MonoTime> asked_ = MonoTime::min();
};

}  // namespace framelock::rtp
