// What probes show of each path, through the faults that links have in the field.
#include "link/path_watch.h"
#include "link/peer.h"
#include "link/rig.h"

namespace framelock {
namespace {

using Kind = NetworkEvent::Kind;
using testing::HasSubstr;

constexpr const char* kRouter = "london/r3";

/// A router and a venue, on paths of 20, 40, 60 and 80 ms.
class Pair : public Rig {
 public:
  explicit Pair(Attention attention, const std::string& text = rig_show(), const LinkSettings& like = {})
      : Rig(text, like) {
    BareNode& router = start(kRouter);
    (attention == Attention::kActive ? router.active : router.idle).push_back(id_of("v1"));
    start("v1").idle = {id_of(kRouter)};
    world.run_for(2s);
  }

  void impair(NetworkEvent event) {
    event.site = id_of("v1");
    world.impair(std::move(event));
  }
  PathHealth path(Path number) { return link("v1", kRouter).paths.at(number); }
  Duration until_path(Path number, bool up) {
    return world.run_until([&] { return path(number).up == up; }, 20s);
  }
  bool delivers() {
    node(kRouter).inbox.clear();
    node("v1").inbox.clear();
    send("v1", kRouter, Topic::kSourceStatus, Buffer(5000));
    send(kRouter, "v1", Topic::kSubscriptions, Buffer(5000));
    world.run_for(90ms);
    return node(kRouter).inbox.size() == 1 && node("v1").inbox.size() == 1;
  }
  /// Between the two, in the next ten seconds.
  double packets_a_second() {
    int packets = 0;
    world.tap = [&](const sim::Machine& /*sender*/, const Address& /*from*/, const Batch& batch) {
      packets +=
          static_cast<int>(batch.peer.ip_string() == "10.2.1.3" || batch.peer.ip_string() == "10.1.1.1");
      return true;
    };
    world.run_for(10s);
    world.tap = nullptr;
    return packets / 10.0;
  }
};

TEST(Paths, ShowTheirDelayAndJitter) {
  Pair pair(Attention::kActive, rig_show(), {.jitter = 5ms});
  for (Path number = 1; number <= 4; ++number) {
    const PathHealth path = pair.path(number);
    EXPECT_TRUE(path.up);
    EXPECT_NEAR(to_ms(path.delay), 20 * number + 0.5, 1);
    EXPECT_NEAR(to_ms(path.jitter), 6, 3);
  }
  EXPECT_NEAR(to_ms(pair.link("v1", kRouter).delay), 47, 3) << "as if the best path were lost";
  EXPECT_EQ(pair.link("v1", "oslo/r3").delay, 80ms) << "the show's own figure, until it is measured";
}

TEST(Paths, OneThatIsFarTooSlowCountsAsLostInTheLinksDelay) {
  Pair pair(Attention::kActive, three_hub_show() + "[network]\npaths = 2\ndelay_ms = [20, 25]\n");
  pair.impair({.kind = Kind::kDelay, .paths = {1}, .extra = 400ms});
  pair.world.run_for(10s);
  EXPECT_NEAR(to_ms(pair.link("v1", kRouter).delay), 25, 2);
  pair.impair({.kind = Kind::kDelay, .paths = {2}, .extra = 380ms});
  pair.world.run_for(10s);
  EXPECT_NEAR(to_ms(pair.link("v1", kRouter).delay), 420, 2) << "when both are slow";
}

TEST(Paths, ShowJitterWhileItLastsAndNotAfter) {
  Pair pair(Attention::kActive);
  pair.impair({.kind = Kind::kJitter, .extra = 100ms});
  pair.world.run_for(2s);
  int missed = 0;
  for (int look = 0; look < 1000; ++look) {
    pair.world.run_for(kActivePace);
    missed += static_cast<int>(pair.path(1).jitter < 30ms);
  }
  EXPECT_LE(missed, 10);

  Pair recovering(Attention::kActive);
  recovering.impair({.kind = Kind::kDelay, .lasts = 3s, .extra = 400ms});
  recovering.world.run_for(3s);
  ASSERT_GT(recovering.path(1).delay, 400ms);
  recovering.world.run_for(250ms);
  EXPECT_LT(recovering.path(1).delay + recovering.path(1).jitter, 30ms);
}

TEST(Paths, AnIdleLinkIsCheapAndReady) {
  Pair pair(Attention::kIdle);
  EXPECT_LT(pair.packets_a_second(), 6);
  for (Path number = 1; number <= 4; ++number) EXPECT_NEAR(to_ms(pair.path(number).delay), 20 * number, 1);
  EXPECT_TRUE(pair.delivers());
}

TEST(Paths, TheProbesOfAnActiveLinkComeToShareTheirTurns) {
  Pair pair(Attention::kActive);
  std::set<MonoTime> turns;
  pair.world.tap = [&](const sim::Machine& sender, const Address& /*from*/, const Batch& batch) {
    if (batch.peer.ip_string() == "10.2.1.3") turns.insert(sender.now());
    return true;
  };
  pair.world.run_for(10s);
  pair.world.tap = nullptr;
  EXPECT_LT(turns.size(), 2 * 10s / kActivePace);
  EXPECT_GE(turns.size(), 10s / kActivePace * 9 / 10);
}

TEST(Paths, AnIdleLinkDoesNotTakeRunsOfLossForCuts) {
  Pair pair(Attention::kIdle, rig_show(), kRough);
  int down = 0;
  for (int look = 0; look < 6000; ++look) {
    pair.world.run_for(100ms);
    for (Path number = 1; number <= 4; ++number) down += static_cast<int>(!pair.path(number).up);
  }
  EXPECT_EQ(down, 0);
}

TEST(Paths, ALinkThatNobodyKeepsFallsSilent) {
  Pair pair(Attention::kActive);
  pair.node(kRouter).active.clear();
  pair.node("v1").idle.clear();
  pair.node("v1").reload(pair.show);
  pair.world.run_for(10s);
  EXPECT_EQ(pair.packets_a_second(), 0);
  EXPECT_THAT(pair.alarms("v1"), testing::Not(HasSubstr(kRouter)));
}

TEST(Paths, StayUpAsALinkGoesFromIdleToActiveAndBack) {
  Pair pair(Attention::kIdle);
  const auto any_down = [&] {
    for (Path number = 1; number <= 4; ++number) {
      if (!pair.path(number).up || !pair.link(kRouter, "v1").paths.at(number).up) return true;
    }
    return false;
  };
  for (int round = 0; round < 5; ++round) {
    pair.node(kRouter).active = {id_of("v1")};
    ASSERT_EQ(pair.world.run_until(any_down, 1s), 1s);
    pair.node(kRouter).active.clear();
    ASSERT_EQ(pair.world.run_until(any_down, 12s), 12s);
  }
}

TEST(Paths, ADeadPeerShowsSoonAfterItsLinkBecomesActive) {
  Pair pair(Attention::kIdle);
  pair.machine("v1").kill();
  pair.node(kRouter).keep(pair.machine(kRouter).now(), id_of("v1"), Attention::kActive);
  EXPECT_LT(pair.world.run_until([&] { return !pair.link(kRouter, "v1").up; }, 1s), 160ms + 180ms);
  pair.world.run_for(2s);
  EXPECT_THAT(pair.alarms(kRouter, "peer_down"), HasSubstr("v1 does not answer"));
}

TEST(Paths, AnOutageKeepsItsDateOnceThePeerIsForgotten) {
  Pair pair(Attention::kActive);
  pair.world.run_for(1min);
  pair.machine("v1").kill();
  pair.world.run_for(kFreshFor + 5s);
  const std::vector<Alarm> alarms = pair.status(kRouter).alarms;
  const auto down = std::ranges::find(alarms, "v1", &Alarm::subject);
  ASSERT_NE(down, alarms.end());
  EXPECT_EQ(down->kind, "peer_down");
  EXPECT_NEAR(to_seconds(down->age), to_seconds(kFreshFor + 5s), 0.2);
}

TEST(Paths, AQuickRestartIsTimed) {
  Pair pair(Attention::kActive);
  pair.machine("v1").kill();
  pair.world.run_for(500ms);
  pair.start("v1").idle = {id_of(kRouter)};
  pair.world.run_for(3s);
  std::map<std::string, double> figures;
  for (const Metric& metric : pair.status(kRouter).metrics) figures[metric.name] = metric.value;
  EXPECT_NEAR(figures["link_restart_gap_seconds"], 0.55, 0.1);
  EXPECT_NEAR(figures["link_restart_age_seconds"], 2.95, 0.1);
}

TEST(Paths, OneGoesDownAndUpAHundredTimesAndThenCarriesAll) {
  Pair pair(Attention::kActive);
  for (int flap = 0; flap < 100; ++flap) {
    pair.impair({.kind = Kind::kCut, .lasts = 300ms, .paths = {1}});
    const Duration noticed = pair.until_path(1, false);
    ASSERT_LT(noticed, 20ms + 135ms);
    ASSERT_TRUE(pair.delivers());
    pair.world.run_for(210ms - noticed);
    ASSERT_LT(pair.until_path(1, true), 40ms + 55ms);
    pair.world.run_for(100ms);
  }
  pair.impair({.kind = Kind::kCut, .paths = {2, 3, 4}});
  pair.world.run_for(2s);
  EXPECT_TRUE(pair.delivers());
  EXPECT_TRUE(pair.path(1).up);
  EXPECT_THAT(pair.alarms("v1", "path_down"), HasSubstr("Path 4 to london/r3 is down"));
}

TEST(Paths, AnOutageIsNotCountedAsLossAfterwards) {
  Pair pair(Attention::kActive);
  pair.impair({.kind = Kind::kCut, .lasts = 3s, .paths = {1}});
  pair.world.run_for(3500ms);
  EXPECT_EQ(pair.path(1).loss, 0);
}

TEST(Paths, ACutOneWayShowsAtBothEnds) {
  Pair pair(Attention::kActive);
  pair.impair({.kind = Kind::kCut, .paths = {2}, .one_way = true});
  EXPECT_LT(pair.until_path(2, false), 80ms + 190ms);
  EXPECT_FALSE(pair.link(kRouter, "v1").paths[2].up);
  pair.world.run_for(2s);
  EXPECT_THAT(pair.alarms("v1", "path_down"), HasSubstr("it is heard, but does not hear"));
}

TEST(Paths, ComeBackAtOnceWhenOnlyOneEndHasForgottenTheOther) {
  Pair pair(Attention::kActive);
  pair.world.run_for(20s);
  const sim::Machine* router = &pair.machine(kRouter);
  pair.world.tap = [&](const sim::Machine& sender, const Address& /*from*/, const Batch& /*batch*/) {
    return &sender != router;
  };
  pair.world.run_for(kFreshFor + 2s);
  EXPECT_THAT(pair.alarms("v1", "peer_down"), HasSubstr(kRouter));
  pair.world.tap = nullptr;
  pair.world.run_for(2s);
  EXPECT_THAT(pair.alarms(kRouter, "peer_down"), testing::Not(HasSubstr("v1")));
  for (Path number = 1; number <= 4; ++number) EXPECT_TRUE(pair.link(kRouter, "v1").paths.at(number).up);
}

TEST(Paths, OneThatIsDeadFromTheStartDelaysNoOther) {
  Rig rig;
  rig.world.impair({.kind = Kind::kCut, .site = id_of("v1"), .paths = {1}});
  rig.start(kRouter).active = {id_of("v1")};
  rig.start("v1");
  EXPECT_LT(rig.world.run_until([&] { return rig.link(kRouter, "v1").up; }, 1s), 2 * 80ms + 15ms);
}

TEST(Paths, CallsToAPeerThatHasNeverAnsweredBackOff) {
  Rig rig;
  rig.start(kRouter).active = {id_of("v1")};
  int calls = 0;
  rig.world.tap = [&](const sim::Machine& /*sender*/, const Address& /*from*/, const Batch& batch) {
    calls += static_cast<int>(batch.peer.ip_string() == "10.1.1.1" && batch.path == 1);
    return true;
  };
  rig.world.run_for(10s);
  EXPECT_LT(calls, 25);
  rig.start("v1");
  EXPECT_LT(rig.world.run_until([&] { return rig.link(kRouter, "v1").up; }, 1s), 600ms);
}

TEST(Paths, OneThatIsFarBehindSaysSoAndDeliversNothingTwice) {
  for (const Duration behind : {60ms, 210ms, 5000ms}) {
    Pair pair(Attention::kActive);
    pair.impair({.kind = Kind::kDelay, .paths = {1}, .one_way = true, .extra = behind});
    for (int i = 0; i < 100; ++i) {
      pair.send("v1", kRouter, Topic::kSourceStatus);
      pair.world.run_for(100ms);
    }
    pair.world.run_for(6s);
    EXPECT_EQ(pair.node(kRouter).inbox.size(), 100);
    EXPECT_EQ(pair.dropped(kRouter, "copy"), 300);
    EXPECT_NEAR(to_ms(pair.path(1).delay), 20 + to_ms(behind) / 2, 1);
  }
}

TEST(Paths, OneThatDropsOnlyFullSizePacketsIsNotUpButCarriesMessages) {
  for (const Attention attention : {Attention::kIdle, Attention::kActive}) {
    Pair pair(attention);
    bool narrow = true;
    pair.world.tap = [&](const sim::Machine& sender, const Address& /*from*/, const Batch& batch) {
      return !narrow || sender.config().name != "v1" || batch.path != 1 ||
             batch.packet_bytes < pair.show->packet_bytes();
    };
    EXPECT_LT(pair.until_path(1, false), attention == Attention::kActive ? 1500ms : 20s);
    EXPECT_FALSE(pair.link(kRouter, "v1").paths[1].up);
    EXPECT_THAT(pair.alarms("v1", "path_mtu"),
                HasSubstr("Path 1 to london/r3 passes small packets, but drops those of 1452 bytes"));
    pair.impair({.kind = Kind::kCut, .paths = {2, 3, 4}});
    EXPECT_TRUE(pair.delivers());
    narrow = false;
    EXPECT_LT(pair.until_path(1, true), attention == Attention::kActive ? 1500ms : 20s);
  }
}

TEST(Paths, LossIsChargedToThePathAndTheWayThatHasIt) {
  Pair pair(Attention::kActive);
  int lost = 0;
  Chance chance(1);
  pair.world.tap = [&](const sim::Machine& /*sender*/, const Address& /*from*/, const Batch& batch) {
    const bool lose = batch.peer.ip_string() == "10.2.1.3" && batch.path == 3 && batch.packet_bytes < 200 &&
                      chance.happens(0.1);
    lost += static_cast<int>(lose);
    return !lose;
  };
  pair.world.run_for(60s);
  EXPECT_NEAR(pair.path(3).loss, 0.1, 0.05);
  pair.world.tap = nullptr;
  pair.world.run_for(1s);
  for (Path number = 1; number <= 4; ++number) {
    const auto counted = [&](const char* at, const char* peer) {
      return pair.metric(at, "path_probes_lost_total", {{"peer", peer}, {"path", std::to_string(number)}});
    };
    EXPECT_EQ(counted(kRouter, "v1"), number == 3 ? lost : 0);
    EXPECT_EQ(counted("v1", kRouter), 0);
  }
}

TEST(Paths, AVenueBehindNatDialsOutAndItsPortChanges) {
  Pair pair(Attention::kActive, replaced(rig_show(), "address = \"10.1.1.1", "bind = \"10.1.1.1"));
  EXPECT_TRUE(pair.delivers());
  const auto outside = [](Path number) { return Address::parse("203.0.113.7:40000")->plus(100 * number); };
  for (Path number = 1; number <= 4; ++number) pair.machine("v1").rebind(number, outside(number));
  pair.world.run_for(75ms);
  EXPECT_TRUE(pair.delivers());
  for (Path number = 1; number <= 4; ++number)
    EXPECT_EQ(pair.link(kRouter, "v1").paths.at(number).address, outside(number));
}

TEST(Paths, APeerThatFirstCallsFromALentPortIsFoundAtItsListedOne) {
  Rig rig;
  const auto listed = [&](Path path) { return rig.machine(kRouter).config().paths.at(path).address; };
  bool is_forwarded = false;
  std::set<Path> called;  // The router's next packet on these is an answer from its listed port.
  rig.world.tap = [&](const sim::Machine& sender, Address from, const Batch& batch) {
    Address to = batch.peer;
    if (to.ip != listed(1).ip && from.ip != listed(1).ip) return true;
    if (sender.config().name == kRouter) {
      if (to.ip_string() != "10.1.1.1" || called.erase(batch.path) == 0) from = from.plus(30'000);
    } else if (std::exchange(to, listed(batch.path)) == listed(batch.path)) {
      if (!is_forwarded) return false;
      called.insert(batch.path);
    }
    rig.world.inject({from, to, {batch.bytes.begin(), batch.bytes.end()}, batch.packet_bytes});
    return false;
  };
  rig.start(kRouter).active = {id_of("v1")};
  rig.start("v1").active = {id_of(kRouter)};
  rig.world.run_for(2s);
  ASSERT_TRUE(rig.link("v1", kRouter).paths[1].up);
  ASSERT_EQ(rig.link("v1", kRouter).paths[1].address, listed(1).plus(30'000));
  is_forwarded = true;
  rig.world.run_for(1s);
  for (Path path = 1; path <= 4; ++path)
    EXPECT_EQ(rig.link("v1", kRouter).paths.at(path).address, listed(path));
}

TEST(Paths, InsideASiteOnlyTheLanIsUsed) {
  Rig rig;
  rig.start(kRouter).active = {id_of("london/receiver")};
  rig.start("london/receiver");
  rig.world.run_for(20ms);
  const LinkHealth link = rig.link("london/receiver", kRouter);
  EXPECT_TRUE(link.paths[kLan].up);
  EXPECT_FALSE(link.paths[1].up);
  EXPECT_LT(link.delay, 1ms);
}

TEST(Paths, NoCommandOrViewPassesUntilBothEndsHaveRestartedForANewRate) {
  const std::string desk = "london/desk";
  for (const auto& [first, second] : {std::pair<std::string, std::string>(desk, kRouter), {kRouter, desk}}) {
    Rig rig;
    const ShowPtr slower = parse_show(rig_show() + "[video]\nfps = 25\n");
    const auto passed_after_restart_of = [&](const std::string& node, const std::string& peer) {
      rig.machine(node).start<BareNode>(slower).active = {id_of(peer)};
      rig.world.run_for(1s);
      rig.send(desk, kRouter, Topic::kCommand);
      rig.send(kRouter, desk, Topic::kView);
      rig.world.run_for(1s);
      EXPECT_TRUE(rig.link(node, peer).up);
      return rig.node(desk).inbox.size() + rig.node(kRouter).inbox.size();
    };
    rig.start(first).active = {id_of(second)};
    rig.start(second).active = {id_of(first)};
    rig.world.run_for(1s);
    EXPECT_EQ(passed_after_restart_of(first, second), 0);
    EXPECT_EQ(passed_after_restart_of(second, first), 2);
  }
}

TEST(Paths, NodesWithDifferentShowFilesSaySoUntilBothHaveReloaded) {
  Pair pair(Attention::kIdle);
  const ShowPtr next = parse_show(replaced(rig_show(), "outputs = 3", "outputs = 4"));
  pair.machine(kRouter).reload(*pair.show);
  pair.machine("v1").reload(*next);
  pair.world.run_for(3s);
  EXPECT_THAT(pair.alarms(kRouter, "show_differs"), HasSubstr("v1 runs another file as version 2"));
  EXPECT_THAT(pair.alarms("v1", "show_differs"), HasSubstr(kRouter));
  pair.node(kRouter).reload(pair.node("v1").shared_show());
  pair.world.run_for(3s);
  EXPECT_EQ(pair.alarms(kRouter, "show_differs") + pair.alarms("v1", "show_differs"), "");
}

}  // namespace
}  // namespace framelock
