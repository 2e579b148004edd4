// Messages: on every path, at most once, and soon after either end restarts.
#include "link/reassembly.h"
#include "link/rig.h"

namespace framelock {
namespace {

using Kind = NetworkEvent::Kind;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

Buffer pattern(std::size_t bytes) {
  Buffer body(bytes);
  for (std::size_t at = 0; at < bytes; ++at) body[at] = static_cast<std::uint8_t>(Chance::bits_at(bytes, at));
  return body;
}

/// Two routers that are not timekeepers, 80 ms apart. Only London's keeps the link.
class Messages : public testing::Test, public Rig {
 protected:
  static constexpr const char* kLondon = "london/r3";
  static constexpr const char* kMadrid = "madrid/r3";

  Messages() : Rig(three_hub_show()) {
    start_london();
    start(kMadrid);
    world.run_for(1s);
  }

  void start_london() { start(kLondon).active = {id_of(kMadrid)}; }

  /// Sends every millisecond until one arrives.
  Duration time_to_deliver(const char* from, const char* to) {
    node(to).inbox.clear();
    return world.run_until(
        [&] {
          send(from, to, Topic::kSchedule);
          return !node(to).inbox.empty();
        },
        5s);
  }
};

TEST_F(Messages, GoBothWaysOnALinkThatOneEndKeeps) {
  EXPECT_LE(time_to_deliver(kLondon, kMadrid), 81ms);
  EXPECT_LE(time_to_deliver(kMadrid, kLondon), 81ms);
  EXPECT_EQ(node(kLondon).inbox.front().from, id_of(kMadrid));
  EXPECT_TRUE(link(kMadrid, kLondon).up);
}

TEST_F(Messages, ArriveOnceEachThroughLossCopiesCorruptionAndReordering) {
  world.impair({.kind = Kind::kJitter, .site = id_of("london"), .extra = 150ms});
  world.impair({.kind = Kind::kDuplicate, .site = id_of("london"), .share = 0.5});
  world.impair({.kind = Kind::kCorrupt, .site = id_of("london"), .share = 0.02});
  world.impair({.kind = Kind::kLoss, .site = id_of("london"), .share = 0.02});
  std::vector<Buffer> sent;
  for (std::size_t size = 0; size < 3000; size += 3) {
    send(kLondon, kMadrid, Topic::kSchedule, sent.emplace_back(pattern(size)));
    world.run_for(1ms);
  }
  world.run_for(1s);
  std::vector<Buffer> got;
  for (const Message& message : node(kMadrid).inbox) got.push_back(message.body);
  std::ranges::sort(got, {}, &Buffer::size);
  EXPECT_TRUE(got == sent) << got.size() << " of " << sent.size();
}

TEST_F(Messages, TheLongestArrivesWholeAndHoldsUpNoShortOne) {
  send(kLondon, kMadrid, Topic::kSchedule, pattern(kMaxMessageBytes));
  EXPECT_LE(time_to_deliver(kLondon, kMadrid), 81ms);
  world.run_for(kMaxMessageBytes / (4 << 20) * 1s);
  EXPECT_TRUE(node(kMadrid).inbox.back().body == pattern(kMaxMessageBytes));
}

TEST_F(Messages, LongOnesArriveOnceEachOverOneLossyPathThatReordersThem) {
  for (Path path = 2; path <= show->paths; ++path)
    world.impair({.kind = Kind::kCut, .site = id_of("london"), .paths = {path}});
  world.impair({.kind = Kind::kLoss, .site = id_of("london"), .share = 0.05});
  std::vector<Buffer> sent;
  for (std::size_t size = 100'000; size < 100'020; ++size) {
    if (size == 100'010) world.impair({.kind = Kind::kJitter, .site = id_of("london"), .extra = 60ms});
    send(kLondon, kMadrid, Topic::kSchedule, sent.emplace_back(pattern(size)));
    world.run_for(200ms);
  }
  world.run_for(2s);
  send(kLondon, kMadrid, Topic::kSchedule, sent.emplace_back(pattern(kMaxMessageBytes / 4)));
  world.run_for(3s);
  std::vector<Buffer> got;
  for (const Message& message : node(kMadrid).inbox) got.push_back(message.body);
  std::ranges::sort(got, {}, &Buffer::size);
  EXPECT_TRUE(got == sent) << got.size() << " of " << sent.size();
}

TEST_F(Messages, APathThatLosesNearlyAllIsSentALongOneAtMostTwice) {
  world.impair({.kind = Kind::kLoss, .site = id_of("london"), .share = 0.9});
  const auto bytes_sent = [&] { return metric(kLondon, "control_sent_bytes_total"); };
  const double before = bytes_sent();
  send(kLondon, kMadrid, Topic::kSchedule, Buffer(1'000'000));
  world.run_for(6s);
  EXPECT_LT(bytes_sent() - before, 2.5e6 * show->paths);
}

TEST_F(Messages, PastALimitAreDroppedAndCounted) {
  send(kLondon, kMadrid, Topic::kSchedule, Buffer(kMaxMessageBytes + 1));
  for (int i = 0; i < 3; ++i) send(kLondon, kMadrid, Topic::kSchedule, Buffer(kMaxMessageBytes));
  send(kLondon, "oslo/r3", Topic::kSchedule);
  world.run_for(kMaxMessageBytes / (4 << 20) * 1s);
  EXPECT_THAT(node(kMadrid).inbox, SizeIs(2));
  for (const auto* reason : {"oversized", "backlogged", "unreachable"}) {
    EXPECT_EQ(metric(kLondon, "control_messages_dropped_total", {{"reason", reason}}), 1) << reason;
  }
}

TEST_F(Messages, FlowOneRoundTripAfterTheKeeperRestarts) {
  start_london();
  EXPECT_LE(time_to_deliver(kLondon, kMadrid), 160ms + 85ms);
  EXPECT_LE(time_to_deliver(kMadrid, kLondon), 81ms + InterruptModerator::kUsualHoldoff);
}

TEST_F(Messages, FlowSoonAfterTheOtherEndRestarts) {
  start(kMadrid);
  EXPECT_LE(time_to_deliver(kMadrid, kLondon), 50ms + 160ms + 85ms);
  EXPECT_LE(time_to_deliver(kLondon, kMadrid), 81ms);
  world.run_for(3s);
  EXPECT_EQ(alarms(kLondon, "name_in_use"), "");
}

TEST_F(Messages, FlowAfterManyQuickRestartsAndAfterALongCut) {
  for (int restart = 0; restart < 20; ++restart) {
    start_london();
    ASSERT_LE(time_to_deliver(kLondon, kMadrid), 160ms + 85ms) << restart;
    world.run_for(100ms);
  }
  world.impair({.kind = Kind::kCut, .lasts = 60s, .site = id_of("london")});
  world.run_for(60s);
  EXPECT_LE(time_to_deliver(kLondon, kMadrid), 50ms + 160ms + 85ms);
}

TEST_F(Messages, ReachAZombieAndItsReplacementAndComeFromBoth) {
  BareNode& zombie = node(kLondon);
  const ShowPtr moved = parse_show(replaced(three_hub_show(), "10.2.1.3:", "10.9.9.9:"));
  auto& replacement = world.add_machine(moved->nodes.at(id_of(kLondon))).start<BareNode>(moved);
  replacement.active = {id_of(kMadrid)};
  node(kMadrid).reload(moved);
  world.run_for(3s);

  for (BareNode* twin : {&zombie, &replacement}) {
    twin->post([twin](MonoTime now) { twin->send_bytes(now, id_of(kMadrid), Topic::kSchedule, {}); });
  }
  send(kMadrid, kLondon, Topic::kSchedule);
  world.run_for(100ms);
  EXPECT_THAT(node(kMadrid).inbox, SizeIs(2));
  EXPECT_THAT(zombie.inbox, SizeIs(1));
  EXPECT_THAT(replacement.inbox, SizeIs(1));
  EXPECT_EQ(link(kMadrid, kLondon).paths[1].address.ip_string(), "10.9.9.9");
  EXPECT_THAT(alarms(kMadrid, "name_in_use"), HasSubstr("Two processes are running as london/r3"));
}

TEST_F(Messages, FollowARouterThatAReloadMovesToANewMachine) {
  machine(kMadrid).kill();
  const ShowPtr moved = parse_show(replaced(three_hub_show(), "10.2.2.3:", "10.9.9.9:"));
  world.add_machine(moved->nodes.at(id_of(kMadrid))).start<BareNode>(moved);
  world.run_for(1s);
  node(kLondon).reload(moved);
  EXPECT_LE(time_to_deliver(kLondon, kMadrid), 160ms + 95ms);
}

TEST_F(Messages, StopWhenAReloadRemovesThePeerAndResumeWhenItIsBack) {
  node(kLondon).reload(parse_show(small_show()));
  EXPECT_EQ(time_to_deliver(kMadrid, kLondon), 5s);
  EXPECT_FALSE(link(kLondon, kMadrid).up);
  node(kLondon).reload(show);
  EXPECT_LE(time_to_deliver(kLondon, kMadrid), 300ms);
}

TEST_F(Messages, ADeskGetsAnyNodesStatus) {
  start("oslo/desk").idle = {id_of(kMadrid)};
  world.run_for(1s);
  send("oslo/desk", kMadrid, Topic::kStatusRequest, {});
  world.run_for(200ms);
  ASSERT_THAT(node("oslo/desk").inbox, SizeIs(1));
  const auto status = decode<Status>(node("oslo/desk").inbox.front().body);
  ASSERT_TRUE(status);
  EXPECT_EQ(status->alarms.at(0).kind, "clock_unlocked");
  EXPECT_THAT(node(kMadrid).inbox, IsEmpty());
}

TEST(Reassembly, HoldsABoundedAmountWhateverIsLeftUnfinished) {
  Reassembly reassembly;
  LinkCounters counters;
  const auto half = [&](std::uint64_t message, std::uint32_t bytes, std::uint32_t offset, Duration at = 0s) {
    return reassembly.add(MonoTime(at), {Topic::kView, message, bytes, offset, Buffer(bytes / 2)}, false,
                          counters);
  };
  for (std::uint64_t message = 0; message < 10; ++message) half(message, kMaxMessageBytes, 0);
  EXPECT_EQ(counters.incomplete, 8);
  for (std::uint64_t message = 10; message < 1010; ++message) half(message, 100, 0);
  EXPECT_EQ(counters.incomplete, 1010 - Reassembly::kMaxMessages);
  EXPECT_TRUE(half(1009, 100, 50));
  EXPECT_FALSE(half(1008, 200, 100)) << "its size has changed";
  EXPECT_FALSE(half(1007, 100, 50, Reassembly::kGiveUpAfter + 1s));
}

TEST(Reassembly, AFragmentThatComesTwiceNeitherFillsAHoleNorBeginsTheMessageAgain) {
  Reassembly reassembly;
  LinkCounters counters;
  const auto third = [&](std::uint32_t offset) {
    return reassembly.add(MonoTime(), {Topic::kView, 7, 30, offset, Buffer(10)}, true, counters).has_value();
  };
  const auto gaps = [&](Duration at) { return reassembly.take_gaps(MonoTime(at), 100ms, 10); };
  for (int times = 0; times < 3; ++times) EXPECT_FALSE(third(10));
  EXPECT_THAT(gaps(Reassembly::kAskAfter - 1ms), IsEmpty());
  EXPECT_THAT(gaps(Reassembly::kAskAfter).at(0).ranges,
              testing::ElementsAre(ByteRange{0, 10}, ByteRange{20, 30}));
  EXPECT_THAT(gaps(100ms), IsEmpty()) << "the answer may be on its way";
  EXPECT_FALSE(third(20));
  EXPECT_TRUE(third(0));
  for (const std::uint32_t offset : {0, 10, 20}) EXPECT_FALSE(third(offset));
  EXPECT_EQ(reassembly.next_asking(), kNever);
}

}  // namespace
}  // namespace framelock
