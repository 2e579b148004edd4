// The process and the layer, on real sockets. A busy machine can make a packet late, so only "never early" is
// timed.
#include "drill/emulator/process.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/wait.h>

#include <csignal>
#include <numeric>
#include <set>
#include <thread>

#include "drill/emulator/front.h"
#include "drill/link_layer/doorbell.h"
#include "drill/link_layer/link_layer.h"
#include "impairment/network_model.h"
#include "io/send_ring.h"
#include "io/udp.h"
#include "time/rate.h"
#include "wire/quiet.h"

namespace framelock {
namespace {

using Kind = NetworkEvent::Kind;

constexpr Id kVenueSite{1};
constexpr Id kHubSite{2};
constexpr Id kFarHubSite{3};
enum Who : std::size_t { kVenue, kRouter, kNeighbour, kFarRouter };
constexpr std::size_t kPacketBytes = 200;

Address address_of(std::size_t who, Path path, bool front) {
  static const int kPid = getpid();
  return *Address::parse(fmt::format("127.{}.{}.{}:{}", 128 + (kPid >> 8 & 63), kPid & 255, who + 1,
                                     (front ? 21'000 : 22'000) + 10 * path));
}

/// A packet is its number, over and over.
Buffer packet_of(std::uint32_t number, std::size_t size = kPacketBytes) {
  Buffer bytes(size);
  for (std::size_t at = 0; at < size; ++at) bytes[at] = static_cast<std::uint8_t>(number >> (at % 4 * 8));
  return bytes;
}

struct Heard {
  Buffer bytes;
  Address from;
  MonoTime at;
  bool batched = false;

  std::uint32_t number() const {
    std::uint32_t value = 0;
    std::copy_n(bytes.begin(), std::min(bytes.size(), sizeof value), reinterpret_cast<std::uint8_t*>(&value));
    return value;
  }
  bool intact() const { return bytes == packet_of(number()); }
};

/// A worker's port of one node.
class End {
 public:
  explicit End(Who who, Path path = 1, drill::LinkLayer* layer = nullptr) : who_(who), path_(path) {
    open(layer);
  }

  void open(drill::LinkLayer* layer) {
    const Address bind = address_of(who_, path_, false).plus(1);
    socket_.reset();
    socket_.emplace(bind, UdpOptions{.layer = layer != nullptr ? layer->under(bind) : nullptr});
  }
  const UdpSocket& socket() const { return socket_.value(); }

  void send(Who to, Bytes bytes, std::size_t packet_bytes) {
    ASSERT_TRUE(socket().send({path_, address_of(to, path_, true).plus(1), bytes, packet_bytes}));
  }

  /// Sends numbered packets in batches of 20.
  void send_numbers(Who to, std::uint32_t count) {
    for (std::uint32_t first = 0; first < count; first += 20) {
      Buffer batch;
      for (std::uint32_t number = first; number < first + 20; ++number) {
        const Buffer packet = packet_of(number);
        batch.insert(batch.end(), packet.begin(), packet.end());
        sent_at.push_back(emulator_time());
      }
      send(to, batch, kPacketBytes);
    }
  }

  /// Waits long for `expected` packets, and then briefly for any that should not come.
  std::vector<Heard> hear(std::size_t expected) {
    std::vector<Heard> heard;
    for (pollfd ready{socket().ready_fd(), POLLIN};
         poll(&ready, 1, heard.size() < expected ? 10'000 : 100) > 0;) {
      socket().receive(space_, [&](const Batch& batch, Duration age) {
        const MonoTime at = emulator_time() - age;
        if (batch.bytes.empty()) heard.push_back({{}, batch.peer, at});
        batch.for_each_packet([&](Bytes packet) {
          heard.push_back(
              {{packet.begin(), packet.end()}, batch.peer, at, packet.size() < batch.bytes.size()});
        });
      });
    }
    return heard;
  }

  std::vector<MonoTime> sent_at;

 private:
  Who who_;
  Path path_;
  std::optional<UdpSocket> socket_;
  ReceiveSpace space_;
};

class EmulatorTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove(plan_file); }

  void launch(LinkSettings settings, std::vector<NetworkEvent> events = {}) {
    plan.network.events = std::move(events);
    const std::array sites{kVenueSite, kHubSite, kHubSite, kFarHubSite};
    for (std::size_t who = 0; who < sites.size(); ++who) {
      EmulatedNode& node = plan.nodes.emplace_back(EmulatedNode{id(who), sites.at(who), who != kVenue});
      node.inbound_mbps = inbound_mbps;
      for (const Path path : {kLan, Path{1}})
        node.paths.push_back({address_of(who, path, true), address_of(who, path, false)});
    }
    for (const Id other : {kVenueSite, kFarHubSite}) {
      for (const LinkName name : {LinkName{other, kHubSite}, LinkName{kHubSite, other}}) {
        settings.name = name;
        plan.network.links.push_back(settings);
      }
    }
    emulate();
  }

  void emulate() {
    if (!is_layer) {
      emulator.emplace(FRAMELOCK_PROGRAM, plan, plan_file);
      return;
    }
    layer = std::make_unique<drill::LinkLayer>(board.emplace(plan).handle());
    for (End* end : {&venue, &router}) end->open(layer.get());
  }
  EmulatorReport report() { return is_layer ? board->report() : emulator->report(); }
  EmulatorReport finish() { return is_layer ? board->report() : emulator->finish(); }

  void start(LinkSettings settings, std::vector<NetworkEvent> events = {}) {
    launch(settings, std::move(events));
    set_zero();
  }

  void set_zero() {
    if (is_layer) return board->start(emulator_time());
    emulator->start(ShowTime(emulator_time().time_since_epoch() + tai_ahead_of_utc()));
    emulator->report();
  }

  /// The only used link's counters, once all that was sent has reached the emulator.
  TrafficCounters settled(std::uint64_t sent) {
    for (const MonoTime deadline = emulator_time() + 10s; emulator_time() < deadline; poll(nullptr, 0, 5)) {
      for (const TrafficCounters& link : report().links) {
        if (std::accumulate(link.packets.begin(), link.packets.end(), std::uint64_t{}) == sent) return link;
      }
    }
    ADD_FAILURE() << "the counters never added up to " << sent;
    return {};
  }

  static Id id(std::size_t who) { return static_cast<Id>(100 + who); }

  double inbound_mbps = 0;
  EmulatorPlan plan;
  std::filesystem::path plan_file = testing::TempDir() + fmt::format("emulator-{}.plan", getpid());
  std::optional<EmulatorProcess> emulator;
  bool is_layer = false;
  std::optional<drill::Board> board;
  std::unique_ptr<drill::LinkLayer> layer;
  End venue{kVenue};
  End router{kRouter};
};

class LinkLayerTest : public EmulatorTest {
 protected:
  void SetUp() override {
    is_layer = true;
    const EmulatedNode node{.paths = {{address_of(kVenue, 1, true)}}};
    if (const std::string obstacle = drill::why_no_layer({.nodes = {node}}); !obstacle.empty())
      GTEST_SKIP() << obstacle;
  }
};

TEST_F(LinkLayerTest, AQuietPacketRingsNoDoorbellAndIsReadInItsTurn) {
  start({.delay = 5ms});
  const auto control_of = [&](Who who) {
    const Address bind = address_of(who, 1, false);
    return UdpSocket(bind, {.layer = layer->under(bind)});
  };
  const UdpSocket from = control_of(kVenue);
  const UdpSocket to = control_of(kRouter);
  const auto rings_for = [&](std::uint8_t mark, int timeout_ms) {
    Buffer packet(kPacketBytes, kWireVersion);
    packet.at(kQuietByteAt) = mark;
    from.send({1, address_of(kRouter, 1, true), packet, packet.size()});
    pollfd ready{to.ready_fd(), POLLIN};
    return poll(&ready, 1, timeout_ms) == 1;
  };
  EXPECT_FALSE(rings_for(kQuietMask, 100));
  EXPECT_TRUE(rings_for(0, 10'000));
  ReceiveSpace space;
  std::vector<bool> were_quiet;
  to.receive(space,
             [&](const Batch& batch, Duration /*age*/) { were_quiet.push_back(is_quiet(batch.bytes)); });
  EXPECT_EQ(were_quiet, (std::vector{true, false}));
}

TEST_F(LinkLayerTest, LentPacketsNeverChangeWhileTheyWaitAndTheirChunksComeBack) {
  start({.delay = 1ms});
  constexpr std::size_t kBytes = 1400;
  constexpr std::uint32_t kInBatch = 40;
  const auto under = layer->under(address_of(kVenue, 1, false).plus(1));
  Borrower& borrower = under->borrower();
  SendRing ring(2);
  ring.add(borrower);
  std::uint32_t sent = 0;
  const auto send_and_hear = [&](std::uint32_t batches) {
    for (std::uint32_t batch = 0; batch < batches; ++batch) {
      const MutableBytes room = ring.room().first(kInBatch * kBytes);
      for (std::size_t at = 0; at < room.size(); at += kBytes)
        std::ranges::copy(packet_of(sent++, kBytes), &room[at]);
      // However slow this machine is, the router must not pass for stopped.
      drill::Doorbell(*board, 3).reset(emulator_time() + 1h);
      venue.socket().send({1, address_of(kRouter, 1, true).plus(1), room, kBytes}, {},
                          [&](int fd, const msghdr& message) { return borrower.send(fd, message, ring); });
    }
    const bool was_lent = ring.chunks() > 0 && borrower.holds(0);
    std::uint32_t next = sent - batches * kInBatch;
    for (const Heard& heard : router.hear(std::size_t{batches} * kInBatch))
      EXPECT_TRUE(heard.bytes == packet_of(next++, kBytes)) << "packet " << next - 1;
    EXPECT_EQ(next, sent);
    return was_lent;
  };
  send_and_hear(1);  // It opens the line.
  // Over a lap of the ring waits at once, and fits the router's socket.
  EXPECT_TRUE(send_and_hear(100));
  EXPECT_FALSE(borrower.holds(0) || borrower.holds(1));
}

TEST_F(LinkLayerTest, PacketsThatJitterScattersAreLentTooAndComeWhole) {
  start({}, {{.kind = Kind::kJitter, .site = kHubSite, .extra = 20ms}});
  constexpr std::size_t kBytes = 1400;
  constexpr std::uint32_t kInBatch = 40;
  const auto under = layer->under(address_of(kVenue, 1, false).plus(1));
  Borrower& borrower = under->borrower();
  SendRing ring;
  ring.add(borrower);
  const MutableBytes room = ring.room().first(kInBatch * kBytes);
  for (std::uint32_t number = 0; number < kInBatch; ++number)
    std::ranges::copy(packet_of(number, kBytes), &room[number * kBytes]);
  venue.socket().send({1, address_of(kRouter, 1, true).plus(1), room, kBytes}, {},
                      [&](int fd, const msghdr& message) { return borrower.send(fd, message, ring); });
  EXPECT_TRUE(ring.chunks() > 0 && borrower.holds(0));
  std::vector<Heard> heard = router.hear(kInBatch);
  ASSERT_EQ(heard.size(), kInBatch);
  std::ranges::sort(heard, {}, &Heard::number);
  for (std::uint32_t number = 0; number < kInBatch; ++number)
    EXPECT_TRUE(heard[number].bytes == packet_of(number, kBytes)) << "packet " << number;
  EXPECT_FALSE(borrower.holds(0));
}

// Senders copy for a thread whose doorbell has long been ringing, since it may never give anything back.
TEST_F(LinkLayerTest, AThreadThatIsBehindShowsThatItStillReads) {
  start({.delay = 1ms});
  venue.send_numbers(kRouter, 1000);
  std::this_thread::sleep_for(100ms);
  const MonoTime before = emulator_time();
  ReceiveSpace space;
  const std::size_t batches = router.socket().receive(space, [](const Batch&, Duration) {});
  EXPECT_GE(drill::Doorbell(*board, 3).time(), before - 1us);
  EXPECT_EQ(router.hear(1000 - 20 * batches).size(), 1000 - 20 * batches);
}

class EitherForm : public LinkLayerTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    if (GetParam()) LinkLayerTest::SetUp();
  }
};
INSTANTIATE_TEST_SUITE_P(Emulator, EitherForm, testing::Bool(),
                         [](const auto& form) { return form.param ? "Layer" : "Process"; });

bool in_order(const std::vector<Heard>& heard) {
  return std::is_sorted(heard.begin(), heard.end(),
                        [](const Heard& a, const Heard& b) { return a.number() < b.number(); });
}

TEST_P(EitherForm, DeliversInOrderNeverEarlyAndCountsExactlyWhatItDid) {
  start({.delay = 30ms, .jitter = 5ms, .loss = 0.1, .loss_burst = 4});
  venue.send_numbers(kRouter, 1000);
  const TrafficCounters link = settled(1000);
  const auto heard = router.hear(link.count(Drop::kNone));
  EXPECT_EQ(heard.size(), link.count(Drop::kNone));
  EXPECT_EQ(heard.size(), 1000 - link.count(Drop::kLoss));
  EXPECT_NEAR(static_cast<double>(heard.size()), 900, 70);
  EXPECT_TRUE(in_order(heard));
  EXPECT_TRUE(std::any_of(heard.begin(), heard.end(), std::mem_fn(&Heard::batched)));
  for (const Heard& packet : heard) {
    ASSERT_TRUE(packet.intact());
    ASSERT_GE(packet.at - venue.sent_at.at(packet.number()), 30ms);
    ASSERT_EQ(packet.from, address_of(kVenue, 1, true).plus(1));
  }
  const EmulatorReport report = finish();
  EXPECT_EQ(report.wan_bytes, 1000 * (kPacketBytes + 28));
  EXPECT_EQ(report.hub_bytes + report.emulator_dropped + report.strays, 0);
  EXPECT_EQ(report.late_max > 0ns, !is_layer);
}

TEST_P(EitherForm, DelaysWhatOneMachineGetsOnItsLan) {
  start({}, {{.kind = Kind::kDelay, .extra = 30ms, .nodes = {id(kRouter)}, .inbound = true}});
  End sick(kRouter, kLan, layer.get());
  End neighbour(kNeighbour, kLan, layer.get());
  neighbour.send_numbers(kRouter, 100);
  const auto heard = sick.hear(100);
  ASSERT_EQ(heard.size(), 100);
  for (const Heard& packet : heard) ASSERT_GE(packet.at - neighbour.sent_at.at(packet.number()), 30ms);
}

TEST_P(EitherForm, CountsBytesByDirectionFromTheZeroOn) {
  launch({}, {{.kind = Kind::kCut, .site = kFarHubSite}});
  End far(kFarRouter, 1, layer.get());
  router.send_numbers(kFarRouter, 20);
  EXPECT_EQ(far.hear(20).size(), 20);
  set_zero();
  router.send_numbers(kFarRouter, 40);
  router.send_numbers(kVenue, 20);
  EXPECT_EQ(venue.hear(20).size(), 20);
  EXPECT_EQ(settled(40).count(Drop::kCut), 40);
  EXPECT_TRUE(far.hear(0).empty());
  const EmulatorReport report = finish();
  EXPECT_EQ(report.hub_bytes, 40 * (kPacketBytes + 28));
  EXPECT_EQ(report.wan_bytes, 0);
}

TEST_P(EitherForm, KeepsTheEdgesOfPacketsOfEverySize) {
  start({.delay = 5ms, .mtu = 1400});
  std::vector<Buffer> expected;
  for (const std::size_t size : {100, 100, 40, 100, 0, 0, 1, 1372, 1373, 1372, 100}) {
    const Buffer packet = packet_of(static_cast<std::uint32_t>(expected.size()), size);
    venue.send(kRouter, packet, size);
    if (size <= 1372) expected.push_back(packet);
  }
  for (int batch = 0; batch < 2; ++batch) {
    venue.send(kRouter, packet_of(7, 240), 100);
    expected.insert(expected.end(), {packet_of(7, 100), packet_of(7, 100), packet_of(7, 40)});
  }
  std::vector<Buffer> heard;
  for (const Heard& packet : router.hear(expected.size())) heard.push_back(packet.bytes);
  EXPECT_EQ(heard, expected);
}

TEST_P(EitherForm, ReordersAndDuplicatesPacketsInsideABatch) {
  start({}, {{.kind = Kind::kJitter, .site = kHubSite, .extra = 100ms},
             {.kind = Kind::kDuplicate, .site = kHubSite, .share = 0.2}});
  venue.send_numbers(kRouter, 100);
  const TrafficCounters link = settled(100);
  const auto heard = router.hear(100 + link.duplicated);
  EXPECT_GT(link.duplicated, 0);
  EXPECT_EQ(heard.size(), 100 + link.duplicated);
  std::vector<Heard> first_batch;
  std::copy_if(heard.begin(), heard.end(), std::back_inserter(first_batch),
               [](const Heard& packet) { return packet.number() < 20; });
  EXPECT_GE(first_batch.size(), 20);
  EXPECT_FALSE(in_order(first_batch));
}

TEST_P(EitherForm, CorruptsExactlyThePacketsThatItCounts) {
  start({}, {{.kind = Kind::kCorrupt, .site = kHubSite, .share = 0.2}});
  venue.send_numbers(kRouter, 200);
  const auto heard = router.hear(200);
  const auto intact = std::count_if(heard.begin(), heard.end(), std::mem_fn(&Heard::intact));
  EXPECT_EQ(200 - intact, settled(200).corrupted);
  EXPECT_LT(intact, 200);
}

TEST_P(EitherForm, ALimitSpacesABatchOut) {
  start({},
        {{.kind = Kind::kLimit, .site = kVenueSite, .mbps = 1.824, .queue = 9500us}});  // A packet each ms.
  venue.send_numbers(kRouter, 20);
  const auto heard = router.hear(10);
  ASSERT_EQ(heard.size(), 10);
  for (const Heard& packet : heard) EXPECT_GE(packet.at - venue.sent_at[0], 1ms * (packet.number() + 1));
  EXPECT_EQ(settled(20).count(Drop::kQueueFull), 10);
}

TEST_P(EitherForm, IsolatesANodeOnItsLanToo) {
  launch({}, {{.kind = Kind::kIsolate, .nodes = {id(kRouter)}}});
  End inside(kRouter, kLan, layer.get());
  End neighbour(kNeighbour, kLan, layer.get());
  inside.send_numbers(kNeighbour, 20);
  EXPECT_EQ(neighbour.hear(20).size(), 20);
  set_zero();
  inside.send_numbers(kNeighbour, 20);
  neighbour.send_numbers(kRouter, 20);
  venue.send_numbers(kRouter, 20);
  EXPECT_EQ(settled(20).count(Drop::kIsolated), 20);
  EXPECT_EQ(neighbour.hear(0).size() + inside.hear(0).size() + router.hear(0).size(), 0);
}

/// A batch of full size, whose packets are numbered from `first`.
constexpr std::size_t kFullBytes = 1452;
constexpr std::uint32_t kFullPackets = 45;
Buffer full_batch(std::uint32_t first) {
  Buffer batch;
  for (std::uint32_t number = first; number < first + kFullPackets; ++number)
    std::ranges::copy(packet_of(number, kFullBytes), std::back_inserter(batch));
  return batch;
}

TEST_P(EitherForm, GivesTwoSendersOnOneLinkTheModelsOwnSeriesOfFates) {
  start({.delay = 10ms, .loss = 0.1, .loss_burst = 8},
        {{.kind = Kind::kDuplicate, .site = kHubSite, .share = 0.1},
         {.kind = Kind::kCorrupt, .share = 0.1, .nodes = {id(kVenue)}, .inbound = true}});
  End neighbour(kNeighbour, 1, layer.get());
  NetworkModel model(plan.network);
  model.start({});
  std::multiset<std::string> expected;
  for (std::uint32_t batch = 0; batch < 20; ++batch) {
    (batch % 2 == 0 ? router : neighbour).send(kVenue, full_batch(batch * kFullPackets), kFullBytes);
    Passage passage = model.passage({}, id(kRouter), id(kVenue), 1, model.link({kHubSite, kVenueSite}));
    for (std::uint32_t place = 0; place < kFullPackets; ++place) {
      const Fate fate = passage.carry(kFullBytes);
      Buffer packet = packet_of(batch * kFullPackets + place, kFullBytes);
      packet[fate.corrupt_at] ^= fate.corrupt_mask;
      for (int copy = 0; copy < fate.copies; ++copy) expected.emplace(packet.begin(), packet.end());
    }
  }
  std::multiset<std::string> heard;
  for (const Heard& packet : venue.hear(expected.size()))
    heard.emplace(packet.bytes.begin(), packet.bytes.end());
  EXPECT_TRUE(heard == expected);
}

TEST_P(EitherForm, TwoSendersShareALimitsQueue) {
  start({}, {{.kind = Kind::kLimit, .site = kHubSite, .mbps = 1.824e-4, .queue = 90s}});  // A packet in 10 s.
  router.send_numbers(kVenue, 20);
  End(kNeighbour, 1, layer.get()).send_numbers(kVenue, 20);
  EXPECT_EQ(settled(40).count(Drop::kQueueFull), 30);
}

TEST_P(EitherForm, LargeBatchesAreNeverEarlyAndPassThoseThatAStepStillHolds) {
  launch({.delay = 20ms}, {{.kind = Kind::kDelay, .lasts = 1s, .site = kHubSite, .extra = 3s}});
  venue.send(kRouter, full_batch(0), kFullBytes);
  ASSERT_EQ(router.hear(kFullPackets).size(), kFullPackets);
  set_zero();
  venue.send(kRouter, full_batch(2 * kFullPackets), kFullBytes);
  std::this_thread::sleep_for(1s);
  const MonoTime sent = emulator_time();
  for (const std::uint32_t first : {0U, kFullPackets}) venue.send(kRouter, full_batch(first), kFullBytes);
  pollfd ready{router.socket().ready_fd(), POLLIN};
  poll(&ready, 1, 10'000);
  EXPECT_GE(emulator_time() - sent, 20ms);
  const auto heard = router.hear(std::size_t{3} * kFullPackets);
  ASSERT_EQ(heard.size(), 3 * kFullPackets);
  for (std::uint32_t number = 0; number < heard.size(); ++number)
    ASSERT_EQ(heard[number].bytes, packet_of(number, kFullBytes));
}

TEST_F(LinkLayerTest, WhatADeadSenderHadSentStillArrives) {
  start({.delay = 200ms});
  const pid_t sender = fork();
  if (sender == 0) {
    venue.send_numbers(kRouter, 100);
    raise(SIGKILL);
  }
  waitpid(sender, nullptr, 0);
  EXPECT_EQ(router.hear(100).size(), 100);
}

TEST_F(LinkLayerTest, ALineIsOpenedAsTheFirstLargeBatchIsSentAndNotWhenItArrives) {
  start({.delay = 100s});
  venue.send(kRouter, full_batch(0), kFullBytes);
  pollfd ready{router.socket().ready_fd(), POLLIN};
  ASSERT_EQ(poll(&ready, 1, 10'000), 1);
  ReceiveSpace space;
  EXPECT_EQ(router.socket().receive(space, [](const Batch&, Duration) {}), 0);
  EXPECT_NE(board->number(drill::Board::Kind::kLine, 3, drill::line_from(kVenueSite, 1)), 0);
}

TEST_F(LinkLayerTest, ANodeThatAsksEarlyGetsNothing) {
  start({.delay = 100s});
  ReceiveSpace space;
  for (int batch = 0; batch < 3; ++batch) {
    venue.send(kRouter, full_batch(0), kFullBytes);
    std::this_thread::sleep_for(1ms);
    EXPECT_EQ(router.socket().receive(space, [](const Batch&, Duration) {}), 0);
  }
}

TEST_F(LinkLayerTest, APausedNodeKeepsAsMuchAsItsOwnSocketWould) {
  start({.delay = 5ms});
  constexpr std::uint32_t kBatches = 200;
  End bare(kFarRouter);
  const UdpSocket direct(address_of(9, 1, false));
  for (std::uint32_t batch = 0; batch < kBatches; ++batch) {
    const Buffer bytes = full_batch(batch * kFullPackets);
    venue.send(kRouter, bytes, kFullBytes);
    direct.send({1, address_of(kFarRouter, 1, false).plus(1), bytes, kFullBytes});
  }
  std::this_thread::sleep_for(10ms);
  const auto heard = router.hear(1);
  EXPECT_GT(bare.socket().kernel_drops(), 50);
  EXPECT_NEAR(router.socket().kernel_drops(), bare.socket().kernel_drops(), 2);
  ASSERT_EQ(heard.size(), (kBatches - router.socket().kernel_drops()) * kFullPackets);
  EXPECT_EQ(heard.back().number(), heard.size() - 1);
  EXPECT_EQ(finish().emulator_dropped, 0);
}

TEST_F(LinkLayerTest, ANodeThatStartsAgainIsReachedAgain) {
  start({.delay = 5ms});
  for (int batch = 0; batch < 4; ++batch) {
    if (batch == 2) router.open(layer.get());
    venue.send(kRouter, full_batch(0), kFullBytes);
    EXPECT_EQ(router.hear(kFullPackets).size(), kFullPackets);
  }
}

TEST_F(EmulatorTest, SendsEachPacketAloneWithoutGso) {
  plan.gso = false;
  start({});
  venue.send_numbers(kRouter, 100);
  const auto heard = router.hear(100);
  EXPECT_EQ(heard.size(), 100);
  EXPECT_TRUE(std::none_of(heard.begin(), heard.end(), std::mem_fn(&Heard::batched)));
}

TEST_F(EmulatorTest, ReplaysAndForgesWithoutTouchingTheOriginals) {
  plan.meddlings = {{.kind = Meddling::Kind::kReplay, .nodes = {id(kRouter)}, .share = 1, .extra = 50ms},
                    {.kind = Meddling::Kind::kForge, .nodes = {id(kRouter)}, .share = 1}};
  start({});
  venue.send_numbers(kRouter, 60);
  const auto heard = router.hear(180);
  EXPECT_EQ(heard.size(), 180);
  std::multiset<std::uint32_t> seen;
  for (const Heard& packet : heard) {
    if (!packet.intact()) continue;
    if (seen.contains(packet.number())) {
      EXPECT_GE(packet.at - venue.sent_at.at(packet.number()), 50ms);
    }
    seen.insert(packet.number());
  }
  EXPECT_EQ(seen.size(), 120);
  EXPECT_EQ(emulator->finish().meddled, 120);
}

TEST_F(EmulatorTest, CountsStraysAndForwardsNone) {
  start({});
  UdpSocket(address_of(9, 1, false))
      .send({1, address_of(kRouter, 1, true).plus(1), packet_of(99), kPacketBytes});
  venue.send_numbers(kRouter, 20);
  EXPECT_EQ(router.hear(20).size(), 20);
  EXPECT_EQ(emulator->finish().strays, 1);
}

TEST_F(EmulatorTest, CountsADelayFromTheSendingEvenIfItWasStopped) {
  start({.delay = 100ms});
  kill(emulator->pid(), SIGSTOP);
  waitid(P_PID, static_cast<id_t>(emulator->pid()), nullptr, WSTOPPED);
  venue.send_numbers(kRouter, 20);
  std::this_thread::sleep_for(200ms);
  kill(emulator->pid(), SIGCONT);
  EXPECT_EQ(router.hear(20).size(), 20);
  EXPECT_GE(emulator->finish().late_max, 100ms);
}

TEST_F(EmulatorTest, KeepsEachFlowInOrderWhileThreadsShareABacklog) {
  plan.gso = false;
  inbound_mbps = 1000;
  start({.delay = 10ms, .jitter = 5ms});
  End neighbour(kNeighbour);
  End far(kFarRouter);
  constexpr std::uint32_t kSent = 2000;
  kill(emulator->pid(), SIGSTOP);
  venue.send_numbers(kRouter, kSent);
  far.send_numbers(kNeighbour, kSent);
  router.send_numbers(kVenue, kSent);
  neighbour.send_numbers(kFarRouter, kSent);
  kill(emulator->pid(), SIGCONT);
  for (End* end : {&venue, &router, &neighbour, &far}) {
    const auto heard = end->hear(kSent);
    EXPECT_EQ(heard.size(), kSent);
    EXPECT_TRUE(in_order(heard));
  }
}

TEST_F(EmulatorTest, OwnsUpToWhatItDroppedWhileItWasStopped) {
  start({.loss = 1});
  kill(emulator->pid(), SIGSTOP);
  constexpr std::uint64_t kSent = 3000;
  const Buffer packet(60'000);
  for (std::uint64_t sent = 0; sent < kSent; ++sent) venue.send(kRouter, packet, packet.size());
  kill(emulator->pid(), SIGCONT);
  const std::uint64_t dropped = emulator->report().emulator_dropped;
  EXPECT_GT(dropped, 0);
  EXPECT_EQ(settled(kSent - dropped).count(Drop::kTooLarge), kSent - dropped);
}

TEST_F(EmulatorTest, SaysSoIfItCannotStartOrHasDied) {
  start({});
  EXPECT_THROW(EmulatorProcess(FRAMELOCK_PROGRAM, plan, plan_file),
               std::runtime_error);  // The fronts are taken.
  kill(emulator->pid(), SIGKILL);
  EXPECT_THROW(emulator->finish(), std::runtime_error);
}

}  // namespace
}  // namespace framelock
