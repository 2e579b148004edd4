// The sockets and the thread around a Framer.
#pragma once

#include <mutex>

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

  /// Listens at these legs from now on. The streams must have the formats that they had. It throws likewise.
  void follow(const Streams& streams);

  // Any thread may ask.
  std::uint64_t missed_frames() const { return missed_frames_; }
  std::uint64_t patched_frames() const { return patched_frames_; }

 private:
  struct Leg {
    UdpSocket socket;
    Address to;
    std::size_t stream = 0;
    std::size_t number = 0;
  };

  MonoTime poll(MonoTime now);
  void read_up_to(MonoTime now);

  const Address listen_;
  Streams followed_;
  std::mutex mutex_;  ///< Over the framer and the legs.
  Framer framer_;
  std::vector<Leg> legs_;
  ReceiveSpace space_;
  std::atomic<std::uint64_t> patched_frames_ = 0;
  std::atomic<std::uint64_t> missed_frames_ = 0;
  Loop loop_;
};

}  // namespace framelock::hand_off
