#include "hand_off/intake.h"

#include "io/interfaces.h"
#include "rtp/out/origin.h"
#include "rtp/sockets.h"
#include "show/address_kind.h"

namespace framelock::hand_off {
namespace {

/// Packets never stop coming, so to wake for each would cost more than it saves.
constexpr Duration kReadEvery = 2ms;
/// Well under the Framer's patience.
constexpr Duration kLongestRead = 50ms;
constexpr int kBufferBytes = 16 << 20;

}  // namespace

Intake::Intake(const Streams& streams, const std::string& output, const Address& listen,
               std::function<void(Frame)> sink)
    : listen_(listen), framer_(streams, output, std::move(sink)) {
  follow(streams);
  loop_.start("rtp in", std::bind_front(&Intake::poll, this));
}

void Intake::follow(const Streams& streams) {
  if (streams == followed_) return;
  followed_ = streams;
  std::map<Address, std::pair<std::size_t, std::size_t>> wanted;
  std::size_t stream = 0;
  const auto want = [&](const std::vector<Address>& legs) {
    for (std::size_t number = 0; const Address& to : legs) wanted[to] = {stream, number++};
    ++stream;
  };
  for (const Streams::Layer& layer : streams.layers) want(layer.legs);
  for (const Streams::Sound& sound : streams.sounds) want(sound.legs);

  const std::scoped_lock lock(mutex_);
  read_up_to(real_platform().now());
  std::erase_if(legs_, [&](const Leg& leg) { return !wanted.contains(leg.to); });
  for (const auto& [to, place] : wanted) {
    if (std::ranges::count(legs_, to, &Leg::to) > 0) continue;
    legs_.push_back(
        {rtp::open_input({.listen = to, .interface = is_multicast(to) ? interface_with(listen_) : ""}), to});
    // It has less right to a core than a gateway has, and so needs more room.
    for (const int option : {SO_RCVBUF, SO_RCVBUFFORCE})
      setsockopt(legs_.back().socket.fd(), SOL_SOCKET, option, &kBufferBytes, sizeof kBufferBytes);
  }
  for (Leg& leg : legs_) std::tie(leg.stream, leg.number) = wanted.at(leg.to);
}

MonoTime Intake::poll(MonoTime now) {
  const std::scoped_lock lock(mutex_);
  read_up_to(now);
  // If it was held up meanwhile, the legs that it read first would seem to have stopped.
  if (const MonoTime after = real_platform().now(); after - now > kLongestRead) read_up_to(now = after);
  framer_.poll(now);
  patched_frames_ = framer_.patched_frames();
  missed_frames_ = framer_.missed_frames();
  return now + kReadEvery;
}

void Intake::read_up_to(MonoTime now) {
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
}

}  // namespace framelock::hand_off
