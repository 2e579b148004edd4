#include "hand_off/intake.h"

#include "io/interfaces.h"
#include "rtp/origin.h"
#include "rtp/sockets.h"
#include "show/address_kind.h"

namespace framelock::hand_off {
namespace {

/// Packets never stop coming, so to wake for each would cost more than it saves.
constexpr Duration kReadEvery = 2ms;
constexpr int kBufferBytes = 16 << 20;

}  // namespace

Intake::Intake(const Streams& streams, const std::string& output, const Address& listen,
               std::function<void(Frame)> sink)
    : framer_(streams, output, std::move(sink)) {
  std::size_t stream = 0;
  const auto open = [&](const std::vector<Address>& legs) {
    for (std::size_t number = 0; const Address& to : legs) {
      legs_.push_back(
          {rtp::open_input({.listen = to, .interface = is_multicast(to) ? interface_with(listen) : ""}),
           stream, number++});
      // It has less right to a core than a gateway has, and so needs more room.
      for (const int option : {SO_RCVBUF, SO_RCVBUFFORCE})
        setsockopt(legs_.back().socket.fd(), SOL_SOCKET, option, &kBufferBytes, sizeof kBufferBytes);
    }
    ++stream;
  };
  for (const Streams::Layer& layer : streams.layers) open(layer.legs);
  for (const Streams::Sound& sound : streams.sounds) open(sound.legs);
  loop_.start("rtp in", std::bind_front(&Intake::poll, this));
}

MonoTime Intake::poll(MonoTime now) {
  for (const Leg& leg : legs_) {
    // It stops at `now`, so that a flood on one port cannot hold the others up for good.
    MonoTime arrival = MonoTime::min();
    const auto take = [&](const Batch& batch, Duration age) {
      arrival = real_platform().now() - age;
      batch.for_each_packet(
          [&](Bytes datagram) { framer_.receive(arrival, leg.stream, leg.number, datagram); });
    };
    while (leg.socket.receive(space_, take) >= ReceiveSpace::kBatches && arrival < now) continue;
  }
  framer_.poll(now);
  patched_frames_ = framer_.patched_frames();
  return now + kReadEvery;
}

}  // namespace framelock::hand_off
