#include "io/send_ring.h"

#include <net/if.h>
#include <poll.h>

#include <set>

#include "io/interfaces.h"
#include "io/udp.h"
#include "io/zero_copy.h"
#include "support/own_network.h"
#include "support/resident.h"

namespace framelock {
namespace {

constexpr std::size_t kPacketBytes = 1400;
constexpr std::size_t kBatchBytes = 40 * kPacketBytes;

Bytes fill(SendRing& ring, std::uint8_t value) {
  const MutableBytes batch = ring.room().first(kBatchBytes);
  std::ranges::fill(batch, value);
  return batch;
}

bool is_all(Bytes bytes, std::uint8_t value) {
  return std::cmp_equal(std::ranges::count(bytes, value), bytes.size());
}

struct Ledger final : Borrower {
  ssize_t send(int /*fd*/, const msghdr& /*message*/, SendRing& /*ring*/) override { return -1; }
  bool holds(std::size_t chunk) override { return held.contains(chunk); }
  void forget(std::size_t chunk) override { held.erase(chunk); }
  std::size_t expected_bytes() const override { return expected; }

  std::set<std::size_t> held;
  std::size_t expected = 0;
};

TEST(SendRing, TakesNoMemoryUntilItLendsAndTheSameAgainWhileLoansComeBack) {
  SendRing ring;
  for (int batch = 0; batch < 1000; ++batch) fill(ring, 1);
  EXPECT_EQ(ring.chunks(), 0);
  for (int batch = 0; batch < 1000; ++batch) {
    const Bytes bytes = fill(ring, batch);
    const SendRing::Loan loan = ring.lend(bytes);
    ASSERT_TRUE(is_all({loan.bytes, kBatchBytes}, batch));
    ASSERT_EQ(ring.lend(bytes).bytes, loan.bytes) << "a second path needs no second copy";
  }
  EXPECT_EQ(ring.chunks(), 1);
  const Bytes last = fill(ring, 1);
  EXPECT_EQ(ring.lend(last).bytes, last.data()) << "nor does the first, while the ring is in cache";
}

TEST(SendRing, TouchesAtTheStartWhatABorrowerExpectsToHold) {
  SendRing ring;
  Ledger ledger;
  ledger.expected = 3 * SendRing::kChunkBytes;
  ring.add(ledger);
  auto* const start = const_cast<std::uint8_t*>(ring.lend(fill(ring, 1)).bytes);
  EXPECT_EQ(resident_bytes(start, 8 * SendRing::kChunkBytes), ledger.expected);
}

TEST(SendRing, NeverWritesToAChunkThatIsHeld) {
  SendRing ring;
  Ledger ledger;
  ring.add(ledger);
  std::vector<SendRing::Loan> loans;
  for (int batch = 0; batch < 200; ++batch)
    ledger.held.insert(loans.emplace_back(ring.lend(fill(ring, batch))).chunk);
  const std::size_t chunks = ring.chunks();
  ledger.held.erase(2);
  for (int batch = 0; batch < 200; ++batch) ring.lend(fill(ring, 255));
  EXPECT_EQ(ring.chunks(), chunks);
  for (int batch = 0; const SendRing::Loan& loan : loans) {
    EXPECT_TRUE(is_all({loan.bytes, kBatchBytes}, batch) || loan.chunk == 2) << batch;
    ++batch;
  }
}

TEST(SendRing, LendsTheStartOfABatchToOnePathAndAllOfItToAnother) {
  SendRing ring;
  const Bytes batch = fill(ring, 1);
  const Bytes start = batch.first(kBatchBytes - 5 * kPacketBytes);
  const SendRing::Loan loan = ring.lend(start);
  EXPECT_EQ(ring.lend(batch).bytes, loan.bytes);
  EXPECT_EQ(ring.lend(start).bytes, loan.bytes);
  ring.lend(fill(ring, 2));
  EXPECT_TRUE(is_all({loan.bytes, kBatchBytes}, 1));
}

TEST(SendRing, LendsOnlyTheBatchInItsRoomAndNoSmallOne) {
  SendRing ring;
  const Bytes batch = fill(ring, 1);
  EXPECT_TRUE(ring.may_lend(batch));
  EXPECT_FALSE(ring.may_lend(batch.first(kPacketBytes)));
  EXPECT_FALSE(ring.may_lend(Buffer(batch.begin(), batch.end())));
}

TEST(ZeroCopy, SendsThatTheKernelRefusesToLockHoldNothingThenOrLater) {
  rlimit limit{};
  if (getrlimit(RLIMIT_MEMLOCK, &limit) != 0 || limit.rlim_cur < 1U << 20)
    GTEST_SKIP() << "This machine does not let users lock 1 MiB.";
  in_own_network([&] {
    const Address to = Address::parse("127.0.0.1:7000").value();
    const UdpSocket sender(Address::parse("127.0.0.1:9000").value());
    ZeroCopy zero_copy(sender.fd());
    SendRing ring;
    ring.add(zero_copy);
    const auto send = [&] {
      sender.send({1, to, ring.room().first(kPacketBytes), kPacketBytes}, {},
                  [&](int fd, const msghdr& message) { return zero_copy.send(fd, message, ring); });
    };
    const rlimit none{0, limit.rlim_max};
    setrlimit(RLIMIT_MEMLOCK, &none);
    send();
    EXPECT_FALSE(zero_copy.holds(0));

    setrlimit(RLIMIT_MEMLOCK, &limit);
    for (int batch = 0; batch < 30'000; ++batch) send();  // It tries again among these.
    for (int look = 0; look < 100 && zero_copy.holds(0); ++look) poll(nullptr, 0, 100);
    EXPECT_FALSE(zero_copy.holds(0));
  });
}

// Packets wait in the kernel until their neighbour's address is known.
TEST(ZeroCopy, APacketThatWaitsInTheKernelOutlastsManyLapsOfTheRing) {
  if (rlimit limit{}; getrlimit(RLIMIT_MEMLOCK, &limit) != 0 || limit.rlim_cur < 1U << 20)
    GTEST_SKIP() << "This machine does not let users lock 1 MiB.";
  in_own_network([] {
    ip("link set wan-end address 02:00:00:00:00:02\n ntable change name ndisc_cache dev wan mcast_probes "
       "100");
    const Address to = Address::parse("[fd01::2]:7000").value();
    const UdpSocket receiver(Address::parse("[::]:7000").value());
    const UdpSocket sender(Address::parse("[fd01::1]:9000").value());
    ZeroCopy zero_copy(sender.fd());
    SendRing ring(2);
    ring.add(zero_copy);
    const auto send = [&](std::uint8_t value) {
      ASSERT_TRUE(
          sender.send({1, to, fill(ring, value), kPacketBytes}, {},
                      [&](int fd, const msghdr& message) { return zero_copy.send(fd, message, ring); }));
    };
    const auto lap = [&](Ledger* ledger) {
      for (int batch = 0; batch < 200; ++batch) {
        const std::size_t chunk = ring.lend(fill(ring, 0xee)).chunk;
        if (ledger != nullptr) ledger->held.insert(chunk);
      }
    };
    send(1);
    ASSERT_TRUE(zero_copy.holds(0));
    lap(nullptr);
    EXPECT_TRUE(zero_copy.holds(0));

    Ledger keeps_all;
    ring.add(keeps_all);
    lap(&keeps_all);
    EXPECT_FALSE(zero_copy.holds(0)) << "the ring never met its limit";
    ring.remove(keeps_all);
    send(2);
    EXPECT_TRUE(zero_copy.holds(0) || zero_copy.holds(1));

    ip("address add fd01::2/128 dev wan-end nodad");
    // The kernel adds its local route a moment later, and would drop the packets until then.
    for (int look = 0; look < 1000 && routed_interface(to) != if_nametoindex("lo"); ++look)
      poll(nullptr, 0, 10);
    ASSERT_EQ(routed_interface(to), if_nametoindex("lo"));
    ip("neighbour replace fd01::2 dev wan lladdr 02:00:00:00:00:02");
    Buffer heard;
    ReceiveSpace space;
    for (pollfd ready{receiver.fd(), POLLIN};
         heard.size() < 2 * kBatchBytes && poll(&ready, 1, 10'000) == 1;) {
      receiver.receive(space, [&](const Batch& batch, Duration /*age*/) {
        heard.insert(heard.end(), batch.bytes.begin(), batch.bytes.end());
      });
    }
    ASSERT_EQ(heard.size(), 2 * kBatchBytes);
    EXPECT_TRUE(is_all(Bytes(heard).first(kBatchBytes), 1));
    EXPECT_TRUE(is_all(Bytes(heard).last(kBatchBytes), 2));
    const auto is_held = [&] { return zero_copy.holds(0) || zero_copy.holds(1); };
    for (int look = 0; look < 1000 && is_held(); ++look) poll(nullptr, 0, 10);
    EXPECT_FALSE(is_held());
  });
}

}  // namespace
}  // namespace framelock
