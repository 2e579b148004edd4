// TSL UMD v5, the protocol of tally lamps and under-monitor displays.
#pragma once

#include "tally/lamps.h"
#include "wire/bytes.h"

namespace framelock {

/// One datagram, for one display of screen 0.
Buffer tsl_display(std::size_t index, Lamp lamp, const std::string& text);

/// What one listener has been told. Each call returns the datagrams to send it.
class Displays {
 public:
  /// `sources` are in the order of their displays. Unless it `knows_all`, it leaves alone the lamps that it
  /// has not lit itself, but to turn them red: someone who knows better may have lit them.
  std::vector<Buffer> set(const Show& show, const std::vector<Id>& sources, const Lamps& lamps,
                          bool knows_all);
  /// Says every display again once in each `period`, evenly spread.
  std::vector<Buffer> refresh(MonoTime now, Duration period, const Show& show,
                              const std::vector<Id>& sources);

 private:
  Buffer datagram(const Show& show, const std::vector<Id>& sources, std::size_t index) const;

  std::vector<Lamp> told_;
  bool knows_all_ = false;
  std::size_t refreshed_ = 0;
  MonoTime next_refresh_;
};

}  // namespace framelock
