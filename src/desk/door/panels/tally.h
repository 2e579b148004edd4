#pragma once

#include "desk/door/doorway.h"
#include "io/udp.h"

namespace framelock {

enum class Lamp : std::uint8_t { kOff, kRed, kGreen };

/// One TSL UMD v5 datagram, for one display of screen 0.
Buffer tsl_display(std::size_t index, Lamp lamp, const std::string& text);

/// Tells each listener of a change at once, and of every lamp again each second.
class Tally {
 public:
  explicit Tally(Doorway& way);

 private:
  void update();
  bool send(const Address& to, Bytes datagram);
  std::map<Id, Lamp> lit_cameras(const Snapshot& snapshot, const TallyConfig& listener);

  Doorway& way_;
  std::map<bool, UdpSocket> sockets_;  ///< By whether it is IPv6.
  std::map<Address, std::vector<Lamp>> told_;
  std::size_t updates_ = 0;
};

}  // namespace framelock
