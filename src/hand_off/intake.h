// The sockets and the thread around a Framer.
#pragma once

#include "hand_off/framer.h"
#include "io/loop.h"
#include "io/udp.h"

namespace framelock::hand_off {

class Intake {
 public:
  /// Groups are joined on the interface that has `listen`. Throws std::system_error if a port is taken.
  /// `output` is as for the Framer.
  Intake(const Streams& streams, const std::string& output, const Address& listen,
         std::function<void(Frame)> sink);

  /// Any thread may ask.
  std::uint64_t patched_frames() const { return patched_frames_; }

 private:
  struct Leg {
    UdpSocket socket;
    std::size_t stream = 0;
    std::size_t number = 0;
  };

  MonoTime poll(MonoTime now);

  Framer framer_;
  std::vector<Leg> legs_;
  ReceiveSpace space_;
  std::atomic<std::uint64_t> patched_frames_ = 0;
  Loop loop_;
};

}  // namespace framelock::hand_off
