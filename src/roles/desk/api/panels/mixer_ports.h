#pragma once

#include "desk/api/api_context.h"
#include "io/udp.h"

namespace framelock {

/// Listens where the show's mixers send their tally, and hands each datagram to the desk.
class MixerPorts {
 public:
  MixerPorts(ApiContext& context, Desk& desk);

 private:
  void follow_show();
  void receive();

  ApiContext& context_;
  Desk& desk_;
  std::map<Address, std::optional<UdpSocket>> sockets_;  ///< Empty while the port cannot be had.
  ReceiveSpace space_;
};

}  // namespace framelock
