// What a node refuses: wrong secrets, wrong roles, replays and junk.
#include <rapidcheck.h>

#include "link/packet.h"
#include "link/replay_window.h"
#include "link/rig.h"
#include "router/nat_bindings.h"

namespace framelock {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

constexpr const char* kRouter = "london/r1";

/// Starts a node that holds another's bundle, and takes it for that of whatever it claims to be.
BareNode& start_with_secret_of(Rig& rig, std::string_view owner, std::string_view name) {
  NodeSetup setup = rig.machine(name).setup(rig.show);
  Bundle stolen = rig.machine(owner).setup(rig.show).keyring.bundle();
  stolen.key = setup.keyring.key();
  setup.keyring.replace(stolen);
  rig.machine(name).run(std::make_unique<BareNode>(setup));
  return rig.node(name);
}

/// Keeps every packet that goes to one machine, until `stop`.
class Recorder {
 public:
  Recorder(Rig& rig, const std::string& ip) : rig_(rig) {
    rig.world.tap = [this, ip](const sim::Machine& /*sender*/, const Address& from, const Batch& batch) {
      if (batch.peer.ip_string() == ip)
        parcels.push_back({from, batch.peer, {batch.bytes.begin(), batch.bytes.end()}, batch.packet_bytes});
      return !withhold;
    };
  }
  void stop() { rig_.world.tap = nullptr; }
  /// From an address that is no node's.
  void replay() {
    for (sim::Datagrams parcel : parcels) {
      parcel.from = *Address::parse("203.0.113.66:666");
      rig_.world.inject(std::move(parcel));
    }
    rig_.world.run_for(1ms);
  }

  std::vector<sim::Datagrams> parcels;
  bool withhold = false;

 private:
  Rig& rig_;
};

TEST(Refusals, AVenueMaySendNoCommandVoteOrRequest) {
  Rig rig;
  rig.start(kRouter);
  rig.start("v1");
  rig.world.run_for(1s);
  for (const Topic topic : {Topic::kCommand, Topic::kSchedule, Topic::kAnswer, Topic::kStatusRequest,
                            Topic::kWatch, Topic{200}, Topic::kSourceStatus}) {
    rig.send("v1", kRouter, topic);
  }
  rig.world.run_for(1s);
  ASSERT_THAT(rig.node(kRouter).inbox, SizeIs(1));
  EXPECT_EQ(rig.node(kRouter).inbox.front().topic, Topic::kSourceStatus);
  EXPECT_EQ(rig.dropped(kRouter, "forbidden"), 6);
}

TEST(Refusals, AVenuesSecretCannotPassForADeskARouterAReceiverOrAnotherVenue) {
  for (const auto& [name, topic] : {std::pair{"london/desk", Topic::kCommand},
                                    {"madrid/r1", Topic::kSchedule},
                                    {"london/receiver", Topic::kReceiverReport},
                                    {"v2", Topic::kSourceStatus}}) {
    Rig rig;
    rig.start(kRouter).active = {id_of(name)};
    start_with_secret_of(rig, "v1", name);
    rig.world.run_for(1s);
    rig.send(name, kRouter, topic);
    rig.world.run_for(1s);
    EXPECT_THAT(rig.node(kRouter).inbox, IsEmpty());
    EXPECT_EQ(rig.metric(kRouter, "control_packets_accepted_total"), 0);
    EXPECT_THAT(rig.alarms(kRouter, "wrong_secret"), HasSubstr(name));
  }
}

TEST(Refusals, AReceiversSecretCannotPassForAnotherReceiver) {
  Rig rig;
  rig.start(kRouter).active = {id_of("madrid/receiver")};
  start_with_secret_of(rig, "london/receiver", "madrid/receiver");
  rig.world.run_for(1s);
  rig.send("madrid/receiver", kRouter, Topic::kReceiverReport);
  rig.world.run_for(1s);
  EXPECT_THAT(rig.node(kRouter).inbox, IsEmpty());
  EXPECT_THAT(rig.alarms(kRouter, "wrong_secret"), HasSubstr("madrid/receiver"));
}

TEST(Refusals, ADesksBundlePassesForNoOtherNodeWithAnyPeer) {
  const auto is_heard = [](const char* owner, const char* name, const char* peer) {
    Rig rig;
    rig.start(peer).active = {id_of(name)};
    start_with_secret_of(rig, owner, name);
    rig.world.run_for(1s);
    return rig.metric(peer, "control_packets_accepted_total") > 0;
  };
  for (const auto& [name, peer] : {std::pair{"madrid/r1", kRouter},
                                   {kRouter, "v1"},
                                   {"v1", kRouter},
                                   {"madrid/desk", kRouter},
                                   {"madrid/desk", "v1"},
                                   {"london/receiver", "madrid/desk"}}) {
    EXPECT_TRUE(is_heard(name, name, peer)) << name << " to " << peer;
    EXPECT_FALSE(is_heard("london/desk", name, peer)) << name << " to " << peer;
  }
}

TEST(Refusals, AReceiverMaySendOnlyReportsNacksPromisesItsStatusAndSignedFiles) {
  Rig rig;
  rig.start(kRouter).active = {id_of("london/receiver")};
  rig.start("london/receiver");
  rig.world.run_for(1s);
  for (int topic = 0; topic < 64; ++topic) rig.send("london/receiver", kRouter, static_cast<Topic>(topic));
  rig.world.run_for(1s);
  std::vector<Topic> heard;
  for (const auto& message : rig.node(kRouter).inbox) heard.push_back(message.topic);
  EXPECT_THAT(heard, testing::UnorderedElementsAre(
                         Topic::kStatus, Topic::kReceiverReport, Topic::kNack, Topic::kHolder,
                         Topic::kReceipts, Topic::kSilentLeg, Topic::kPlacement, Topic::kAllowances,
                         Topic::kAir, Topic::kFacts, Topic::kHistory, Topic::kLeaps, Topic::kSound,
                         Topic::kSourceStatus, Topic::kApply, Topic::kFounding, Topic::kAdoptionRequest));
}

TEST(Refusals, AVenuesSecretCannotGiveTheTime) {
  Rig rig;
  start_with_secret_of(rig, "v1", kRouter);
  rig.start("v2");
  rig.start("london/receiver");
  rig.world.run_for(10s);
  ASSERT_TRUE(rig.node(kRouter).timebase().locked);
  EXPECT_FALSE(rig.node("v2").timebase().locked);
  EXPECT_FALSE(rig.node("london/receiver").timebase().locked);
}

TEST(Refusals, OnlyATimekeeperGivesTheTimeToAVenue) {
  Rig rig;
  // Its own file makes it a timekeeper, so its probes offer the time.
  rig.machine("london/r3")
      .start<BareNode>(
          parse_show(replaced(rig_show(), "10.2.1.3:7000\"", "10.2.1.3:7000\"\ntimekeeper = true")));
  rig.start("v1").active = {id_of("london/r3")};
  rig.world.run_for(5s);
  ASSERT_TRUE(rig.node("london/r3").timebase().locked && rig.link("v1", "london/r3").up);
  EXPECT_FALSE(rig.node("v1").timebase().locked);
}

/// Each packet for the router arrives from elsewhere first. Returns whether a path to the venue then leads
/// there.
bool copies_draw_a_path_away(const std::string& text) {
  Rig rig(text);
  rig.world.tap = [&](const sim::Machine& /*sender*/, const Address& /*from*/, const Batch& batch) {
    if (batch.peer.ip_string() == "10.2.1.1") {
      rig.world.inject({*Address::parse("203.0.113.66:666"),
                        batch.peer,
                        {batch.bytes.begin(), batch.bytes.end()},
                        batch.packet_bytes});
    }
    return true;
  };
  rig.start(kRouter);
  rig.start("v1").active = {id_of(kRouter)};
  rig.world.run_for(1s);
  return std::ranges::any_of(rig.link(kRouter, "v1").paths,
                             [](const PathHealth& path) { return path.address.port == 666; });
}

TEST(Refusals, CopiesDrawNoPathFromANodeThatGivesOnlyItsBind) {
  ASSERT_FALSE(copies_draw_a_path_away(rig_show()));
  const std::string behind_nat = replaced(rig_show(), "address = \"10.1.1.1", "bind = \"10.1.1.1");
  EXPECT_FALSE(copies_draw_a_path_away(behind_nat));
}

TEST(Refusals, CopiesOfKeepalivesDrawNoOutputFromAReceiverThatDialsOut) {
  const Address home = *Address::parse("198.51.100.1:4000");
  NodeConfig receiver{.id = id_of("receiver"), .role = Role::kReceiver};
  receiver.paths.resize(2);
  PeerLink to{.peer = &receiver, .worker = 0};
  to.link.up = to.link.paths[1].up = true;
  to.link.paths[1].address = home;
  NatBindings bindings;
  for (int round = 1; round <= 100; ++round) {
    const Keepalive keepalive{{id_of(kRouter), 0, receiver.id, 0, 1}, ShowTime(round * kKeepalivePeriod)};
    const Address outside = home.plus(1 + round / 50);
    bindings.hear({keepalive, *Address::parse("203.0.113.66:666")}, home);
    bindings.hear({keepalive, outside}, home);
    Route route;
    bindings.lay_lanes(route, id_of(kRouter), 0, to, Supply::whole(Rate{}), 1s);
    ASSERT_THAT(route.lanes, SizeIs(1));
    ASSERT_EQ(route.lanes[0].address, outside) << round;
  }
}

TEST(Refusals, CopiesThatWinEveryRaceFromTheStartDrawNoPathFromAListedAddress) {
  Rig rig;
  rig.world.tap = [&](const sim::Machine& /*sender*/, const Address& /*from*/, const Batch& batch) {
    if (batch.peer.ip_string() == "10.2.1.1") {
      rig.world.inject({*Address::parse("203.0.113.66:666"),
                        batch.peer,
                        {batch.bytes.begin(), batch.bytes.end()},
                        batch.packet_bytes});
    }
    return true;
  };
  rig.start(kRouter);
  rig.start("madrid/desk").active = {id_of(kRouter)};
  rig.world.run_for(2s);
  EXPECT_TRUE(rig.link("madrid/desk", kRouter).up);
  for (const PathHealth& path : rig.link(kRouter, "madrid/desk").paths) EXPECT_NE(path.address.port, 666);
}

class Replays : public testing::Test, public Rig {
 protected:
  Replays() : recorder(*this, "10.2.1.1") {
    start(kRouter);
    start("madrid/desk");
    world.run_for(1s);
  }

  void command() {
    send("madrid/desk", kRouter, Topic::kCommand);
    world.run_for(200ms);
    recorder.stop();
  }

  void expect_that_a_replay_changes_nothing() {
    node(kRouter).inbox.clear();
    recorder.replay();
    EXPECT_THAT(node(kRouter).inbox, IsEmpty());
    for (const PathHealth& path : link(kRouter, "madrid/desk").paths) EXPECT_NE(path.address.port, 666);
  }

  Recorder recorder;
};

TEST_F(Replays, AtOnce) {
  command();
  ASSERT_THAT(node(kRouter).inbox, SizeIs(1));
  expect_that_a_replay_changes_nothing();
  EXPECT_GT(dropped(kRouter, "copy"), 50);
}

TEST_F(Replays, AfterTheRecipientRestarts) {
  command();
  machine("madrid/desk").kill();
  start(kRouter);
  expect_that_a_replay_changes_nothing();
  EXPECT_EQ(metric(kRouter, "control_packets_accepted_total"), 0);
}

TEST_F(Replays, AtEveryMomentAfterTheSenderDies) {
  command();
  machine("madrid/desk").kill();
  for (int i = 0; i < 200; ++i) {
    world.run_for(100ms);
    expect_that_a_replay_changes_nothing();
  }
  EXPECT_FALSE(link(kRouter, "madrid/desk").up);
}

TEST_F(Replays, AfterRestartsOfTheSenderHavePushedItsWindowOut) {
  command();
  for (int restart = 0; restart < 6; ++restart) {
    start("madrid/desk");
    world.run_for(500ms);
    expect_that_a_replay_changes_nothing();
  }
}

TEST_F(Replays, OfACommandThatWasHeldBackForLong) {
  recorder.withhold = true;
  command();
  world.run_for(11s);
  expect_that_a_replay_changes_nothing();
  EXPECT_GT(dropped(kRouter, "stale"), 0);
}

TEST_F(Replays, WithAnyOneByteChangedOrCutShort) {
  recorder.withhold = true;
  recorder.parcels.clear();
  send("madrid/desk", kRouter, Topic::kCommand);
  world.run_for(1us);
  recorder.stop();
  const sim::Datagrams whole = recorder.parcels.back();
  recorder.parcels.clear();
  for (std::size_t at = 0; at < whole.bytes.size(); ++at) {
    recorder.parcels.emplace_back(whole).bytes[at] ^= 0x40;
    recorder.parcels.emplace_back(whole).bytes.resize(at);
  }
  expect_that_a_replay_changes_nothing();
  double counted = 0;
  for (const auto* reason : {"junk", "version", "forged", "copy"}) counted += dropped(kRouter, reason);
  EXPECT_EQ(counted, static_cast<double>(recorder.parcels.size() - 1)) << "all but the empty one";

  world.inject(whole);
  world.run_for(1ms + InterruptModerator::kUsualHoldoff);
  EXPECT_THAT(node(kRouter).inbox, SizeIs(1)) << "the forgeries have not used up its counter";
}

TEST(ReplayWindow, NeverTakesACounterTwiceAndTakesEveryRecentOneOnce) {
  EXPECT_TRUE(rc::check([] {
    constexpr auto kSpan = 3 * ReplayWindow::kPackets;
    const auto first = *rc::gen::element<std::uint64_t>(0, (1ULL << 32) - 100, ~0ULL - kSpan);
    ReplayWindow window;
    std::set<std::uint64_t> taken;
    for (const auto step :
         *rc::gen::container<std::vector<std::uint64_t>>(rc::gen::inRange<std::uint64_t>(0, kSpan / 512))) {
      const std::uint64_t counter = first + step * 512;
      const bool too_old =
          !taken.empty() && counter < *taken.rbegin() && *taken.rbegin() - counter >= ReplayWindow::kPackets;
      RC_ASSERT(window.seen(counter) == (too_old || taken.contains(counter)));
      if (window.seen(counter)) continue;
      window.mark(counter);
      taken.insert(counter);
    }
  }));
}

TEST(Packet, AFillerIsExactlyFullSizeAndAFragmentNeverLarger) {
  const SessionCipher cipher = Keyring(Bundle{}).cipher(kRootKey, {}, {}, 0).value();
  const Stamp late{~0ULL, MonoTime(100'000h)};
  for (const std::size_t bytes : {528, 1452, 9168}) {
    Contents filler{late.time, late, Filler{}};
    pad_filler(filler, bytes);
    EXPECT_THAT(encrypt_packet(cipher, {}, filler), SizeIs(bytes));
    const Fragment fragment{Topic::kView, ~0ULL, kMaxMessageBytes, kMaxMessageBytes,
                            Buffer(bytes - kFragmentOverheadBytes)};
    EXPECT_LE(encrypt_packet(cipher, {}, {late.time, late, Fragments{fragment}}).size(), bytes);
  }
}

}  // namespace
}  // namespace framelock
