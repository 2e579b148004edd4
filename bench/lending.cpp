// What a sender's thread pays for a batch that the kernel copies, and for one that it lends (io/zero_copy.h).
// Usage: lending ADDRESS:PORT. Loopback always copies, so give it an address behind a card of your own.
#include <fmt/core.h>

#include <ctime>

#include "io/udp.h"
#include "io/zero_copy.h"

namespace framelock {
namespace {

constexpr std::size_t kPacketBytes = 1472;

Duration thread_time() {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return used.tv_sec * 1s + used.tv_nsec * 1ns;
}

Duration cost_of_a_send(const Address& to, std::size_t packets, int paths, bool lends) {
  constexpr int kBatches = 20'000;
  const UdpSocket socket(Address{.v6 = to.v6});
  ZeroCopy zero_copy(socket.fd());
  SendRing ring;
  ring.add(zero_copy);
  UdpSocket::Sendmsg lend;
  if (lends) lend = [&](int fd, const msghdr& message) { return zero_copy.send(fd, message, ring); };
  const Duration start = thread_time();
  for (int batch = 0; batch < kBatches; ++batch) {
    const MutableBytes bytes = ring.room().first(packets * kPacketBytes);
    std::ranges::fill(bytes, batch);
    for (int path = 0; path < paths; ++path) socket.send({kLan, to, bytes, kPacketBytes}, {}, lend);
    if (batch % 4 == 0) zero_copy.collect();
  }
  return (thread_time() - start) / kBatches / paths;
}

}  // namespace
}  // namespace framelock

int main(int argc, char** argv) {
  using namespace framelock;
  const auto to = argc == 2 ? Address::parse(argv[1]) : std::nullopt;
  if (!to) {
    fmt::print(stderr, "usage: lending ADDRESS:PORT\n");
    return 2;
  }
  for (const std::size_t packets : {9, 22, 44}) {
    for (const int paths : {1, 4}) {
      fmt::print("{} packets on {} paths: {} ns copied, {} ns lent\n", packets, paths,
                 cost_of_a_send(*to, packets, paths, false).count(),
                 cost_of_a_send(*to, packets, paths, true).count());
    }
  }
}
